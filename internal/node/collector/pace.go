package collector

import (
	"runtime/debug"
	"sync"
)

// tightPercent is the runtime's goal while the node's clients are short of memory. It is about where Run starts its cycles.
const tightPercent = 33

// pace is the runtime's goal, which Run and Tighten both have a say in.
var pace struct {
	sync.Mutex
	// percent is what Run wants, or 0 if it is not running.
	percent int
	// tightened counts the calls of Tighten that are in force.
	tightened int
}

// Tighten brings the runtime's own goal close, until undo is called. It is for a flood of clients. Run then has to wait for
// its turn among thousands of goroutines, and its cycles come too late: garbage would grow to twice the live data. The
// runtime instead makes whoever allocates help with the marking, which slows the flood down.
func Tighten() (undo func()) {
	changePace(func() { pace.tightened++ })
	return func() { changePace(func() { pace.tightened-- }) }
}

func setPercent(percent int) { changePace(func() { pace.percent = percent }) }

func changePace(change func()) {
	pace.Lock()
	defer pace.Unlock()
	switch change(); {
	case pace.percent == 0:
	case pace.tightened > 0:
		debug.SetGCPercent(min(pace.percent, tightPercent))
	default:
		debug.SetGCPercent(pace.percent)
	}
}
