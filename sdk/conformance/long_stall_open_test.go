//go:build open

package conformance

import (
	"testing"
	"time"
)

// I4: each new link begins the answer anew, and is left after the same 3 s.
func TestALargeAnswerArrivesOverALinkThatStallsForSeconds(t *testing.T) {
	readOverALinkThatStalls(t, 5*time.Second, 20*time.Second)
}
