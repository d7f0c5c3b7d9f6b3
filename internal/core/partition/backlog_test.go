package partition_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAPopThatPassesALimitedBacklogHoldsUpNothingElse(t *testing.T) {
	pushTo := func(queue string) *api.Effect {
		return &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: queue, Route: "r", FairnessKey: "acme"}}}
	}
	popOf := func(queue string, wait time.Duration) *api.Command {
		cmd := pop(wait)
		cmd.Effects[0].GetPop().Queue = queue
		return cmd
	}
	for _, c := range []struct {
		limited, other string
		wait           time.Duration
	}{{"a", "b", 0}, {"a", "b", time.Minute}, {"b", "a", time.Minute}} {
		d := newDesk(t)
		for range 100 {
			d.send(&api.Command{Effects: slices.Repeat([]*api.Effect{pushTo(c.limited)}, 250)})
			d.commit()
		}
		d.do(&api.Effect{Kind: &api.Effect_SetLimit{SetLimit: &api.Limit{Scope: &api.LimitScope{Queue: c.limited, Key: "acme"}, Concurrency: 1}}})
		d.jam()
		d.send(popOf(c.limited, c.wait))
		began, quick := d.p.Status().LastIndex, d.send(only(pushTo(c.other)))
		if c.wait > 0 {
			quick = d.send(popOf(c.other, c.wait))
		}
		d.commit()
		if waited, all := d.answers[quick].Index-began, d.p.Applied()-began; waited > all/2 {
			t.Errorf("%v: the other command has waited for %d of the pop's %d entries", c, waited, all)
		}
	}
}
