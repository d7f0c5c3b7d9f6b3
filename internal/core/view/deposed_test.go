package view_test

import (
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// fork is a group whose leader is deposed, and later becomes the heir of its majority.
type fork struct{ heir, majority *partition }

// newFork is at a real date, since the counter leaps by the time.
func newFork(t *testing.T) fork {
	f := fork{newPartition(t), newPartition(t)}
	f.both(func(p *partition) { p.pass(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()) })
	return f
}

func (f fork) both(do func(*partition)) {
	do(f.heir)
	do(f.majority)
}

func (p *partition) elect() {
	p.term++
	p.pass(1000)
}

// appendOne says, as a leader with nothing in flight does, that all earlier entries are committed.
func (p *partition) appendOne() {
	p.apply(&viewpb.Entry{ConfirmedMs: p.at.Now + 1})
	p.pass(1)
	p.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}}}))
}

func (p *partition) readAll() *api.ReadResult { return p.answer(&api.Read{Stream: "s"}).GetRead() }

func (p *partition) readOn(seen *api.ReadResult) *api.Reply {
	reply, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: seen.NextOffset}, Epoch: &seen.Epoch, Provenance: seen.Provenance}))
	return reply
}

// eachLoss runs a test with a recovery and with a vouch.
func eachLoss(t *testing.T, name string, test func(t *testing.T, f fork, lose func())) {
	t.Run(name+" after a recovery", func(t *testing.T) {
		f := newFork(t)
		test(t, f, func() {
			f.heir.pass(10_000)
			f.heir.Leap(replica.LeapSize, 0, f.heir.at.Now)
			f.heir.term++
		})
	})
	t.Run(name+" after a vouch", func(t *testing.T) {
		f := newFork(t)
		test(t, f, func() {
			f.heir.pass(10_000)
			f.heir.term += 1 << format.EraBits
			f.heir.settle()
		})
	})
}

// A deposed leader has an entry of its own where the majority, in a later term, has another. Then the majority is lost.
func TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem(t *testing.T) {
	put := func(p *partition) uint64 { return p.do(effect(&api.Put{Key: "k"})).GetPut().Version }
	for name, before := range map[string]func(fork){
		"versions":                       func(fork) {},
		"versions of a term's first":     func(f fork) { f.both((*partition).elect) },
		"versions of a restored cluster": func(f fork) { f.both((*partition).restoreNow) },
	} {
		eachLoss(t, name, func(t *testing.T, f fork, lose func()) {
			before(f)
			f.majority.elect()
			lost, back := put(f.majority), put(f.heir)
			lose()
			if next := put(f.heir); back >= lost || next <= lost {
				t.Errorf("the lost version is %d, the one that came back %d, and the next %d", lost, back, next)
			}
			if reply, _ := f.heir.ask(query(&api.Changes{Key: "k", After: &lost})); reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
				t.Errorf("a watch has missed a change, and gets %v", reply)
			}
		})
	}
	for terms := 1; terms <= 3; terms++ {
		eachLoss(t, fmt.Sprint("records of ", terms, " later terms"), func(t *testing.T, f fork, lose func()) {
			f.both((*partition).appendOne)
			f.heir.appendOne()
			for range terms {
				f.majority.elect()
				f.majority.appendOne()
			}
			lose()
			f.heir.appendOne()
			refusal := f.heir.readOn(f.majority.readAll()).Error
			if refusal.GetCode() != api.Code_CODE_TRUNCATED || refusal.Offset != 1 {
				t.Fatalf("the reader has not seen the record at offset 1, and gets the error %v", refusal)
			}
			if back := f.heir.readOn(&api.ReadResult{NextOffset: 1, Epoch: refusal.Epoch}); len(back.GetRead().GetRecords()) != 2 {
				t.Errorf("from there it gets %v", back)
			}
		})
	}
}

// The heir's disk is the same as in the test above, but its last entry was committed.
func TestAReaderIsNotSentBackOverRecordsThatWereKept(t *testing.T) {
	eachLoss(t, "no later record", func(t *testing.T, f fork, lose func()) {
		f.both((*partition).appendOne)
		f.majority.elect()
		f.majority.settle()
		lose()
		if reply := f.heir.readOn(f.majority.readAll()); reply.Error != nil {
			t.Errorf("a reader that has missed nothing gets %v", reply)
		}
	})
	eachLoss(t, "a lost record", func(t *testing.T, f fork, lose func()) {
		f.both((*partition).appendOne)
		f.majority.elect()
		f.majority.appendOne()
		lose()
		if refusal := f.heir.readOn(f.majority.readAll()).Error; refusal.GetOffset() != 1 {
			t.Errorf("a reader that has seen the heir's only record gets the error %v", refusal)
		}
	})
	for terms := 1; terms <= 2; terms++ {
		eachLoss(t, fmt.Sprint("expired records and ", terms, " later terms"), func(t *testing.T, f fork, lose func()) {
			f.heir.do(effect(&api.Retain{Stream: "s", MaxBytes: 1}))
			for range terms {
				f.majority.elect()
				f.majority.appendOne()
				f.majority.appendOne()
			}
			f.heir.appendOne()
			f.heir.appendOne()
			lose()
			if refusal := f.heir.readOn(f.majority.readAll()).Error; refusal.GetOffset() != 1 {
				t.Errorf("the first offset kept is 1, and the reader gets the error %v", refusal)
			}
		})
	}
}

func TestAReplicaThatIsBehindLeavesAReaderItsProvenance(t *testing.T) {
	f := newFork(t)
	f.both((*partition).appendOne)
	f.majority.elect()
	f.majority.appendOne()
	seen := f.majority.readAll()
	if got := f.heir.readOn(seen).GetRead().GetProvenance(); got != seen.Provenance {
		t.Errorf("it had %q, and is given %q", seen.Provenance, got)
	}
}

