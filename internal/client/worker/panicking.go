package worker

import (
	"math"
	"runtime"
)

// searchedFrames bounds how far up the stack a panic is looked for.
const searchedFrames = 64

// panicFrame is where the runtime calls deferred functions during a panic.
var panicFrame = func() (frame [1]uintptr) {
	defer func() {
		runtime.Callers(2, frame[:])
		_ = recover()
	}()
	panic("probe")
}()[0]

// panicking tells, without recovering, whether a panic is among the nearest callers.
func panicking() bool { return returnsTo(panicFrame, searchedFrames) }

// OnStack tells whether any frame of the calling goroutine returns to pc.
func OnStack(pc uintptr) bool { return returnsTo(pc, math.MaxInt) }
