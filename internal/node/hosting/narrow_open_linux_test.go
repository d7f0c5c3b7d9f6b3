//go:build open

package hosting

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// KK1: each of the two that are left can follow only the other.
func TestALargeEntryOnNarrowLinksCommitsWhileANodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses [3]atomic.Int64
		g := startNarrowGroup(t, &pauses)
		g.put(1, 1, nil)
		time.Sleep(time.Second)
		g.replicas[(slices.Index(g.replicas, g.leader())+1)%3].Close()
		// Each of the two may have to see one slow leader. The third try must then succeed.
		committed := false
		for try := 0; try < 3 && !committed; try++ {
			for i := range pauses {
				pauses[i].Store(int64(60 * time.Millisecond))
			}
			before, began := g.elections(), time.Now()
			g.put(1, 1<<20, nil)
			committed = g.elections() == before && time.Since(began) > 3*time.Second && time.Since(began) < 5*time.Second
			for i := range pauses {
				pauses[i].Store(0)
			}
			time.Sleep(2 * time.Second)
			for len(g.answers) > 0 {
				<-g.answers
			}
		}
		if !committed {
			t.Error("three leaders in a row were deposed")
		}
	})
}
