//go:build open

package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// Such a link loses or delays some stretches, and delays the log too. Each one that does come ends the count of vain waits.
func TestRowsLeaveALinkThatBringsOnlyHalfOfThem(t *testing.T) {
	g, _, followers, stop := rowsGroup(t)
	defer stop()
	sent := 0
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if m.Stretch == nil || to != followers[0] {
			return false
		}
		sent++
		return sent/8%2 == 1
	})
	if g.Run(20 * time.Second); sent > 100 {
		t.Errorf("%d of 200 stretches were sent", sent)
	}
}
