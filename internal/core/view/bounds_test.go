package view_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// many applies n operations, in commands as large as they may be.
func (p *partition) many(n int, op func(i int) proto.Message) {
	for i := 0; i < n; {
		var effects []*api.Effect
		for ; i < n && len(effects) < api.MaxOperations; i++ {
			effects = append(effects, effect(op(i)))
		}
		p.do(effects...)
	}
}

func (p *partition) answer(question proto.Message) *api.Reply {
	reply, _ := p.ask(query(question))
	return reply
}

func TestAnswersStayWithinAPage(t *testing.T) {
	for _, c := range []struct{ items, bytes, want int }{{api.MaxPage + 1, 1, api.MaxPage}, {4, api.MaxPageBytes * 2 / 5, 2}} {
		p, value := newPartition(t), make([]byte, c.bytes)
		check := func(what string, reply proto.Message, items int) {
			if items != c.want || proto.Size(reply) > api.MaxPageBytes {
				t.Errorf("%s has %d items of %d bytes in %d bytes, want %d", what, items, c.bytes, proto.Size(reply), c.want)
			}
		}
		const all = 1 << 30
		p.many(c.items, func(i int) proto.Message { return &api.Put{Key: fmt.Sprint("{r}", i), Value: value} })
		scan := p.answer(&api.Scan{Limit: all})
		check("a scan", scan, len(scan.GetScan().Keys))
		changes := p.answer(&api.Changes{Prefix: true, After: new(uint64(0)), Limit: all})
		check("a watch", changes, len(changes.GetChanges().Changes))

		p.many(c.items, func(int) proto.Message { return &api.Append{Stream: "s", Records: [][]byte{value}} })
		read := p.answer(&api.Read{Stream: "s", Limit: all})
		check("a read", read, len(read.GetRead().Records))

		p.many(c.items, func(int) proto.Message { return &api.Push{Queue: "q", Route: "r", Payload: value, MaxAttempts: 1} })
		pop := effect(&api.Pop{Queue: "q", Route: "r", Limit: all})
		popped := p.send(&api.Command{Effects: []*api.Effect{effect(&api.Pop{Queue: "q", Route: "r"}), pop}})
		check("two pops together", popped, len(popped.Results[0].GetPop().Jobs)+len(popped.Results[1].GetPop().Jobs))
		p.do(pop)
		p.pass(api.DefaultJobLease.Milliseconds() + 1)
		p.settle()
		dead := p.answer(&api.ListDead{Queue: "q", Limit: all})
		check("a list of dead letters", dead, len(dead.GetListDead().Jobs))
	}
}

func TestQueriesOfSomeSlotsPassOverTheRestInSteps(t *testing.T) {
	p := newPartition(t)
	p.many(20_000, func(i int) proto.Message { return &api.Put{Key: fmt.Sprint("{a}", i)} })
	p.do(effect(&api.Put{Key: "{b}"}))
	ask := func(question proto.Message) *api.Reply {
		q := query(question)
		q.Slot = api.NameSlot(api.DefaultNamespace, "b")
		q.SlotEnd = q.Slot + 1
		reply, wait := p.ask(q)
		if wait != 0 {
			t.Fatalf("%v would wait, with more to look at", q)
		}
		return reply
	}

	scan, calls := &api.ScanResult{More: true}, 0
	for ; len(scan.Keys) == 0 && scan.More; calls++ {
		scan = ask(&api.Scan{After: scan.After}).GetScan()
	}
	if calls < 2 || len(scan.Keys) != 1 || scan.Keys[0].Key != "{b}" || scan.More {
		t.Errorf("call %d of the scan gave %v", calls, scan)
	}
	watch, calls := new(api.ChangesResult), 0
	for ; len(watch.Changes) == 0; calls++ {
		watch = ask(&api.Changes{Prefix: true, After: new(watch.Position)}).GetChanges()
	}
	if calls < 2 || len(watch.Changes) != 1 || watch.Changes[0].Key.Key != "{b}" {
		t.Errorf("call %d of the watch gave %v", calls, watch)
	}
}

