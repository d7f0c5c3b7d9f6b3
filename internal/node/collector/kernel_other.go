//go:build !linux

package collector

import "time"

func preferHugePages(uintptr, int, bool) {}

func populate(uintptr, int) {}

func discard([]byte) {}

func napInKernel(d time.Duration) { time.Sleep(d) }

func heldBytes() int64 { return 0 }
