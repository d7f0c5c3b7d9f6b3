package replica_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestChaos")
	seeds     = flag.Uint64("seeds", 40, "how many seeds TestChaos runs")
)

// TestChaos runs random faults under load, then heals everything and demands a whole group.
func TestChaos(t *testing.T) {
	writes, reads := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := runChaos(t, seed)
			writes, reads = writes+g.acked, reads+g.barriers
		})
	}
	t.Logf("checked %d writes and %d reads", writes, reads)
}

// With disks that keep what they have synced, a vouch loses nothing, however rash it is.
func TestChaosWithVouches(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newChaos(t, seed)
			c.frail = nil
			stop := c.load(20 * time.Millisecond)
			for range 60 {
				c.strike()
				c.runAWhile()
				if p := c.procs[c.pick(c.ids)]; p != nil && p.r != nil {
					p.Do(p.r.Vouch)
				}
			}
			c.healAll()
			c.write(20)
			stop()
			c.settle()
		})
	}
}

func TestOneSeedReplaysARun(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+3; seed++ {
		first, second := runChaos(t, seed), runChaos(t, seed)
		a, b := strings.Split(first.trace.String(), "\n"), strings.Split(second.trace.String(), "\n")
		for i := range min(len(a), len(b)) {
			if a[i] != b[i] {
				t.Fatalf("two runs of seed %d part ways:\n%s\n%s", seed, a[i], b[i])
			}
		}
		if !slices.Equal(first.history, second.history) {
			t.Fatalf("two runs of seed %d applied different writes", seed)
		}
	}
}

// chaos can kill, pause, cut off and stall any node. Only the frail ones, a minority, lose data or have wrong clocks.
type chaos struct {
	*group
	frail   []uint32
	backups map[uint32][]*virtual.Disk
}

func newChaos(t *testing.T, seed uint64) *chaos {
	size := []int{3, 5, 3, 3, 1, 3, 5, 3}[seed%8]
	c := &chaos{group: newGroup(t, seed, size, smallLog, repeatable), backups: map[uint32][]*virtual.Disk{}}
	for _, i := range c.Rand.Perm(size)[:size/2] {
		c.frail = append(c.frail, c.ids[i])
	}
	c.write(1)
	return c
}

func runChaos(t *testing.T, seed uint64) *group {
	c := newChaos(t, seed)
	stop := c.load(20 * time.Millisecond)
	for range 60 {
		c.strike()
		c.runAWhile()
	}
	c.healAll()
	c.write(20)
	stop()
	c.settle()
	c.write(1)
	c.settle()
	c.kill(c.ids...)
	return c.group
}

// runAWhile lets some faults follow each other closely, and leaves others time to be repaired.
func (c *chaos) runAWhile() {
	longest := []time.Duration{5 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second}[c.Rand.IntN(3)]
	c.Run(c.Draw(virtual.Span{Max: longest}))
}

func (c *chaos) healAll() {
	c.note("heal everything")
	c.healNetwork()
	for _, id := range c.ids {
		c.healNode(id)
	}
}

func (c *chaos) healNetwork() {
	c.Net.Heal()
	c.Net.Loss, c.Net.Duplicate, c.Net.Straggle = 0, 0, 0
}

func (c *chaos) healNode(id uint32) {
	c.start(id)
	node := c.Node(id)
	node.WorkTime = virtual.Span{Min: 100 * time.Microsecond, Max: time.Millisecond}
	node.StallDisk(0)
	node.Process().OnDisk(nil)
	node.Process().Resume()
}

func (c *chaos) pick(ids []uint32) uint32 { return ids[c.Rand.IntN(len(ids))] }

func (c *chaos) strike() {
	id := c.pick(c.ids)
	if leader := c.leading(c.ids...); leader != 0 && c.Chance(0.4) {
		id = leader
	}
	switch n := c.Rand.IntN(10); {
	case n < 2:
		c.strikeNetwork(id)
	case n < 5:
		c.strikeProcess(id)
	case n < 8 && len(c.frail) > 0:
		c.strikeFrail(c.pick(c.frail))
	default:
		c.note("heal the network and node %d", id)
		c.healNetwork()
		c.healNode(id)
	}
}

