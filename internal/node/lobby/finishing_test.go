package lobby_test

import (
	"testing"
	"testing/synctest"

	"keelson.dev/keelson/internal/node/lobby"
)

func TestAGuestThatLeavesWhileItOverdrawsLetsTheNextDoSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := lobby.New(t.Context(), 90*mib, func(int) {})
		for i := range 2 {
			guest := l.Enter(func() {})
			ctx, _, err := guest.Begin(t.Context(), 0)
			for replies := 0; err == nil && replies < 32; replies++ { // Together they pass the pool.
				request := lobby.RequestOf(ctx)
				if err = request.Await(ctx, mib); err == nil && !request.Admit(mib) {
					t.Fatalf("guest %d is refused the reply that it has awaited", i)
				}
			}
			if err != nil {
				t.Fatalf("guest %d gets %v", i, err)
			}
			guest.Leave()
		}
	})
}