func TestManyDeadlinesAreABacklogThatNobodySees(t *testing.T) {
	const n = 3000
	p := newPartition(t)
	p.many(n, func(i int) proto.Message { return &api.Put{Key: fmt.Sprintf("{r}%04d", i), TtlMs: 1000} })
	p.pass(2000)
	p.apply(new(viewpb.Entry))
	if deadline, _ := p.NextDue(); deadline > p.at.Now {
		t.Fatal("one entry handled every deadline")
	}
	p.flush()
	p.crash()
	if last, scan := p.answer(&api.Get{Key: "{r}2999"}).GetKey(), p.answer(new(api.Scan)).GetScan(); last.Version != 0 || len(scan.Keys) > 0 {
		t.Errorf("expired keys can be read: %v and %d in a scan", last, len(scan.Keys))
	}
	p.settle()
	expired := 0
	for watch := (&api.ChangesResult{Position: n, Changes: []*api.Change{nil}}); len(watch.Changes) > 0; expired += len(watch.Changes) {
		watch = p.answer(&api.Changes{Prefix: true, After: new(watch.Position)}).GetChanges()
	}
	if expired != n {
		t.Errorf("a watch saw %d expiries of %d", expired, n)
	}
}

func TestCleanUpKeepsPaceWithoutTicks(t *testing.T) {
	p := newPartition(t)
	p.settings.WatchWindowMs, p.settings.StreamRetentionMs = 1000, 1000
	p.apply(&viewpb.Entry{Config: p.config()})
	effects := []*api.Effect{effect(&api.Append{Stream: "r", Records: make([][]byte, 2000)})}
	for len(effects) < api.MaxOperations {
		effects = append(effects, effect(&api.Put{Key: "r"}))
	}
	for range 20 {
		p.pass(2000)
		p.do(effects...)
	}
	if rows := len(p.rows()); rows > 2*(2000+api.MaxOperations) {
		t.Errorf("%d rows have piled up", rows)
	}
}

func TestANewDefaultTrimsStreamsThatNobodyWrites(t *testing.T) {
	const streams = 3 * state.StepRows
	p := newPartition(t)
	for i := range streams {
		p.send(&api.Command{Namespace: fmt.Sprint("ns", i%3), Effects: []*api.Effect{effect(&api.Append{Stream: fmt.Sprint(i), Records: [][]byte{nil}})}})
	}
	p.settings.StreamRetentionMs = 3_600_000
	p.apply(&viewpb.Entry{Config: p.config()})
	p.settle()
	p.pass(2 * 3_600_000)
	p.settle()
	if rows := len(p.rows(state.Meta)); rows != streams+1 {
		t.Errorf("%d rows are left, want the heads of %d streams and the default's", rows, streams)
	}
}

func TestStreamsThatBeganTogetherAreTrimmedApartAndSoon(t *testing.T) {
	const streams, retentionMs, looks = 400, 80_000, 10
	p := newPartition(t)
	p.settings.StreamRetentionMs = retentionMs
	p.apply(&viewpb.Entry{Config: p.config()})
	for i := range streams {
		p.do(effect(&api.Append{Stream: fmt.Sprint(i), Records: [][]byte{nil}}))
	}
	records := func() int { return len(p.rows()) - len(p.rows(stream.Heads+1)) }
	p.pass(retentionMs)
	for range looks {
		before := records()
		p.pass(retentionMs / 8 / looks)
		p.settle()
		if gone := before - records(); gone > streams/4 {
			t.Errorf("%d of %d streams were trimmed at once", gone, streams)
		}
	}
	if left := records(); left > 0 {
		t.Errorf("%d records are left an eighth of their retention after it", left)
	}
}

func TestALeaseDoesNotRewriteALargePayload(t *testing.T) {
	const size = 100_000
	p := newPartition(t)
	p.do(effect(&api.Push{Queue: "q", Payload: make([]byte, size)}))
	lease := p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs[0].Lease
	p.flush()
	p.do(effect(&api.Extend{Lease: lease}), effect(&api.Release{Lease: lease, DelayMs: new(int64(0))}))
	if dirty := p.store.Dirty(); dirty >= size {
		t.Errorf("%d bytes were written", dirty)
	}
}

