package partition_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// oversleep has so many new runs sleep, and their timers fire while no worker claims.
func (f *fleet) oversleep(runs, inputBytes int) {
	d := f.d
	for id, next, left := "", 0, runs; left > 0; left-- {
		id, next = nameIn(0, f.namespace, "wave", next)
		f.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: f.workflow, Input: make([]byte, inputBytes)}}}))
	}
	d.commit()
	for asleep := 0; asleep < runs; {
		claim := &api.Claim{Lease: f.lease, Limit: 100, Sources: []*api.Claim_Source{{Workflow: f.workflow}}}
		tag := f.send(only(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}}))
		d.commit()
		for _, run := range d.reply(tag).Results[0].GetClaim().Runs {
			wait := &api.Wait{ForMs: new(int64(10_000))}
			f.send(&api.Command{Step: &api.Step{Hold: run.Hold, Place: &api.Place{}, Name: "sleep", Kind: api.StepKind_STEP_KIND_WAIT, Wait: wait, Yield: true}})
			asleep++
		}
		d.commit()
	}
	d.now += 11 * time.Second
	for range runs {
		d.now += time.Millisecond
		d.commit()
	}
}

func TestClaimsThatTheRationHasLeftEmptyGetAllOfAWave(t *testing.T) {
	const runs = 100
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w", claimLimit: 1}, 0)
	f.oversleep(runs, 100<<10)
	for range runs {
		f.turn()
		d.now += time.Millisecond
		d.commit()
	}
	want(t, "runs", f.runs, runs)
}

func TestNewRunsAreNotHeldBackForAWaveThatTheyWouldPass(t *testing.T) {
	const rounds, starts = 10, 200
	d := newWindowDesk(t)
	f := d.join(fleet{namespace: "test", workflow: "w"}, 0)
	f.oversleep(deepLine, 0)
	d.saturate()
	for range rounds {
		f.turn()
		d.slowEntry()
	}
	var tags []uint64
	for id, next := "", 0; len(tags) < starts; {
		id, next = nameIn(0, "test", "new", next)
		tags = append(tags, f.send(only(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: "w"}}})))
	}
	held, _ := d.p.Paced()
	want(t, "starts that are held", held, 0)
	want(t, "the wave is still deep", f.runs < deepLine/2, true)
	d.commit()
	want(t, "a start is refused", slices.ContainsFunc(tags, d.overloaded), false)
}
