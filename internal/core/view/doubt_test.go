package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Two clocks are an hour apart, and the earlier is believed. Whichever proves wrong, a delay takes its time.
func TestDelaysAndTTLsSetWhileTheTimeIsInDoubt(t *testing.T) {
	const delay, hour = 1000, 3_600_000
	for name, test := range map[string]struct{ jump, pass int64 }{
		"the later clock was fast":                  {0, delay},
		"the earlier clock was slow":                {hour, delay},
		"it was slow, and an outage went uncounted": {hour + delay, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			p.at.Ceiling = p.at.Now + hour
			p.do(effect(&api.Push{Queue: "q"}), effect(&api.Push{Queue: "q", DelayMs: delay}))
			lease := p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs[0].Lease
			p.do(effect(&api.Release{Lease: lease, DelayMs: new(int64(delay))}))
			p.do(effect(&api.Put{Key: "put", TtlMs: delay}))
			p.do(effect(&api.Put{Key: "added", Value: []byte("1"), TtlMs: delay}), effect(&api.Add{Key: "added", Delta: 1}))
			expect := func(keys int, ready uint64) {
				t.Helper()
				p.settle()
				scan, _ := p.ask(query(&api.Scan{}))
				counts, _ := p.ask(query(&api.DescribeQueue{Queue: "q"}))
				if len(scan.GetScan().GetKeys()) != keys || counts.GetQueue().GetReady() != ready {
					t.Fatalf("got %v and %v, want %d keys and %d ready jobs", scan, counts, keys, ready)
				}
			}
			p.at.Now += test.jump
			expect(2, 0)
			p.pass(test.pass)
			expect(2, 0)
			p.pass(1)
			expect(0, 2)
		})
	}
}

// Log time may trail by a Lag that is known, or by as much as the ceiling allows. Its jump makes nothing older.
func TestRetentionCountsOnlyTimeThatHasPassed(t *testing.T) {
	const age, hour = 1000, 3_600_000
	for name, test := range map[string]struct{ lag, jump, pass int64 }{
		"the later clock was fast":                  {0, 0, age},
		"the earlier clock was slow":                {0, hour, age},
		"it was known to be slow":                   {hour, hour, age},
		"it was slow, and an outage went uncounted": {0, hour + 1 + age, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := emptyPartition(t)
			p.settings.StreamRetentionMs, p.settings.WatchWindowMs, p.settings.IdempotencyRetentionMs = age, age, age
			p.apply(&viewpb.Entry{Config: p.config()})
			p.at.Lag, p.at.Ceiling = test.lag, p.at.Now+hour
			p.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}}}))
			p.send(&api.Command{IdempotencyKey: "once", Effects: []*api.Effect{effect(&api.Put{Key: "k"})}})
			expect := func(kept, changeKept bool) {
				t.Helper()
				p.settle()
				record, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{}}))
				change, _ := p.ask(query(&api.Changes{Key: "k", After: new(uint64(0))}))
				reuse := p.send(&api.Command{IdempotencyKey: "once", Effects: []*api.Effect{effect(&api.Delete{Key: "k"})}})
				if (record.Error == nil) != kept || (change.Error == nil) != changeKept || (reuse.Error != nil) != kept {
					t.Fatalf("should be kept: %v, and the change: %v. The record: %v. The change: %v. Another use of the idempotency key: %v",
						kept, changeKept, record, change, reuse)
				}
			}
			p.at.Now, p.at.Lag = p.at.Now+test.jump, 0
			expect(true, true)
			p.pass(test.pass)
			expect(true, true)
			p.pass(101)
			expect(false, true)
			p.pass(age / 8) // changes are kept an eighth longer, and go in batches
			expect(false, false)
		})
	}
}

// The first entry after an outage brings both the time that has passed and a setting that was made meanwhile.
func TestARetentionThatIsLiftedBetweenTwoEntriesDropsOnlyWhatReadersHaveSeenDropped(t *testing.T) {
	const age = 1000
	p := emptyPartition(t)
	p.settings.StreamRetentionMs = age
	p.apply(&viewpb.Entry{Config: p.config()})
	for range 2 {
		p.pass(age + 1)
		p.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}}}))
	}
	p.pass(10 * age)
	p.settings.StreamRetentionMs = 0
	p.apply(&viewpb.Entry{Config: p.config()})
	p.settle()
	if info, _ := p.ask(query(&api.DescribeStream{Stream: "s"})); info.GetStream().GetFirstOffset() != 1 {
		t.Fatalf("only the first of two records was dropped before the outage, and the stream is now %v", info)
	}
}

// A clock that is surely slow keeps log time an outage behind, perhaps for good.
func TestALagThatIsNeverMadeUpLengthensNoTTL(t *testing.T) {
	const ttl, hour = 1000, 3_600_000
	for _, jump := range []int64{0, hour} {
		p := newPartition(t)
		p.at.Lag, p.at.Ceiling = hour, p.at.Now+hour
		p.do(effect(&api.Put{Key: "k", TtlMs: ttl}))
		p.at.Now, p.at.Lag = p.at.Now+jump, hour-jump
		for _, step := range []struct {
			pass int64
			kept bool
		}{{ttl, true}, {1, false}} {
			p.pass(step.pass)
			p.settle()
			if got, _ := p.ask(query(&api.Get{Key: "k"})); (got.GetKey().Version != 0) != step.kept {
				t.Fatalf("with a jump of %d ms, the key should be kept: %v, and it is %v", jump, step.kept, got)
			}
		}
	}
}

// Records 1 and 2 are appended a minute apart, while two clocks are an hour apart. Whichever proves wrong, a read from a time finds its place.
func TestAReadFromATimeAllowsForRecordsThatWereAppendedWhileClocksDisagreed(t *testing.T) {
	const minute, hour = 60_000, 3_600_000
	for name, jump := range map[string]int64{"the later clock was fast": 0, "the earlier clock was slow": hour} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			trueTimes := []int64{startMs, startMs + jump + minute, startMs + jump + 2*minute, startMs + jump + 3*minute}
			for i := range trueTimes {
				p.at.Ceiling = p.at.Now + hour
				if i == 0 || i == 3 {
					p.at.Now, p.at.Ceiling = trueTimes[i], 0
				}
				p.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}}}))
				p.pass(minute)
			}
			for offset, at := range trueTimes {
				for _, since := range []int64{at - minute/2, at} {
					read, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_TimeMs{TimeMs: since}}))
					if records := read.GetRead().GetRecords(); len(records) != len(trueTimes)-offset {
						t.Fatalf("a read since %d should begin at offset %d, and gives %v", since, offset, records)
					}
				}
			}
		})
	}
}
