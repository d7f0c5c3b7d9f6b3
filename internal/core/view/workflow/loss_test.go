package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// TestEveryRunEndsWhateverARecoveryLoses disturbs runs as TestRandomRuns does, and now and then has a partition lose its
// last entries. Little can then be said of what the runs have done, but each must end once an operator has resumed it.
func TestEveryRunEndsWhateverARecoveryLoses(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &lossySimulation{&simulation{
				cluster: newCluster(t), rand: rand.New(rand.NewPCG(seed, 0)), runs: map[string]bool{}, copied: map[string]bool{},
			}}
			for p := range s.workers {
				s.workers[p] = s.worker(p, 5*second)
			}
			for range 10 {
				s.play(200)
				s.lose(s.anyPartition(), s.rand.IntN(400))
			}
			s.endAllRuns()
		})
	}
}

// lossySimulation has workers that have no branches, and stay long at one place, as they would on a busy key.
type lossySimulation struct {
	*simulation
}

func (s *lossySimulation) play(moves int) {
	for range moves {
		s.disturb()
		switch n := s.rand.IntN(10); {
		case n < 1:
			s.claimSome(s.anyPartition())
		case n < 5:
			s.relaySome()
		case len(s.holds) > 0:
			if i := s.rand.IntN(len(s.holds)); !s.moveOn(s.holds[i]) {
				s.holds[i].handBack()
				s.holds = slices.Delete(s.holds, i, i+1)
			}
		}
	}
}

// lose has a partition lose the next moves. The partitions then hear of that one after the other.
func (s *lossySimulation) lose(victim, moves int) {
	survivor := s.copyOf(victim)
	s.play(moves)
	s.recoverFrom(victim, survivor)
	s.tellOfRecovery(victim)
	for p := range s.partitions {
		if p != victim {
			s.play(s.rand.IntN(10))
			s.tellOfRecovery(p)
		}
	}
	s.advance(1) // A recheck goes on a millisecond later.
}

// relaySome delivers the first few messages between two partitions, and sometimes loses the acknowledgement.
func (s *lossySimulation) relaySome() {
	if batch := s.unsent(s.anyPartition(), s.anyPartition()); len(batch.Messages) > 0 {
		batch.Messages = batch.Messages[:1+s.rand.IntN(len(batch.Messages))]
		s.receive(batch)
		if !s.oneIn(4) {
			s.acknowledge(batch)
		}
	}
	s.advance(1)
	s.apply(s.anyPartition(), new(viewpb.Entry))
}

func (s *lossySimulation) claimSome(p int) {
	if s.workers[p].renew().Error != nil {
		s.workers[p] = s.worker(p, 5*second)
	}
	for _, result := range s.try(s.workers[p].claimCommand(4)).Results {
		for _, a := range result.GetClaim().Runs {
			s.holds = append(s.holds, &hold{&held{s.cluster, a}, replay(a, "")})
		}
	}
}

// moveOn does one thing with a run, and tells whether the worker keeps it.
func (s *lossySimulation) moveOn(h *hold) bool {
	b := h.main
	var reply *api.Reply
	switch {
	case b.done():
		s.tryEffect(h.finishing(""))
		return false
	case b.open && s.oneIn(4):
		s.tryEffect(&api.Yield{Hold: h.Hold, Reason: &api.Yield_Waiting{Waiting: b.news}})
		return false
	case b.open && s.oneIn(4):
		h.try(b.at(), atSite(s.countedCommit(h)))
		return true
	case b.open:
		reply = h.await(b.at())
	case s.oneIn(3):
		return false
	default:
		reply = h.try(b.at(), s.anyStep(h))
	}
	outcome := reply.GetStep()
	if outcome == nil {
		return reply.Error.Code == api.Code_CODE_CONFLICT
	}
	b.news, b.open = outcome.News, outcome.Event == nil && (outcome.Refusal == nil && !outcome.RetryNow || outcome.OpenAtSite)
	if outcome.Event != nil {
		b.next++
	}
	return true
}

// siteOf is the same for all attempts at a place.
func siteOf(h *hold) int { return (int(h.Incarnation[0]) + int(h.main.next)) % partitionCount }

// countedCommit counts how often its place has had its effects.
func (s *lossySimulation) countedCommit(h *hold) *api.Command {
	return commit("commit", add(in(siteOf(h), fmt.Sprintf("%x/%s", h.Incarnation, h.main.at()))))
}

func (s *lossySimulation) anyStep(h *hold) *api.Command {
	b := h.main
	if id := b.child; id != "" {
		b.child = ""
		return awaitChild(id)
	}
	switch n := s.rand.IntN(20); {
	case n < 3 && len(h.id()) < 30:
		b.child = in(s.anyPartition(), fmt.Sprint(h.id(), "/child-of-step-", b.at()))
		return child(b.child)
	case n < 4:
		return signalOr("s", s.rand.Int64N(5*second))
	case n < 10:
		return openAt(siteOf(h))
	case n < 16:
		return swap(in(siteOf(h), "busy"), "never", "")
	}
	return sending(s.countedCommit(h), &api.Signal{RunId: s.anyRun(), Name: "s"})
}

// endAllRuns finishes each run that it can claim, unless that waits for something.
func (s *lossySimulation) endAllRuns() {
	for _, h := range s.holds {
		h.handBack()
	}
	for range 100 {
		s.holds = nil
		s.settle()
		s.pass(second)
		live := s.live()
		if len(live) == 0 {
			return
		}
		for _, id := range live {
			s.tryEffect(&api.Control{RunId: id, Action: resume})
		}
		for p := range s.partitions {
			s.claimSome(p)
		}
		for _, h := range s.holds {
			if slices.ContainsFunc(h.OpenSteps, func(o *api.OpenStep) bool { return o.Kind == api.StepKind_STEP_KIND_WAIT }) {
				h.yield(h.News)
			} else {
				h.finish("")
			}
		}
	}
	s.t.Fatalf("runs that never end: %v", s.describe(s.live()[0]))
}
