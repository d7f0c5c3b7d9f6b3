package fuzz

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	core "keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
	"keelson.dev/keelson/internal/storage/store"
)

// provokeOvertaking has a held run pay, and then has its parent, or else the run itself, refund at once.
func (w *trial) provokeOvertaking(p *partition) {
	held := slices.DeleteFunc(p.Runs(), func(r rows.Run) bool { return r.Lease == 0 || len(r.Branches) > 0 })
	if len(held) == 0 {
		return
	}
	transfer := func(r rows.Run, compensating bool) {
		w.offer(w.owner(r.Key.Slot()), w.commands.Transfer(r, compensating))
	}
	r := generate.Pick(w.Dice, held...)
	if transfer(r, false); r.IsChild && w.Run(r.Followers[0].RunId).Lease != 0 {
		w.do(p, &api.Finish{Hold: &api.Hold{RunId: r.ID, Epoch: r.Epoch}, Outcome: new(api.Finish_Result)})
		r = w.Run(r.Followers[0].RunId)
		w.carry(p, w.owner(r.Key.Slot()), 100, false)
	}
	transfer(r, true)
}

// checkOrder demands of a compensation which has just applied that all which its branch did before is over, in its children too.
// It goes by histories and by the effects themselves, and not by the scopes that the views count in.
func (w *trial) checkOrder(step *api.Step, recorded *api.Event) {
	if !w.commands.OnlyTame || !w.judgesOrder || w.overruled[step.Hold.GetRunId()] ||
		!recorded.GetCompensating() || recorded.Kind != api.StepKind_STEP_KIND_COMMIT || recorded.Failure != nil {
		return
	}
	r := w.Run(step.Hold.RunId)
	events := r.Events()
	if i := slices.IndexFunc(events, func(e *api.Event) bool { return len(e.Result) > 0 && bytes.Equal(e.Result, step.Result) }); i >= 0 {
		w.tally["compensations judged"]++
		w.checkOver(r, slices.DeleteFunc(events[:i], func(e *api.Event) bool { return !strings.HasPrefix(e.Place.Branch, step.Place.Branch) }))
	}
}

func (w *trial) checkOver(r rows.Run, events []*api.Event) {
	letsChildrenGoOn := r.Ending.GetStatus() == api.RunStatus_RUN_STATUS_COMPLETED
	for _, e := range events {
		switch token := generate.TokenOf(e.Result); {
		case e.Compensating || e.Failure != nil:
		case e.Kind == api.StepKind_STEP_KIND_COMMIT && w.commits[token].hasOutbox && !w.hasArrived(token):
			w.fail("order", "a compensation has overtaken the outbox of %s in %s", token, r.ID)
		case e.Kind == api.StepKind_STEP_KIND_CHILD && !letsChildrenGoOn:
			start := e.Effects[len(e.Effects)-1]
			child := w.Run(start.Name)
			if !child.IsChild || child.Detached || child.Heir != "" || child.Followers[0].ChildUid != start.Uid {
				continue
			}
			if child.Live() {
				w.fail("order", "a compensation has overtaken %s, a child of %s", child.ID, r.ID)
			}
			w.checkOver(child, child.Events())
		}
	}
}

func (w *trial) hasArrived(token string) bool {
	return slices.ContainsFunc(w.parts, func(p *partition) bool { return slices.Contains(p.tokensIn(generate.SentStream), token) })
}

// tokensIn gives those of the records in the streams of all routes that have this name.
func (p *partition) tokensIn(stream string) (tokens []string) {
	p.Each("records", func(k state.Key, v []byte) {
		var record viewpb.StreamRecord
		rows.Must(record.UnmarshalVT(v))
		if parts := k.Parts(); strings.HasSuffix(parts.Name(), "}"+stream) {
			tokens = append(tokens, generate.TokenOf(record.Data))
		}
	})
	return tokens
}

func TestTheOrderOfEffectsIsFoundWrongInFormat9(t *testing.T) {
	t.Parallel()
	open := func(s *store.Store) view.StateMachine { return core.OpenViews(9, s, nil) }
	for i := range uint64(40) {
		seed := (32 + i) % 40 // Few seeds find it, so one that has comes first.
		w := newTrial(seed, open, open)
		if w.commands.Format, w.judgesOrder = 9, true; w.commands.OnlyTame && strings.HasPrefix(play(w), "order: ") {
			t.Log("seed", seed)
			return
		}
	}
	t.Error("no compensation was seen to overtake anything")
}
