//go:build !linux

package nap

import "time"

// Timer is no better than time.Sleep on this system.
type Timer struct{}

// Sleep may take a millisecond too long.
func (*Timer) Sleep(d time.Duration) { time.Sleep(d) }

// Close has nothing to free.
func (*Timer) Close() {}
