package simulation

import (
	"fmt"
	"io"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
)

// way is how a step comes to apply at its site.
type way string

const (
	relayed   way = "through the relay"
	contested way = "after losing its first attempt"
	visiting  way = "in a visit that it asked for"
)

// attemptsOf says how many attempts each way takes, and how many of them go straight to the site.
var attemptsOf = map[way][2]int{relayed: {1, 0}, contested: {2, 1}, visiting: {1, 1}}

// A step between partitions is struck once at each of its stages. A stage is a message that the
// victim receives, or a log write that it finishes, between the run's start and its end.
func TestALeaderDiesAtEveryStageOfAStepBetweenPartitions(t *testing.T) {
	for _, victim := range []string{"home", "site"} {
		for _, way := range []way{relayed, contested, visiting} {
			t.Run(fmt.Sprintf("%s, %s", victim, way), func(t *testing.T) {
				stage := 0
				for strikeAt(t, victim, way, stage) {
					stage++
				}
				t.Logf("%d stages", stage)
				if stage < 10 {
					t.Error("the step has hardly begun")
				}
			})
		}
	}
}

// strikeAt reports whether the step had that many stages.
func strikeAt(t *testing.T, victim string, way way, stage int) (struck bool) {
	const seed = 1
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(newWorld(seed), shape{nodes: 6, partitions: 2, replicas: 3}, io.Discard)
	err := c.play(func() {
		s := c.beginRemoteStep(way)
		leader := c.leader(map[string]uint32{"home": 1, "site": 2}[victim]).s
		struck = c.runToStage(leader, stage)
		if struck {
			c.Node(leader.id).PowerCut()
		} else {
			took := [2]int{len(s.attempts), c.counts["attempts at the site"]}
			c.require(took == attemptsOf[way], protocol, "undisturbed, the step took %d attempts, %d of them at its site", took[0], took[1])
		}
		c.runWhile(c.unfinished)
		c.require(s.event.Failure == nil, stepsOnce, "the step failed: %v", s.event.Failure)
		c.start(leader.id)
		c.windDown()
		c.audit()
	})
	if err != nil {
		t.Fatalf("stage %d: %v", stage, err)
	}
	return struck
}

// beginRemoteStep has the auditor start a run of one step, whose home is partition 1 and whose site
// is partition 2.
func (c *cluster) beginRemoteStep(way way) *step {
	home, site := c.routes[0], c.routes[2]
	s := &step{kind: reserve, site: site, sendTo: site, bulky: way == visiting}
	if way == contested {
		s.meanwhile = func(t *task) { // the same number, with a new version
			t.do(command(&api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: counterOf(site)}}}))
		}
	}
	r := c.newRun(home, s)
	c.runWhile(c.unwell)
	c.startWorker(firstWorkerID)
	c.Run(time.Second)
	c.startClient(auditorID).work(func(t *task) {
		t.do(command(r.start()))
		r.started = true
		t.awaitRuns()
	})
	return s
}

// runToStage lets the server's loop do that many things other than tick, unless the work ends first.
func (c *cluster) runToStage(s *server, stage int) bool {
	until := s.events + stage
	c.RunUntil(patience, func() bool { return c.busy == 0 || s.events >= until })
	c.Run(0) // It sends what follows from the last.
	return c.busy > 0
}
