package bench

import (
	"errors"
	"fmt"
	"math"

	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

const (
	// The generator keeps time with spareCores, and one more for each requestsPerCore in a second.
	spareCores, requestsPerCore = 0.5, 10_000
	// A stream's reader makes about readsPerS requests, and the leased jobs come back within about leasedSeconds.
	readsPerS, leasedSeconds = 50, 10
	// It gets no cores of its own on a machine with fewer than minCores, or if it would need over maxShare of them.
	minCores, maxShare = 8, 0.25
)

// GeneratorCoresFor is the Options.GeneratorCores that suit a workload on this machine, beside Options.NodeCores.
func GeneratorCoresFor(w *workload.Workload, nodeCores int) int {
	return coresToSpare(w, len(process.OwnCores())-nodeCores)
}

func coresToSpare(w *workload.Workload, have int) int {
	bookings := 0.0
	for _, p := range w.Phases {
		bookings = max(bookings, p.BookingsPerS)
	}
	requests := (bookings*(1+w.SignalShare)+w.Sleeping.WakesPerS)*(1+w.DuplicateShare) +
		w.StaleReadsPerS + float64(w.StreamReaders*readsPerS+w.LeasedJobs.Count/leasedSeconds)
	need := math.Ceil(spareCores + requests/requestsPerCore)
	if have < minCores || need > maxShare*float64(have) {
		return 0
	}
	return int(need)
}

// divideCores takes the nodes' and the generator's cores from this process, and so from all others that it will start.
func (r *run) divideCores() error {
	all := process.OwnCores()
	spare := max(len(all)-1, 0)
	switch {
	case r.GeneratorCores == 0 && r.NodeCores == 0:
		return nil
	case r.GeneratorCores != 0 && r.Listen != "":
		return errors.New("the benchmark can give cores only to a generator that it starts itself")
	case r.NodeCores < 0 || r.NodeCores > spare:
		return fmt.Errorf("the nodes are to have %d cores of their own, and can have from 0 to %d", r.NodeCores, spare)
	case r.GeneratorCores < 0 || r.GeneratorCores > spare-r.NodeCores:
		return fmt.Errorf("the generator is to have %d cores of its own, and can have from 0 to %d", r.GeneratorCores, spare-r.NodeCores)
	}
	rest := all[r.NodeCores : len(all)-r.GeneratorCores]
	r.allCores, r.nodeCores, r.generatorCores = all, all[:r.NodeCores], all[len(all)-r.GeneratorCores:]
	if r.NodeCores > 0 {
		r.say("The nodes have %d of the %d cores to themselves.", r.NodeCores, len(all))
	}
	if r.GeneratorCores > 0 {
		r.say("The generator has %d of the %d cores to itself.", r.GeneratorCores, len(all))
	}
	return process.Confine(rest)
}

func (r *run) reuniteCores() error {
	if len(r.allCores) == 0 {
		return nil
	}
	return process.Confine(r.allCores)
}
