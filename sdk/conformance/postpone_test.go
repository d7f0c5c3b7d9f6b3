package conformance

import (
	"fmt"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// A delay that grew with the time spent losing would keep the last runs of a backlog asleep while their key is free.
// The 32 conflicts take seconds, so when this step is put off it has been due for many times the shortest delay.
func TestALoneLoserIsPutOffOnlyBrieflyHoweverLongItHasBeenLosing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		var postponements atomic.Int64
		spoil := func(cmd *api.Command) (withhold bool) {
			switch retry := cmd.Step.GetRetry(); {
			case retry != nil:
				postponements.Add(1)
				if !retry.Postponed || retry.AfterMs > 500 {
					t.Errorf("the step is put off with %v", retry)
				}
			case len(cmd.Conditions) > 0 && postponements.Load() == 0:
				<-user.begin(`add {"key": "{r}/n", "by": 1}`).answer
			}
			return false
		}
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
		p.withhold.Store(&spoil)
		client{user.subject, t, with(user.options, "addr", p.addr)}.begin("work")
		user.begin(`execute {"run": "{r}/run", "steps": [{"op": "commit", "name": "c", "steps": [%s]}]}`, fmt.Sprintf(swapWithoutTurn, "{r}/n")).value()
		if postponements.Load() == 0 {
			t.Error("the step was never put off")
		}
	})
}
