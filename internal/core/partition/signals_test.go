package partition_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

const (
	deepLine                      = 2000
	signalRounds, signalsPerRound = 40, 100
)

func signalTo(id string) *api.Command {
	return only(&api.Effect{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: id, Name: "s", BeforeStart: true}}})
}

// wakeAll has each run of a fleet's backlog wait for a signal, and get it.
func (f *fleet) wakeAll(backlog int) {
	var ids []string
	for len(ids) < backlog {
		claim := &api.Claim{Lease: f.lease, Limit: 100, Sources: []*api.Claim_Source{{Workflow: f.workflow}}}
		tag := f.send(only(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}}))
		f.d.commit()
		for _, run := range f.d.reply(tag).Results[0].GetClaim().Runs {
			wait := &api.Step{Hold: run.Hold, Place: &api.Place{}, Name: "wait", Kind: api.StepKind_STEP_KIND_WAIT, Wait: &api.Wait{Signal: "s"}, Yield: true}
			f.send(&api.Command{Step: wait})
			ids = append(ids, run.Hold.RunId)
		}
		f.d.commit()
	}
	for _, id := range ids {
		f.send(signalTo(id))
	}
	f.d.commit()
}

// offerSignals sends more of them than a saturated leader's workers take steps. It tells how many were taken in the
// later rounds, how many steps those had, and whether a modest client or another namespace was refused.
func (f *fleet) offerSignals() (taken, steps int, bystanderRefused bool) {
	d := f.d
	var tags, bystanders []uint64
	id, _ := nameIn(0, "test", "late", 0)
	far, _ := nameIn(0, "other", "late", 0)
	for round := range signalRounds {
		late, sent := round >= signalRounds/2, d.tags
		f.turn()
		if late {
			steps += int(d.tags - sent)
		}
		for range signalsPerRound {
			if tag := d.send(d.from(2, signalTo(id))); late {
				tags = append(tags, tag)
			}
			id, _ = nameIn(0, "test", "late", int(d.tags)*8)
		}
		elsewhere := d.from(3, signalTo(far))
		elsewhere.Namespace = "other"
		bystanders = append(bystanders, d.send(elsewhere), d.send(d.from(4, signalTo(id))))
		d.slowEntry()
	}
	for _, tag := range tags {
		if !d.overloaded(tag) && d.reply(tag) != nil {
			taken++
		}
	}
	d.commit()
	want(d.t, "a signal is left unanswered", slices.ContainsFunc(tags, func(tag uint64) bool { return d.answers[tag] == nil }), false)
	return taken, steps, slices.ContainsFunc(bystanders, d.overloaded)
}

func TestSignalsDoNotCrowdOutTheStepsOfTheRunsThatTheyHaveWoken(t *testing.T) {
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 3}, deepLine)
	f.wakeAll(deepLine)
	d.saturate()
	taken, steps, bystanderRefused := f.offerSignals()
	if taken == 0 || taken > steps {
		t.Errorf("%d signals were taken beside %d claims and steps", taken, steps)
	}
	want(t, "a modest client or another namespace is refused", bystanderRefused, false)
}

// A signal that is held may lose to its run's timer, so nothing else is a reason to hold one.
func TestSignalsPassOtherBacklogsAndALeaderWithTimeToSpare(t *testing.T) {
	for name, prepare := range map[string]func(*fleet){
		"new runs":                 func(*fleet) {},
		"a few hundred woken runs": func(f *fleet) { f.wakeAll(900) },
		"time to spare": func(f *fleet) {
			f.wakeAll(deepLine)
			f.d.p.SetTimeToSpare(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newWindowDesk(t)
			f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 3}, deepLine)
			prepare(f)
			d.saturate()
			// Those of the last rounds are still on their way.
			if taken, _, _ := f.offerSignals(); taken < (signalRounds/2-4)*signalsPerRound {
				t.Errorf("only %d signals were taken", taken)
			}
		})
	}
}
