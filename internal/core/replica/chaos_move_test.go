package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// TestChaosWhileMoving is TestChaos with a placement that keeps changing, and nodes that hear of it late.
func TestChaosWhileMoving(t *testing.T) {
	arrivals := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { arrivals += runMovingChaos(t, seed) })
	}
	t.Logf("%d moves arrived", arrivals)
	if arrivals == 0 {
		t.Error("the group never moved")
	}
}

// movingChaos has all nodes take part. One that its own placement does not name runs no replica.
type movingChaos struct {
	chaos
	sizes    []int
	backups  map[uint32][]backup
	arrivals int
	healed   bool
}

func runMovingChaos(t *testing.T, seed uint64) int {
	sizes := [][]int{{3}, {3}, {3, 5}, {1, 3}, {5}, {3, 1, 5}}[seed%6]
	c := &movingChaos{chaos: chaos{group: newGroup(t, seed, sizes[0], smallLog, repeatable)}, sizes: sizes, backups: map[uint32][]backup{}}
	c.frail = c.someNodes(slices.Min(sizes) / 2)
	c.write(1)
	stop := c.load(20 * time.Millisecond)
	c.control()
	for range 80 {
		c.strike()
		c.runAWhile()
	}
	c.note("heal everything")
	c.healed = true
	c.healNetwork()
	for _, id := range c.someNodes(maxNodes) {
		c.heal(id)
	}
	c.await("the last move", func() bool { return len(c.placement.Leaving) == 0 && c.hasArrived() })
	c.write(20)
	stop()
	c.settle()
	c.kill(c.running()...)
	return c.arrivals
}

func (c *movingChaos) someNodes(n int) (ids []uint32) {
	for _, i := range c.Rand.Perm(maxNodes)[:n] {
		ids = append(ids, uint32(i+1))
	}
	return ids
}

func (c *movingChaos) heal(id uint32) {
	if c.hosts(id) {
		c.healNode(id)
	}
}

func (c *movingChaos) hasArrived() bool {
	return slices.ContainsFunc(c.running(), func(id uint32) bool { return c.status(id).Placed == c.placement.Version })
}

// control ends moves, and has some node hear of the placement.
func (c *movingChaos) control() {
	c.After(c.Draw(virtual.Span{Max: 100 * time.Millisecond}), c.control)
	if len(c.placement.Leaving) > 0 && c.hasArrived() {
		c.arrivals++
		c.placement = &replica.Placement{Version: c.placement.Version, Nodes: c.ids}
	}
	id := c.someNodes(1)[0]
	if p := c.procs[id]; c.told[id] == c.placement || !c.healed && p == nil && c.hosts(id) {
		return
	}
	hosted := c.hosts(id)
	c.tell(id)
	if hosted && !c.hosts(id) {
		c.note("node %d deletes its folder", id)
		c.Node(id).SwapDisk(nil)
	}
	c.start(id)
}

func (c *movingChaos) strike() {
	id := c.pick(slices.Concat(c.ids, c.placement.Leaving))
	if leader := c.leading(c.running()...); leader != 0 && c.Chance(0.4) {
		id = leader
	}
	switch n := c.Rand.IntN(20); {
	case n < 3:
		kept := slices.DeleteFunc(slices.Clone(c.ids), func(uint32) bool { return c.Chance(0.5) })
		others := slices.DeleteFunc(c.someNodes(maxNodes), func(id uint32) bool { return slices.Contains(kept, id) })
		c.plan(append(kept, others...)[:c.sizes[c.Rand.IntN(len(c.sizes))]]...)
	case n < 5:
		c.strikeNetwork(id)
	case n < 9 && c.hosts(id):
		c.strikeProcess(id)
	case n < 13 && len(c.frail) > 0:
		c.rewind(c.pick(c.frail))
	default:
		c.note("heal the network and node %d", id)
		c.healNetwork()
		c.heal(id)
	}
}

// rewind takes a backup, and may put in any of them, with the placement of its day. Or it empties the disk.
func (c *movingChaos) rewind(id uint32) {
	c.backups[id] = append(c.backups[id], c.backUp(id))
	if c.Chance(0.5) {
		return
	}
	n := c.Rand.IntN(len(c.backups[id]))
	old := c.backups[id][n]
	c.note("give %d its backup %d", id, n+1)
	if c.Chance(0.2) {
		old.disk = nil
	}
	c.Node(id).SwapDisk(old.disk)
	if c.Chance(0.5) {
		c.powerCut(id)
	}
	c.told[id] = old.told
	c.restartSoon(id)
}
