package fuzz

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

type update struct {
	*pb.Update
	key       state.Key
	runID, id string
}

func (p *partition) updates() (all []update) {
	p.Each("updates", func(key state.Key, value []byte) {
		parts := key.Parts()
		runID, _, id := parts.Name(), parts.Name(), parts.Name()
		u := update{new(pb.Update), key, runID, id}
		rows.Must(u.UnmarshalVT(value))
		all = append(all, u)
	})
	return all
}

// observeUpdates demands that an outcome lasts for its retention unless it says "not applied", and that each update without one
// is in a mailbox.
func (w *trial) observeUpdates(p *partition) {
	balance := map[string]int{}
	for _, u := range p.updates() {
		last := w.outcomes[string(u.key)]
		was, kept := last.GetOutcome(), w.now < last.GetScheduledMs() && w.recovered == 0
		if kept && (was.Error == nil || was.Error.OutcomeUnknown) && !proto.Equal(was, u.Outcome) {
			w.fail("update", "%s of %s was %v, and is %v", u.id, u.runID, was, u.Outcome)
		}
		if u.Outcome.IsFinal() {
			w.outcomes[string(u.key)] = u.Update
		} else {
			balance[u.id]++
		}
	}
	p.Each("signals", func(_ state.Key, value []byte) {
		var signal pb.Arrival
		rows.Must(signal.UnmarshalVTUnsafe(value))
		balance[strings.Clone(signal.UpdateId)]--
	})
	for id, n := range balance {
		if id != "" && n != 0 {
			w.fail("update", "%d more with the id %s are under way than are in mailboxes", n, id)
		}
	}
}

// auditUpdates demands that each answer has come with its step's writes, and that no update is a dead letter.
func (w *trial) auditUpdates(appended, letters map[string]int) {
	if letters[generate.UpdateToken] > 0 {
		w.fail("update", "one is a dead letter")
	}
	for _, u := range w.outcomes {
		outcome := u.Outcome
		w.tally["updates "+outcome.Status.String()]++
		token := generate.TokenOf(slices.Concat(outcome.Result, outcome.Failure.GetDetails()))
		if outcome.Status != api.UpdateOutcome_STATUS_UNANSWERED && appended[generate.SiteStream+token] != 1 && !slices.Contains(w.lostWrites, token) {
			w.fail("update", "%s has answered one without its writes", token)
		}
	}
}

func hasLost(r rows.Run, branch string) bool {
	return slices.ContainsFunc(r.Winners, func(w *pb.Winner) bool {
		return strings.HasPrefix(branch, w.Branch[:strings.LastIndexByte(w.Branch, '.')+1]) && !strings.HasPrefix(branch, w.Branch)
	})
}
