//go:build open

package partition_test

import (
	"testing"
	"time"
)

// The partition goes on serving, but reaches no node that knows of the change, which was made in the directory at the start.
func TestAPartitionThatIsCutOffKeepsWhatARaisedRetentionIsMeantToKeep(t *testing.T) {
	d := newRetainingDesk(t)
	d.pass(2 * time.Minute)
	d.retain(0)
	d.pass(time.Second)
	want(t, "the record is kept", d.hasRecord(), true)
}