func TestAGroupIsBounded(t *testing.T) {
	p := newPartition(t)
	sync := func(group, member string, streams ...string) api.Code {
		return p.send(&api.Command{Effects: []*api.Effect{effect(&api.SyncGroup{Group: group, Member: member, AddStreams: streams})}}).Error.GetCode()
	}
	var streams []string
	for i := range api.MaxGroupStreams {
		streams = append(streams, fmt.Sprint(i))
	}
	if sync("streams", "m", streams...) != 0 || sync("streams", "m", "one more") != api.Code_CODE_TOO_LARGE {
		t.Error("the limit on streams is not where it should be")
	}
	if sync("streams", strings.Repeat("m", api.MaxNameBytes)) != api.Code_CODE_TOO_LARGE {
		t.Error("the group could outgrow an answer")
	}
	for i := range api.MaxGroupMembers + 1 {
		if code := sync("members", fmt.Sprint(i)); (code != 0) != (i == api.MaxGroupMembers) {
			t.Errorf("member %d got %v", i, code)
		}
	}
}

func TestSlotsOfOtherPartitionsAreRefused(t *testing.T) {
	p := newPartition(t)
	p.apply(&viewpb.Entry{Split: &viewpb.Split{Partition: 2, Slot: api.NameSlot(api.DefaultNamespace, "k"), SlotEnd: api.Slots}})
	p.apply(&viewpb.Entry{Config: p.config()}) // made before the split was applied
	put := p.send(&api.Command{Effects: []*api.Effect{effect(&api.Put{Key: "k"})}})
	for _, reply := range []*api.Reply{put, p.answer(&api.Get{Key: "k"}), p.answer(new(api.Scan))} {
		if reply.Error.GetCode() != api.Code_CODE_MOVED {
			t.Errorf("got %v", reply)
		}
	}
}

func TestAnEntryThatCannotBeAppliedChangesNothing(t *testing.T) {
	p := newPartition(t)
	before := p.store.Digest()
	for _, data := range [][]byte{{0xFF}, append(api.Encode(&viewpb.Entry{Config: p.config()}), 0xFF)} {
		if _, err := p.Apply(p.at, p.term, data); err == nil || p.store.Digest() != before {
			t.Errorf("the entry %x gave %v", data, err)
		}
	}
}

func TestABugCostsOnlyItsRequest(t *testing.T) {
	defer func(old func(any, []byte)) { view.OnBug = old }(view.OnBug)
	bugs := 0
	view.OnBug = func(any, []byte) { bugs++ }

	p := newPartition(t)
	config := p.config()
	config.Settings = nil // which no directory sends, and a write to a key trips over
	p.apply(&viewpb.Entry{Config: config})
	reply := p.send(&api.Command{Effects: []*api.Effect{effect(&api.Put{Key: "k"})}})
	if key := p.answer(&api.Get{Key: "k"}).GetKey(); reply.Error.GetCode() != api.Code_CODE_INTERNAL || bugs != 1 || key.Version != 0 {
		t.Errorf("got %v after %d bugs, and the key is %v", reply, bugs, key)
	}
	p.do(effect(&api.Push{Queue: "q"}))
}

func TestOneEntrysRepliesAreBounded(t *testing.T) {
	const pops, bound = 24, 16 << 20
	p := newPartition(t)
	var commands [][]byte
	add := func(op proto.Message) {
		cmd := &api.Command{Effects: []*api.Effect{effect(op)}}
		cmd.Id = &api.RequestId{Session: sessionID("flood"), Number: uint64(len(commands) + 1), FirstSentMs: p.at.Now}
		if err := p.prepare(cmd); err != nil {
			t.Fatal(err)
		}
		commands = append(commands, api.Encode(cmd))
	}
	for range pops {
		p.do(effect(&api.Push{Queue: "q", Route: "r", Payload: make([]byte, api.MaxValueBytes)}))
		add(&api.Pop{Queue: "q", Route: "r"})
	}
	add(&api.Put{Key: "bystander"})

	jobs := map[string]bool{}
	for len(commands) > 0 {
		var size int
		replies := p.apply(&viewpb.Entry{Commands: commands}).replies
		for i, encoded := range replies {
			size += len(encoded)
			if reply := p.decode(encoded); reply.Error != nil {
				t.Fatalf("command %d: %v", i, reply.Error)
			} else if popped := reply.Results[0].GetPop(); popped != nil {
				jobs[popped.Jobs[0].Id] = true
			}
		}
		if size > bound || len(replies) == 0 {
			t.Fatalf("%d replies to %d commands have %d bytes", len(replies), len(commands), size)
		}
		commands = commands[len(replies):]
	}
	if len(jobs) != pops {
		t.Fatalf("%d pops, logged again when left out, got %d jobs", pops, len(jobs))
	}
}
