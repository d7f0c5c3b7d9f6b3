// Package stack spares new goroutines the cost of growing their stacks by steps.
package stack

import "runtime"

// Grow gives a new goroutine 16 KiB of stack while there are few frames to copy.
func Grow() { grow(false) }

// grow is always passed false, which the compiler cannot see.
//
//go:noinline
func grow(use bool) {
	if use { // The frame counts even if it is never touched, and clearing it would cost more than the growth.
		var frame [8 << 10]byte
		runtime.KeepAlive(&frame)
	}
}
