//go:build !linux

package process

import (
	"errors"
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

// OwnCores gives none.
func OwnCores() []int { return nil }

// Confine fails.
func Confine([]int) error { return errors.ErrUnsupported }

func confineThread(int, []int) error { return nil }
