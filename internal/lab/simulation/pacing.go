package simulation

import (
	"math/rand/v2"
	"time"

	"keelson.dev/keelson/internal/core/partition"
)

// pacingOf gives half of the seeds an intake that a simulated load reaches. It has its own source of chance, and is nil for the real one.
func pacingOf(seed uint64) *partition.Pacing {
	random := rand.New(rand.NewPCG(seed, 1))
	of := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	if random.IntN(2) == 0 {
		return nil
	}
	delay, backlog := time.Duration(of(0, 0, 1))*time.Millisecond, of(0, 1, 1, 2)
	return &partition.Pacing{Delay: delay, Backlog: backlog, Woken: backlog, Least: 1}
}

func (h *hosted) countPaced() {
	if work, signals := h.partition.Paced(); work+signals > 0 {
		h.s.c.counts["waits of paced work"] += work
		h.s.c.counts["waits of paced signals"] += signals
	}
}
