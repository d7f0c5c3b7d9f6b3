package collector

import (
	"runtime/debug"
	"sync"
	"time"
)

const (
	// tightPercent is the runtime's goal during a flood of clients. It is about where Run starts its cycles.
	tightPercent = 33
	// tightTime is how long that lasts after the last sign of one, at least.
	tightTime = time.Second
)

// pace is the runtime's goal, which Run and Tighten both have a say in.
var pace struct {
	sync.Mutex
	// percent is what Run wants, or 0 if it is not running.
	percent int
	// tight is set while the goal is close, and renewed if Tighten was called again in this tightTime.
	tight, renewed bool
}

// Tighten brings the runtime's own goal close for a while. It is for a flood of clients, or of large commands. Run then has to wait for its
// turn among thousands of goroutines, and its cycles come too late: garbage would grow to twice the live data. The
// runtime instead makes whoever allocates help with the marking, which also slows the flood down.
func Tighten() {
	pace.Lock()
	defer pace.Unlock()
	if pace.renewed = pace.tight; !pace.tight && pace.percent != 0 {
		pace.tight = true
		applyPace()
		time.AfterFunc(tightTime, loosen)
	}
}

func loosen() {
	pace.Lock()
	defer pace.Unlock()
	if pace.renewed {
		pace.renewed = false
		time.AfterFunc(tightTime, loosen)
		return
	}
	pace.tight = false
	applyPace()
}

func setPercent(percent int) {
	pace.Lock()
	defer pace.Unlock()
	pace.percent = percent
	applyPace()
}

// applyPace is for a caller who holds the lock.
func applyPace() {
	switch {
	case pace.percent == 0:
	case pace.tight:
		debug.SetGCPercent(min(pace.percent, tightPercent))
	default:
		debug.SetGCPercent(pace.percent)
	}
}
