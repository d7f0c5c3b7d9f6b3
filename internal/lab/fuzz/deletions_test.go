package fuzz

import (
	"fmt"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// deletions is what an operator has deleted and erased. All other checks must hold in spite of that.
type deletions struct {
	generate.Dice
	begun int
	// erasedBelow is by stream.
	erasedBelow map[string]uint64
}

func TestDeletions(t *testing.T) {
	t.Parallel()
	playSeeds(t, func(w *trial) {
		w.judgesOrder, w.deletions = true, &deletions{Dice: generate.NewDice(w.Uint64(), 4), erasedBelow: map[string]uint64{}}
	})
}

func (w *trial) deleteSome() {
	d := w.deletions
	switch {
	case d.OneIn(12):
		filter := w.commands.Filter()
		if filter.OfUnfinished() {
			filter = &api.ListRuns{IdPrefix: "{"}
		}
		w.beginDeletion(filter, generate.Pick[uint32](d.Dice, 0, 0, 20))
	case d.OneIn(12):
		w.appendAndErase(fmt.Sprintf("{%s}erasable", w.commands.Route()))
	}
}

func (w *trial) beginDeletion(filter *api.ListRuns, rate uint32) {
	w.deletions.begun++
	w.do(w.parts[0], &api.Bulk{Id: fmt.Sprint("deletion", w.deletions.begun), Filter: filter, Action: api.Bulk_ACTION_DELETE, Rate: rate})
}

func (w *trial) appendAndErase(stream string) {
	d, p := w.deletions, w.owner(api.NameSlot(rows.Namespace, stream))
	end := w.do(p, &api.Append{Stream: stream, Records: make([][]byte, 1+d.IntN(200))}).Results[0].GetAppend().End
	before := d.Uint64N(end + 2)
	q := &api.Query{Namespace: rows.Namespace, Kind: &api.Query_Read{Read: &api.Read{Stream: stream, Limit: 1}}}
	q.Address()
	reply, _ := p.machine.Query(q)
	if refusal := w.do(p, &api.Erase{Stream: stream, Before: &before, Epoch: reply.GetRead().GetEpoch()}).Error; (refusal != nil) != (before > end) {
		w.fail("erase", "up to %d of %d: %v", before, end, refusal)
	} else if refusal != nil {
		return
	}
	d.erasedBelow[stream] = max(d.erasedBelow[stream], before)
	reply, _ = p.machine.Query(q)
	first := reply.GetRead().NextOffset - uint64(len(reply.GetRead().Records))
	if first < before || w.recovered == 0 && first != d.erasedBelow[stream] {
		w.fail("erase", "%s begins at %d, after an erasure up to %d", stream, first, d.erasedBelow[stream])
	}
}

// deleteAll is for when all runs have ended. It demands that none can refuse for long, and that erased records lose their rows.
func (w *trial) deleteAll() {
	kept := func() (all []rows.Run) {
		for _, p := range w.parts {
			all = slices.Concat(all, p.Runs(), p.PastRuns())
		}
		return slices.DeleteFunc(all, func(r rows.Run) bool { return r.Workflow == "" })
	}
	for round := 0; len(kept()) > 0; round++ {
		if round == 30 {
			w.fail("delete", "%s cannot be deleted: %v", kept()[0].ID, kept()[0].Run)
		}
		w.beginDeletion(&api.ListRuns{CreatedAfterMs: 1, OwesCompensation: round%2 == 1}, api.MaxRate)
		for range 8 {
			w.pass(250)
			w.settle()
		}
	}
	for _, p := range w.parts {
		p.Each("bulks", func(_ state.Key, value []byte) {
			var share pb.Bulk
			if rows.Must(share.UnmarshalVT(value)); share.Order.Bulk.Action == api.Bulk_ACTION_DELETE {
				w.tally["runs deleted"] += int(share.Treated)
				w.tally["runs that refused a deletion"] += int(share.Refused)
			}
		})
	}
}

func (w *trial) checkErasedRows() {
	for _, p := range w.parts {
		p.Each("records", func(k state.Key, _ []byte) {
			parts := k.Parts()
			if stream, offset := parts.Name(), parts.Uint(); w.recovered == 0 && offset < w.deletions.erasedBelow[stream] {
				w.fail("erase", "%s still has the row of offset %d", stream, offset)
			}
		})
	}
}
