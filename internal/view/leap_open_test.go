//go:build open

package view_test

import "testing"

// ZZ1: the recovery leaps eleven days beyond the time, and a disk from before it cannot know that.
func TestADiskFromBeforeTwoRecoveriesInOneGivesOutNoNumberAgain(t *testing.T) {
	losses(t, "2bv", 0)
}
