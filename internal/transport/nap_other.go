//go:build !linux

package transport

import "time"

type napper struct{}

func (*napper) nap(d time.Duration) { time.Sleep(d) }
func (*napper) close()              {}
