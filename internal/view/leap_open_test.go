//go:build open

package view_test

import "testing"

// ZZ1: neither the disk nor the layout knows of the leap by the fast clock. The journal shows that no rule passes this.
func TestADiskFromBeforeALeapByAFastClockGivesOutNoNumberAgain(t *testing.T) {
	losses(t, "+rbv", 0)
}