func (p *partition) restoreNow() {
	config := p.config()
	config.ClusterId, config.RestoredMs = "restored", p.at.Now
	p.apply(&viewpb.Entry{Config: config})
}

func TestElectionsTakeTheCounterPastNoLaterLeap(t *testing.T) {
	for _, restored := range []bool{false, true} {
		eachLoss(t, fmt.Sprint("restored ", restored), func(t *testing.T, f fork, lose func()) {
			if restored {
				f.both((*partition).restoreNow)
			}
			f.both(func(p *partition) { p.Leap(replica.LeapSize, 0, p.at.Now+1) })
			for range 5 {
				f.majority.elect()
				f.majority.settle()
			}
			lose()
			if lost, now := f.majority.Counter(), uint64(f.majority.at.Now)*1000; lost > now || lost >= f.heir.Counter() {
				t.Errorf("the lost counter was %d at the time %d, and the heir's is %d", lost, now, f.heir.Counter())
			}
		})
	}
}

// After a vouch, the heir's last entries are applied a round before the entry that ends their epoch. A stale read does not wait for that one.
func TestAStaleReaderSkipsNoRecordBeforeAVouchHasEndedTheEpoch(t *testing.T) {
	for i := range 6 {
		tail, f := 1+i%3, newFork(t)
		f.both((*partition).appendOne)
		f.majority.elect()
		f.majority.appendOne()
		f.heir.appendOne()
		for range tail - 1 { // A deposed leader confirms none of its tail.
			f.heir.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}}}))
		}
		seen := f.majority.readAll()
		if i >= 3 {
			seen.Provenance = ""
		}
		q := query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: seen.NextOffset}, Epoch: &seen.Epoch, Provenance: seen.Provenance})
		q.Consistency = api.Consistency_CONSISTENCY_STALE
		meanwhile, _ := f.heir.ask(q)

		f.heir.pass(10_000)
		f.heir.term += 1 << format.EraBits
		f.heir.settle()
		if refusal := f.heir.readOn(meanwhile.GetRead()).Error; refusal.GetOffset() != 1 {
			t.Errorf("with a tail of %d, the reader has not seen offset 1. It got %v, and then the error %v", tail, meanwhile, refusal)
		}
	}
}

// An election must step the counter even while a leap by a fast clock has left it beyond its mark.
func TestADeposedLeadersVersionsAreItsOwnAfterALeapByAFastClock(t *testing.T) {
	put := func(p *partition) uint64 { return p.do(effect(&api.Put{Key: "k"})).GetPut().Version }
	eachLoss(t, "versions", func(t *testing.T, f fork, lose func()) {
		f.both(func(p *partition) {
			p.Leap(replica.LeapSize, 0, p.at.Now+time.Hour.Milliseconds())
			p.elect()
			put(p)
		})
		f.majority.elect()
		lost, back := put(f.majority), put(f.heir)
		lose()
		if next := put(f.heir); back >= lost || next <= lost {
			t.Errorf("the lost version is %d, the one that came back %d, and the next %d", lost, back, next)
		}
	})
}

// The heir has heard of many terms since its last entry. All clocks are right.
func TestTermsFromBeforeARecoveryTakeTheCounterPastNoLaterLeap(t *testing.T) {
	f := newFork(t)
	f.both((*partition).appendOne)
	f.both(func(p *partition) { p.pass(100_000) })
	f.majority.Leap(replica.LeapSize, 0, f.majority.at.Now)
	f.majority.term += 100
	f.majority.settle()
	f.heir.Leap(replica.LeapSize, 0, f.heir.at.Now+1)
	if lost := f.majority.Counter(); lost >= f.heir.Counter() {
		t.Errorf("the lost counter was %d, and the heir's is %d", lost, f.heir.Counter())
	}
}

// The counter is at its mark, and the deposed leader's very first entry is in its tail. It was paused before that, or its clock is ahead.
func TestADeposedLeadersVersionsAreItsOwnThoughItsFirstEntryIsStampedLater(t *testing.T) {
	put := func(p *partition) uint64 { return p.do(effect(&api.Put{Key: "k"})).GetPut().Version }
	for _, laterMs := range []int64{0, 1, 3000} {
		eachLoss(t, fmt.Sprint("by ", laterMs, " ms"), func(t *testing.T, f fork, lose func()) {
			f.both(func(p *partition) {
				p.Leap(replica.LeapSize, 0, p.at.Now+1)
				p.elect()
				put(p)
				p.elect()
				p.pass(1000)
			})
			f.majority.term++
			f.heir.pass(laterMs)
			lost, back := put(f.majority), put(f.heir)
			lose()
			if next := put(f.heir); back >= lost || next <= lost {
				t.Errorf("the lost version is %d, the one that came back %d, and the next %d", lost, back, next)
			}
		})
	}
}

func TestAnOffsetWithoutItsProvenanceSkipsNoRecordOfADeposedLeader(t *testing.T) {
	eachLoss(t, "records", func(t *testing.T, f fork, lose func()) {
		f.majority.elect()
		f.both((*partition).appendOne)
		seen := f.majority.readAll()
		seen.Provenance = ""
		lose()
		if reply := f.heir.readOn(seen); reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
			t.Errorf("the reader has skipped a record, and gets %v", reply)
		}
		bare := &api.Read{Stream: "s", From: &api.Read_Offset{Offset: seen.NextOffset}}
		if reply, _ := f.heir.ask(query(bare)); reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
			t.Errorf("without its epoch too, the reader has skipped a record, and gets %v", reply)
		}
	})
}