func (c *chaos) strikeNetwork(id uint32) {
	switch other := c.pick(c.ids); c.Rand.IntN(4) {
	case 0:
		c.note("isolate %d", id)
		c.Net.Isolate(id)
	case 1:
		c.note("cut %d to %d", id, other)
		c.Net.Cut(id, other)
	case 2:
		c.note("isolate %d and %d", id, other)
		c.Net.Isolate(id, other)
	case 3:
		c.note("lose, repeat and delay messages")
		c.Net.Loss, c.Net.Duplicate, c.Net.Straggle = c.Rand.Float64()/5, c.Rand.Float64()/5, c.Rand.Float64()/3
	}
}

// restartSoon brings nodes back, unless something else has by then.
func (c *chaos) restartSoon(ids ...uint32) {
	for _, id := range ids {
		c.After(c.Draw(virtual.Span{Max: []time.Duration{time.Millisecond, 3 * time.Second}[c.Rand.IntN(2)]}), func() { c.start(id) })
	}
}

func (c *chaos) strikeProcess(id uint32) {
	c.start(id)
	node, p := c.Node(id), c.procs[id]
	logSync := func(op errorfs.Op) bool {
		return strings.Contains(op.Path, "/log/") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData)
	}
	switch c.Rand.IntN(9) {
	case 0:
		c.kill(id)
	case 1:
		c.powerCut(id)
	case 2:
		all := slices.Concat(c.ids, c.placement.Leaving)
		c.powerCut(all...)
		c.restartSoon(all...)
	case 3:
		c.note("pause %d", id)
		p.Pause()
		c.After(c.Draw(virtual.Span{Max: 3 * time.Second}), p.Resume)
	case 4:
		c.note("stall the disk of %d", id)
		node.StallDisk(c.Draw(virtual.Span{Max: 6 * time.Second}))
	case 5:
		c.note("slow the disk of %d", id)
		node.WorkTime.Max = 100 * time.Millisecond
	case 6:
		c.note("fail the log syncs of %d", id)
		p.OnDisk(func(op errorfs.Op) error {
			if logSync(op) {
				return syscall.EIO
			}
			return nil
		})
		c.After(time.Second, func() { p.OnDisk(nil) })
	case 7:
		c.note("crash %d at its next log sync", id)
		p.CrashAt(c.Chance(0.5), logSync)
	case 8:
		c.note("%d hands over", id)
		p.Do(func() {
			if p.r != nil {
				p.r.HandOver()
			}
		})
	}
	c.restartSoon(id)
}

func (c *chaos) strikeFrail(id uint32) {
	node := c.Node(id)
	backups := append(c.backups[id], node.CopyDisk())
	c.backups[id] = backups
	switch c.Rand.IntN(7) {
	case 0:
		c.note("wipe %d", id)
		node.SwapDisk(nil)
	case 1, 2, 3:
		n := len(backups) - 1 - c.Rand.IntN(min(len(backups), 4))
		c.note("give %d its backup %d of %d", id, n+1, len(backups))
		node.SwapDisk(backups[n])
		if c.Chance(0.5) {
			c.powerCut(id)
		}
	case 4:
		c.kill(id)
		c.damage(node)
	case 5:
		node.Skew = []time.Duration{-time.Hour, 0, time.Hour}[c.Rand.IntN(3)]
		c.note("the clock of %d is off by %v", id, node.Skew)
	}
	c.restartSoon(id)
}

func (c *chaos) damage(node *virtual.Node) {
	// Pebble's write-ahead logs are empty and unused, and it deletes them at no fixed point.
	files := slices.DeleteFunc(node.Files(dataDir), func(path string) bool { return strings.HasSuffix(path, ".log") })
	which, where, remove := c.Rand.Float64(), c.Rand.Float64(), c.Chance(0.3)
	if len(files) == 0 {
		return
	}
	file := files[int(which*float64(len(files)))]
	c.note("damage %s on %d (remove: %v)", file, node.ID, remove)
	damage := func() error { return node.FlipBit(file, where) }
	if remove {
		damage = func() error { return node.Disk().Remove(file) }
	}
	if err := damage(); err != nil {
		c.t.Fatal(err)
	}
}
