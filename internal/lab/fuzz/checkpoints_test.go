package fuzz

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// checkpoints has the attempts of programs checkpoint, also long after they have ended, as a frozen worker or a slow link would.
// The verdicts go by what the workers have done and been told, and not by the open steps that the views look at.
type checkpoints struct {
	dice generate.Dice
	// ended has the attempts whose outcome home has accepted.
	ended map[*generate.Call]bool
	// holdOnly is a planted bug: a token takes its count of failures from the run as it is.
	holdOnly bool
}

const checkpointCheck = "checkpoint"

// noteOutcome is for a call's step that home has accepted.
func (c *checkpoints) noteOutcome(calls generate.Calls, r rows.Run, step *api.Step) {
	for _, call := range calls {
		if call.Returned() && call.Run.Epoch == r.Epoch && call.IsAt(r, step.Place) && !step.Retry.GetPostponed() {
			c.ended[call] = true
		}
	}
}

func (w *trial) isHeld(call *generate.Call) bool {
	q := &api.Query{Namespace: rows.Namespace, Kind: &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{
		Hold: &api.Hold{RunId: call.Run.ID, Epoch: call.Run.Epoch}, Place: call.Step.Place, Early: true,
	}}}
	q.Address()
	reply, _ := w.owner(q.Slot).twin.Query(q)
	return reply.Error == nil
}

func (w *trial) checkpoint() {
	calls, dice := w.commands.Calls, w.checkpoints.dice
	if len(calls) == 0 {
		return
	}
	i := len(calls) - 1 - dice.IntN(min(len(calls), generate.Pick(dice, 2, 6, 1000)))
	call, place := calls[i], calls[i].Step.Place
	counted := call.Run
	if w.checkpoints.holdOnly {
		counted = w.Run(call.Run.ID)
	}
	token := api.AttemptToken{
		RunID: call.Run.ID, Epoch: call.Run.Epoch, Branch: place.Branch, Number: place.Number, Failures: counted.OpenAt(place).GetStep().GetAttempts(),
	}
	cmd := generate.Lone(&api.Add{Key: "{" + api.Route(call.Run.ID) + "}pages", Delta: 1, TtlMs: 1000})
	cmd.Conditions = []*api.Condition{api.AttemptIs(token.String())}
	home := w.owner(api.NameSlot(rows.Namespace, call.Run.ID))
	if !w.commands.Prepare(&home.Partition, cmd) {
		w.fail(checkpointCheck, "a leader would refuse %v", cmd)
	}
	overtaken := slices.ContainsFunc(calls[i+1:], func(later *generate.Call) bool { return later.Run.ID == call.Run.ID && later.IsAt(call.Run, place) })
	wasHeld, ended := w.isHeld(call), w.checkpoints.ended[call]
	replies := w.submit(home, cmd)
	if len(replies) == 0 {
		return
	}
	switch refusal := replies[0].Error; {
	case refusal == nil && (!wasHeld || ended || overtaken):
		w.fail(checkpointCheck, "%v has applied: held %v, ended %v, overtaken %v", token, wasHeld, ended, overtaken)
	case refusal == nil:
		if w.tally["checkpoints"]++; w.Run(call.Run.ID).Cancel != nil {
			w.tally["checkpoints after a cancel"]++
		}
	case refusal.Code != api.Code_CODE_LEASE_LOST || !call.Returned() && w.isHeld(call):
		w.fail(checkpointCheck, "%v has got %v", token, refusal)
	case !wasHeld:
		w.tally["checkpoints without a hold"]++
	case overtaken:
		w.tally["checkpoints before a later attempt of the hold"]++
	default:
		w.tally["checkpoints after their outcome"]++
	}
}

func checkpointingTrial(seed uint64, holdOnly bool) *trial {
	w := newTrial(seed, openViews, openViews)
	w.commands.Programs, w.commands.OnlyTame, w.commands.Hoards, w.judgesOrder = true, true, false, true
	w.checkpoints = &checkpoints{dice: generate.NewDice(seed, 5), ended: map[*generate.Call]bool{}, holdOnly: holdOnly}
	return w
}

func TestCheckpoints(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	sum := map[string]int{}
	for seed := *first; seed < *first+*seeds*2/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := checkpointingTrial(seed, false)
			if found := play(w); found != "" {
				t.Fatalf("%.3000s", found)
			}
			mu.Lock()
			defer mu.Unlock()
			sum["recoveries"] += int(w.recovered)
			for what, n := range w.tally {
				if strings.HasPrefix(what, "checkpoints") || what == "splits" || what == "fork" {
					sum[what] += n
				}
			}
		})
	}
	t.Cleanup(func() {
		if t.Log(sum); *seeds >= usualSeeds && *steps == usualSteps && (len(sum) < 8 || sum["recoveries"] == 0) {
			t.Errorf("some kinds of checkpoints or of faults have not come about: %v", sum)
		}
	})
}

func TestATokenOfOnlyTheHoldIsFoundOut(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 100; seed++ {
		if found := play(checkpointingTrial(seed, true)); strings.HasPrefix(found, checkpointCheck+":") && strings.Contains(found, "has applied") {
			return
		}
	}
	t.Error("no seed has found it")
}
