package simulation

import (
	"io"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
)

// A parent is canceled while nobody waits for its child in another partition, and that has a child in the first one.
// Each has a compensation, so the parent's would come first if it did not wait. A leader dies at every fifth stage in turn.
func TestNoCompensationOvertakesAChildThoughALeaderDies(t *testing.T) {
	for victim := range uint32(2) {
		stage := 0
		for cancelFamilyAt(t, victim+1, stage) {
			stage += 5
		}
		if t.Logf("%d stages", stage); stage < 10 {
			t.Error("the cancel has hardly begun")
		}
	}
}

// cancelFamilyAt reports whether the cancel had that many stages.
func cancelFamilyAt(t *testing.T, victim uint32, stage int) (struck bool) {
	const seed = 1
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(newWorld(seed), shape{nodes: 6, partitions: 2, replicas: 3}, io.Discard)
	err := c.play(func() {
		var family []*run // the youngest first
		var sleeps []*step
		for i, route := range []string{c.routes[0], c.routes[2], c.routes[0]} {
			r := c.newRun(route)
			if i > 0 {
				r.steps = []*step{{kind: startChild, child: family[i-1]}}
			}
			sleeps = append(sleeps, &step{kind: sleep, delay: 1000 * time.Hour})
			r.steps, r.canceled, family = append(r.steps, sleeps[i]), true, append(family, r)
		}
		root := family[len(family)-1]
		c.runWhile(c.unwell)
		c.startWorker(firstWorkerID)
		c.asAuditor(func(t *task) {
			t.do(command(root.start()))
			for root.started = true; sleeps[0].began == 0; {
				t.sleep(time.Second)
			}
		})
		c.startClient(auditorID).work(func(t *task) {
			t.control(root, api.Control_ACTION_CANCEL)
			t.awaitRuns()
		})
		leader := c.leader(victim).s
		struck = c.runToStage(leader, stage)
		c.Node(leader.id).PowerCut()
		c.runWhile(c.unfinished)
		c.start(leader.id)
		c.windDown()
		c.audit()
		waited := c.counts["children that a compensation has waited for"]
		c.require(waited == len(family)-1, protocol, "%d compensations were judged", waited)
	})
	if err != nil {
		t.Fatalf("partition %d, stage %d: %v", victim, stage, err)
	}
	return struck
}
