package simulation

import (
	"io"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
)

// Home's leader freezes just as it has told the worker of a conflict. It wakes, still thinking that it
// leads, when the worker asks it about a later attempt. If it tells of the old conflict again, the
// worker runs a step that is being recorded.
func TestADeposedLeaderDoesNotRepeatAnOldRefusal(t *testing.T) {
	woken := 0
	for seed := range uint64(12) {
		cryptotest.SetGlobalRandom(t, seed)
		c := newCluster(newWorld(seed), shape{nodes: 6, partitions: 2, replicas: 3, wander: 1}, io.Discard)
		err := c.play(func() {
			s := c.beginRemoteStep(contested)
			c.RunUntil(patience, func() bool { return len(s.attempts) == 2 })
			zombie, site := c.leader(1).s, c.leader(2).s.id
			zombie.Pause()
			c.Node(site).PowerCut() // so that the step's time at its site runs out
			c.Net.Drop = func(from, to uint32, message any) bool {
				if to == zombie.id && awaitsAtHome(message) {
					woken++
					c.After(0, zombie.Resume)
				}
				return to == zombie.id && from <= maxServers
			}
			c.runWhile(c.unfinished)
			c.Net.Drop = nil
			zombie.Resume()
			c.start(site)
			c.Run(time.Second)
			c.windDown()
			c.audit()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if woken == 0 {
		t.Error("the worker never asked the deposed leader")
	}
}

func awaitsAtHome(message any) bool {
	var q api.Query
	call, ok := message.(request)
	return ok && q.UnmarshalVT(call.Query) == nil && q.GetAwaitStep() != nil && !q.GetAwaitStep().PastSite
}
