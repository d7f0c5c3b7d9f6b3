package simulation

import (
	"math/rand/v2"
	"time"

	"keelson.dev/keelson/internal/core/partition"
)

// windowOf gives most seeds a window that a simulated load fills. It has its own source of chance, and is nil for the real one.
func windowOf(seed uint64) *partition.Window {
	random := rand.New(rand.NewPCG(seed, 0))
	of := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	if random.IntN(4) == 0 {
		return nil
	}
	w := &partition.Window{
		Steps: of(1, 1, 2, 8), Delay: time.Duration(of(0, 0, 1, 5)) * time.Millisecond, Patience: time.Duration(of(1, 10, 100)) * time.Millisecond,
		Doubling: time.Duration(of(0, 10, 100)) * time.Millisecond, Memory: time.Duration(of(2, 50, 500)) * time.Millisecond,
	}
	w.BulkPatience = w.Patience
	w.Company, w.NarrowsAfter = of(0, 1), time.Duration(of(1, 5, 50))*time.Millisecond
	return w
}

// checkWindow demands that claims which have work are served in time. Their ends at their own deadlines would hide those that are not.
func (h *hosted) checkWindow() {
	if c, heldFor := h.s.c, h.partition.ClaimsHeldFor(); c.window != nil && heldFor > 0 {
		c.counts["claims held back"]++
		c.require(heldFor < c.window.Patience, progress, "node %d has held back claims in partition %d for %v", h.s.id, h.Group, heldFor)
	}
}
