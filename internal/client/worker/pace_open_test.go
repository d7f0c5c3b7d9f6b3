//go:build open

package worker

import "testing"

// Code that computes for less than Go's time slice is never preempted, so on one processor no two pieces overlap.
// The others then wait in Go's own queue, with the renewals.
func TestCodeThatNeverOverlapsIsPaced(t *testing.T) { requireAMeasurement(t, 1) }
