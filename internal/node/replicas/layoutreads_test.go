package replicas

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

func TestLeadersShareOnlyAReadThatBeginsAfterTheyAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delays, leadersPerDelay = 4, 25
		var reads layoutReads
		var begun atomic.Uint64
		fetch := func(context.Context) (*api.Layout, error) {
			defer time.Sleep(2 * layoutReadDelay)
			return &api.Layout{Version: begun.Add(1)}, nil
		}
		var leaders sync.WaitGroup
		for range delays * leadersPerDelay {
			leaders.Go(func() {
				before := begun.Load()
				if layout, err := reads.share(t.Context(), fetch); err != nil || layout.Version <= before {
					t.Errorf("after read %d had begun, a leader got %v and %v", before, layout, err)
				}
			})
			time.Sleep(layoutReadDelay / leadersPerDelay)
		}
		if leaders.Wait(); begun.Load() > delays {
			t.Errorf("there were %d reads", begun.Load())
		}
	})
}
