//go:build open

package workflow_test

import "testing"

// K16: the split was logged before the heir's term, and a later leader has committed it. So its term does not overtake the heir.
func TestAStepThatAHalfFromAnEarlierTermHasRefusedIsNotAppliedTwice(t *testing.T) {
	refuseInALostHalf(t, -1)
}
