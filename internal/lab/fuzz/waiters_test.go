package fuzz

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
	"keelson.dev/keelson/internal/storage/store"
)

const maxWaiters = 12

func TestSeedsWithManyWatchedKeys(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+(*seeds+2)/3; seed++ {
		w := newTrial(seed, openViews, openViews)
		w.writesKeys = true
		if found := play(w); found != "" || w.tally["waits served"] < *steps/4 {
			t.Errorf("seed %d, after %d waits were served: %.3000s", seed, w.tally["waits served"], found)
		}
	}
}

// writeKeys logs some writes to keys that begin alike. Some expire, and some are undone by a later effect that fails.
func (w *trial) writeKeys() {
	d, route := w.waits, "{"+w.commands.Route()+"}"
	c := new(api.Command)
	for range 1 + d.IntN(2)*d.IntN(12) {
		key := route + generate.Pick(d, "w", "w/", "w/1", "w/12", "w/2", "wx")
		var op proto.Message = &api.Put{Key: key, TtlMs: generate.Pick[int64](d, 200, 2000), IfVersion: generate.Pick(d, nil, nil, nil, nil, nil, new(uint64))}
		if d.OneIn(4) {
			op = &api.Delete{Key: key}
		}
		c.Effects = append(c.Effects, generate.Lone(op).Effects...)
	}
	w.offer(w.owner(api.NameSlot(rows.Namespace, route+"w")), c)
}

// waiter is a query that the twin looks at only when a partition would. The first replica is asked after every entry.
type waiter struct {
	asked, reference *api.Query
	// topic is 0 while its client is between two requests.
	topic    state.Topic
	parkedOn *store.Store
}

// serveWaiters demands that an entry has woken each query for which it has made an answer, and that a watch then gets what it has missed.
func (w *trial) serveWaiters(p *partition, e *viewpb.Entry, woken []state.Topic) {
	woken = slices.Concat(woken, p.watches.TakeWoken())
	if w.waits.OneIn(30) {
		p.watches.KeepOnly(func(topic state.Topic) bool {
			return slices.ContainsFunc(p.waiters, func(x *waiter) bool { return x.topic == topic })
		})
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(x *waiter) bool {
		if x.topic == 0 && !w.waits.OneIn(3) {
			return false
		}
		want, wantsToWait := p.machine.Query(x.reference)
		if want.Error != nil {
			return true
		}
		hasNews := wantsToWait == 0 && (want.GetChanges() == nil || len(want.GetChanges().Changes) > 0)
		if x.topic != 0 && x.parkedOn == p.disk && !slices.Contains(woken, x.topic) {
			if hasNews {
				w.fail("wake", "%v was not woken for %v", x.asked, want)
			}
			if !w.waits.OneIn(20) { // Otherwise its wait is over.
				return false
			}
		}
		var got *api.Reply
		got, x.topic = p.twin.Query(x.asked)
		if x.parkedOn = p.disk; hasNews {
			w.tally["waits served"]++
		}
		page, position := got.GetChanges(), got.GetChanges().GetPosition()
		if page != nil { // It may know that more versions have nothing for it. If they had, its next page would differ.
			page.Position = min(position, want.GetChanges().Position)
		}
		// Only the reference moves with every entry, so the other may have left the window.
		if got.Error.GetCode() != api.Code_CODE_TRUNCATED && !proto.Equal(got, want) {
			w.fail("wake", "%v got %v in place of %v", x.asked, got, want)
		}
		if page != nil {
			x.asked.GetChanges().After, x.reference.GetChanges().After = new(position), new(page.Position)
			return false
		}
		return x.topic == 0
	})
	if len(e.Commands) > 0 && w.commands.Format > format.Oldest {
		var c api.Command
		rows.Must(c.UnmarshalVT(generate.Pick(w.waits, e.Commands...)))
		for _, effect := range c.Effects {
			w.addWaiter(p, w.waitFor(p, effect))
		}
	}
}

func (w *trial) addWaiter(p *partition, q *api.Query) {
	q.Namespace, q.Slot, q.SlotEnd = rows.Namespace, p.From, p.End
	if q.Address(); q.Kind == nil || q.Check() != nil {
		return
	}
	if len(p.waiters) == maxWaiters {
		if !w.waits.OneIn(8) {
			return
		}
		gone := w.waits.IntN(maxWaiters)
		p.waiters = slices.Delete(p.waiters, gone, gone+1)
	}
	p.waiters = append(p.waiters, &waiter{asked: q, reference: proto.CloneOf(q)})
}

// waitFor draws a query that waits for more of what an effect does. It has no kind if there is none.
func (w *trial) waitFor(p *partition, effect *api.Effect) *api.Query {
	watch := func(key string) *api.Query {
		missed := min(p.machine.Counter(), w.waits.Uint64N(generate.Pick[uint64](w.waits, 4, 200)))
		changes := &api.Changes{Key: key, After: new(p.machine.Counter() - missed), Limit: w.waits.Uint32N(4)}
		if w.waits.OneIn(2) {
			changes.Key, changes.Prefix = key[:w.waits.IntN(len(key)+1)], true
		}
		return &api.Query{Kind: &api.Query_Changes{Changes: changes}}
	}
	switch kind := effect.Kind.(type) {
	case *api.Effect_Put:
		return watch(kind.Put.Key)
	case *api.Effect_Add:
		return watch(kind.Add.Key)
	case *api.Effect_Delete:
		return watch(kind.Delete.Key)
	case *api.Effect_Append:
		end := p.ask(&api.Query{Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: kind.Append.Stream}}}).GetStream()
		read := &api.Read{Stream: kind.Append.Stream, From: &api.Read_Offset{Offset: end.GetEnd()}, Epoch: new(end.GetEpoch())}
		return &api.Query{Kind: &api.Query_Read{Read: read}}
	case *api.Effect_Pop:
		return &api.Query{Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: kind.Pop.Queue}}}
	case *api.Effect_Start:
		return &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: kind.Start.RunId}}}
	}
	return new(api.Query)
}
