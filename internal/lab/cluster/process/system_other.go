//go:build !linux

package process

import (
	"syscall"
	"time"
)

// Only Linux ends a child with its parent, and tells what a running child is doing and has used.

func dieWithParent() *syscall.SysProcAttr { return nil }

func awaitFrozen(int) {}

// ReadUsage gives zeros.
func ReadUsage(int) Usage { return Usage{} }

// ProportionalBytes gives zero.
func ProportionalBytes(int) int64 { return 0 }

// Stolen gives zero.
func Stolen() time.Duration { return 0 }
