package record

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A record is written with the machine's monotonic clock, which puts the events of all its processes in
// one order. But that clock stands still while a virtual machine is suspended, and nodes rightly count such
// time toward their leases and timers. So each process also notes when it finds the wall clock to have
// jumped ahead, and Load puts the missing time back in. A wall clock that is set back changes nothing.

// leastJump is well above the error of tieClocks, and well below the slack that any check allows.
const leastJump = 100 * time.Microsecond

// Go's monotonic readings count from the start of a process, so each one is tied to the machine's.
var origin, originSinceBoot = tieClocks()

func tieClocks() (time.Time, time.Duration) {
	for {
		var sinceBoot unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &sinceBoot); err != nil {
			panic(err)
		}
		if time.Since(before) < 20*time.Microsecond {
			return before, time.Duration(sinceBoot.Nano())
		}
	}
}

// At converts to the record's clock, which all processes of a machine share.
func At(t time.Time) time.Duration {
	at := originSinceBoot + t.Sub(origin)
	wallClock.see(at, t.UnixNano())
	return at
}

// Now reads the record's clock.
func Now() time.Duration { return At(time.Now()) }

var wallClock clockNotes

// clockNotes has a process's first reading of the two clocks, and its first after each jump.
type clockNotes struct {
	mu    sync.Mutex
	notes []Op
}

// lead is how far the wall clock was ahead of the monotonic one.
func lead(note *Op) time.Duration { return time.Duration(note.Number) - note.Start }

// see notes a reading, unless an earlier one shows as great a lead. Readings may come out of order.
func (c *clockNotes) see(at time.Duration, unixNano int64) {
	reading := Op{Kind: clock, Start: at, End: at, Number: unixNano}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range slices.Backward(c.notes) {
		if known := &c.notes[i]; known.Start <= at && lead(&reading) <= lead(known)+leastJump {
			return
		}
	}
	c.notes = append(c.notes, reading)
}

// takeFrom writes the notes from the index at next on, and moves that past them.
func (c *clockNotes) takeFrom(next *int, write func(Op)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; *next < len(c.notes); *next++ {
		write(c.notes[*next])
	}
}

// countSuspensions takes operations in the order of their starts. It replaces the notes of the clocks with
// one Suspended for each jump, and moves every time by the jumps before it. The order of times is kept.
func countSuspensions(ops []*Op) []*Op {
	var highest *Op
	var jumps []*Op
	for _, op := range ops {
		if op.Kind == clock && (highest == nil || lead(op) > lead(highest)+leastJump) {
			if highest != nil {
				jumps = append(jumps, &Op{Kind: Suspended, Start: op.Start, Span: lead(op) - lead(highest)})
			}
			highest = op
		}
	}
	moved := func(t time.Duration) time.Duration {
		missing := time.Duration(0)
		for _, jump := range jumps {
			if jump.Start <= t {
				missing += jump.Span
			}
		}
		return t + missing
	}
	ops = slices.DeleteFunc(ops, func(op *Op) bool { return op.Kind == clock })
	for _, op := range ops {
		op.Start, op.End = moved(op.Start), moved(op.End)
	}
	for _, jump := range jumps {
		end := moved(jump.Start)
		ops = append(ops, &Op{Kind: Suspended, Start: end - jump.Span, End: end, Span: jump.Span})
	}
	return ops
}
