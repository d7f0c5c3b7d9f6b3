package simulation

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/cryptotest"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

func TestTheFormatIsRaisedAmidLoadAndFaults(t *testing.T) {
	t.Parallel()
	t.Run("from format 5", func(t *testing.T) { raiseAmidFaults(t, firstRaisingSeed) })
	t.Run("from format 12", func(t *testing.T) { raiseAmidFaults(t, firstSeedOfFormat12) })
	t.Run("from format 13", func(t *testing.T) { raiseAmidFaults(t, firstSeedOfFormat13) })
}

func raiseAmidFaults(t *testing.T, firstSeed int) {
	t.Parallel()
	const seeds = 6
	var mu sync.Mutex
	var splits, messages int
	err := parallel.Count(seeds, seeds, func(i int) error {
		result, err := playApart(t, uint64(firstSeed+i))
		if err != nil {
			return fmt.Errorf("seed %d broke %w\nreplay it with: make sim-replay SIM_SEED=%[1]d", firstSeed+i, err)
		}
		mu.Lock()
		defer mu.Unlock()
		splits += result.Counts["splits under way at a raise"]
		messages += result.Counts["messages under way at a raise"]
		return nil
	})
	if err == nil && min(splits, messages) == 0 {
		err = errors.New("no raise has met a split, or none a message")
	}
	if err != nil {
		t.Error(err)
	}
}

// At each stage of a step between partitions, one of the two loses its power, and comes back once the other has been raised.
func TestTheFormatIsRaisedAtEveryStageOfAStepBetweenPartitions(t *testing.T) {
	for late := range uint32(2) {
		for _, way := range []way{relayed, visiting} {
			t.Run(fmt.Sprintf("partition %d is late, %s", late+1, way), func(t *testing.T) {
				stage := 0
				for raiseAt(t, late+1, way, stage) {
					stage++
				}
				if t.Logf("%d stages", stage); stage < 10 {
					t.Error("the step has hardly begun")
				}
			})
		}
	}
}

// raiseAt reports whether the step had that many stages.
func raiseAt(t *testing.T, late uint32, way way, stage int) (struck bool) {
	const seed = 1
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(newWorld(seed), shape{nodes: 6, partitions: 2, replicas: 3, olderFormat: format.Oldest}, io.Discard)
	err := c.play(func() {
		s, nodes := c.beginRemoteStep(way), c.layout.Partition(late).Nodes
		struck = c.runToStage(c.leader(late).s, stage)
		for _, id := range nodes {
			c.Node(id).PowerCut()
		}
		c.raise()
		c.runWhile(func() string { return c.unraisedIn(c.layout.Partition(3 - late)) })
		c.start(nodes...)
		c.runWhile(c.unfinished)
		c.require(s.event.Failure == nil, stepsOnce, "the step failed: %v", s.event.Failure)
		c.runWhile(c.unraised)
		c.windDown()
		c.audit()
	})
	if err != nil {
		t.Fatalf("stage %d: %v", stage, err)
	}
	return struck
}
