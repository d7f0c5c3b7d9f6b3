package view_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// browse answers a query that is always late, and counts its goes. It calls between after each but the last.
func (p *partition) browse(op proto.Message, narrow bool, between func(view.Draft)) (reply *api.Reply, goes int) {
	q := query(op)
	q.Namespace, q.SlotEnd = api.DefaultNamespace, api.Slots
	if narrow {
		q.Slot = api.NameSlot(q.Namespace, "{a}")
		q.SlotEnd = q.Slot + 1
	}
	q.Address()
	for draft := (view.Draft)(nil); ; between(draft) {
		goes++
		reply, _, draft = p.Browse(q, draft, func() bool { return true })
		if draft == nil {
			return reply, goes
		}
	}
}

// stock writes n of everything that can be listed, half of it to disk.
func (p *partition) stock(n int) {
	for i := range n {
		name := fmt.Sprintf("{a}%04d", i)
		p.do(effect(&api.Put{Key: name, Value: []byte(name)}))
		p.do(effect(&api.Schedule{Name: name, Cron: "@yearly", Workflow: "w"}))
		p.do(effect(&api.Append{Stream: "s", Records: [][]byte{[]byte(name)}}))
		p.do(effect(&api.Start{RunId: name, Workflow: fmt.Sprint("w", i%20)}))
		p.do(effect(&api.Push{Queue: "q", Payload: []byte(name), MaxAttempts: 1}))
		p.do(effect(&api.Release{Lease: p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs[0].Lease}))
		p.do(effect(&api.Push{Queue: name, DelayMs: int64(i%2) * 1e9}), effect(&api.Append{Stream: name, Records: [][]byte{nil}}))
		p.do(effect(&api.SyncGroup{Group: name, Member: "m", AddStreams: []string{"s", fmt.Sprint(i % 3)}, LeaseMs: 1e6}))
		p.do(effect(&api.Push{Queue: "leased", Route: "a"}), effect(&api.Pop{Queue: "leased", Route: "a"}))
		p.pass(int64(i % 2))
		if i == n/2 {
			p.flush()
		}
	}
}

func TestAPageReadInManyGoesIsThatOfOne(t *testing.T) {
	p := newPartition(t)
	p.stock(700)
	for _, limit := range []uint32{16, 17, 600, api.MaxPage} {
		for _, op := range []proto.Message{
			&api.Scan{After: "{a}0003", Limit: limit},
			&api.Changes{Key: "{a}", Prefix: true, After: new(uint64(0)), Limit: limit},
			&api.Read{Stream: "s", From: &api.Read_Offset{Offset: 5}, Limit: limit},
			&api.ListDead{Queue: "q", Limit: limit},
			&api.ListLeased{Queue: "leased", Limit: limit},
			&api.ListQueues{After: "{a}0003", Limit: limit},
			&api.ListStreams{Prefix: "{a}", Limit: limit},
			&api.ListGroups{Stream: "1", Limit: limit},
			&api.CountRuns{Limit: limit},
			&api.ListSchedules{After: "{a}0003", Limit: limit},
			&api.ListRuns{Limit: limit},
			&api.ListRuns{IdContains: "7", Limit: limit},
			&api.ListRuns{Workflow: "w1", Limit: limit},
		} {
			got, goes := p.browse(proto.Clone(op), false, func(view.Draft) { p.do(effect(&api.Append{Stream: "other", Records: [][]byte{nil}})) })
			if want, _ := p.ask(query(op)); !proto.Equal(got, want) || goes < 2 {
				t.Errorf("%T %v took %d goes, and gave %v; want several, and %v", op, op, goes, got, want)
			}
		}
	}
}

func TestARoutesKeysAreReadAtOneInstant(t *testing.T) {
	p := newPartition(t)
	p.stock(700)
	reply, goes := p.browse(&api.Scan{Prefix: "{a}", Limit: api.MaxPage}, true, func(view.Draft) {
		value := fmt.Append(nil, p.requests)
		p.do(effect(&api.Put{Key: "{a}0000", Value: value}), effect(&api.Put{Key: "{a}0699", Value: value}))
	})
	keys := reply.GetScan().Keys
	if goes < 2 || len(keys) != 700 || string(keys[0].Value) != string(keys[699].Value) {
		t.Errorf("%d goes gave %d keys, from %v to %v; want several to sort, then all of one transaction", goes, len(keys), keys[0], keys[len(keys)-1])
	}
}

func TestDeletedRowsAreCrossedInManyGoes(t *testing.T) {
	p := newPartition(t)
	p.stock(2000)
	p.flush()
	for i := range 1999 {
		p.do(effect(&api.Delete{Key: fmt.Sprintf("{a}%04d", i)}))
	}
	p.flush()
	reply, goes := p.browse(&api.Scan{}, false, func(draft view.Draft) {
		if !draft.Empty() {
			t.Fatal("the draft has an item before the last go")
		}
	})
	if keys := reply.GetScan().Keys; goes < 5 || len(keys) != 1 || reply.GetScan().More {
		t.Errorf("%d goes gave %v; want several, and the last key", goes, reply)
	}
}

func TestAPageThatRetentionOvertakesKeepsWhatItHasRead(t *testing.T) {
	p := newPartition(t)
	p.stock(100)
	reply, _ := p.browse(&api.Read{Stream: "s", From: &api.Read_Offset{}}, false, func(view.Draft) {
		p.do(effect(&api.Retain{Stream: "s", MaxBytes: 1}))
	})
	if read := reply.GetRead(); len(read.GetRecords()) == 0 || read.NextOffset != uint64(len(read.Records)) || read.NextOffset == read.End {
		t.Errorf("got %v, want the first few records", reply)
	}
}

func TestAReadThatIsAttemptedAgainSkipsNoRecords(t *testing.T) {
	t.Parallel()
	const batch = 12
	p := newPartition(t)
	// The second read finds the first batch fetched, and runs out of time before it comes to a record that is not.
	for end := batch; end <= 2*batch; end += batch {
		p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, batch)}))
		p.flush()
		q := query(&api.Read{Stream: "s", From: &api.Read_Offset{}})
		q.Namespace = api.DefaultNamespace
		q.Address()
		var reply *api.Reply
		attempts := 1
		for ; len(p.store.Attempt(func() { reply, _, _ = p.Browse(q, nil, func() bool { return true }) })) > 0; attempts++ {
			fetch := p.store.StartFetch()
			fetch.Read()
			fetch.Finish()
		}
		if records := reply.GetRead().GetRecords(); attempts < 2 || len(records) == 0 || records[0].Offset != 0 {
			t.Errorf("%d attempts at %d records gave %v; want several, and the first records", attempts, end, reply)
		}
	}
}

// The two clocks are rounded apart, so their distance wavers by a millisecond from one entry to the next.
func TestTheListedEndOfALeaseMovesOnlyWhenItIsExtended(t *testing.T) {
	p := newPartition(t)
	listed := func() int64 { return p.answer(&api.ListLeased{Queue: "q"}).GetListLeased().GetJobs()[0].LeaseEndsAtMs }
	p.do(effect(&api.Push{Queue: "q"}))
	lease := p.do(effect(&api.Pop{Queue: "q", LeaseMs: 1000})).GetPop().Jobs[0].Lease
	p.do(effect(&api.Extend{Lease: lease, LeaseMs: 5000}))
	want := p.at.Now + 5001
	for range 2 {
		if got := listed(); got != want {
			t.Errorf("the lease ends at %d, want %d", got, want)
		}
		p.at.Now++
		p.apply(new(viewpb.Entry))
	}
}
