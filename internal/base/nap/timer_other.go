//go:build !linux

package nap

import "time"

// Sleep is time.Sleep on systems other than Linux.
func Sleep(d time.Duration) { time.Sleep(d) }
