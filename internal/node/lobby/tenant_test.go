package lobby_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

func enterFor(l *lobby.Lobby, tenant string, evict func()) *lobby.Guest {
	g := l.Enter(evict)
	g.WorkFor(tenant)
	return g
}

// crowd fills the pool with light guests that keep their memory and make progress, as a batched connection does which
// trickles in a frame while it takes the answers to other calls. More of them wait.
func crowd(ctx context.Context, l *lobby.Lobby, tenant string) {
	for range 400 {
		g := enterFor(l, tenant, func() {})
		go func() {
			for err := g.Reserve(ctx, 700<<10); err == nil; err = ctx.Err() {
				time.Sleep(time.Second / 2)
				g.Hold(0)
			}
		}()
	}
	synctest.Wait()
}

func TestATenantThatKeepsThePoolFullKeepsNoOtherOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer cancel()
		l := lobby.New(ctx, 384*mib, func(int) {})
		crowd(ctx, l, "crowd")
		if enterFor(l, "crowd", func() {}).TryReserve(mib) {
			t.Fatal("the pool is not full")
		}

		// It holds more than twice what the crowd's waiters want, and makes no progress, as a wide watch does not.
		other := enterFor(l, "other", func() { t.Error("the other tenant's connection was closed") })
		if !other.TryReserve(24 * mib) {
			t.Fatalf("the other tenant was refused: %+v", l.Usage())
		}
		granted := make(chan error, 1)
		go func() { granted <- enterFor(l, "other", func() {}).Reserve(ctx, 24*mib) }()
		if time.Sleep(time.Minute); len(granted) > 0 {
			t.Fatal("the reserve has no bound")
		}
		other.Release(24 * mib)
		if synctest.Wait(); len(granted) == 0 {
			t.Errorf("the other tenant waits behind the crowd: %+v", l.Usage())
		}
	})
}

func TestAConnectionCannotPassItsMemoryOnToAnotherTenant(t *testing.T) {
	l := lobby.New(t.Context(), 384*mib, func(int) {})
	g := enterFor(l, "first", func() {})
	g.Hold(100 * mib)
	if g.WorkFor("second"); g.TryReserve(8 * mib) {
		t.Error("a new name has opened the reserve")
	}
}

func TestACrowdOfIdleConnectionsGoesBeforeAnotherTenantsLargeRequest(t *testing.T) {
	for _, idlers := range []string{"", "crowd"} {
		synctest.Test(t, func(t *testing.T) {
			l := lobby.New(t.Context(), 100*mib, func(int) {})
			enterFor(l, "other", func() { t.Errorf("it was closed for the sake of the tenant %q", idlers) }).Hold(8 * mib)
			for l.Usage().Evicted == 0 {
				enterFor(l, idlers, func() {})
				time.Sleep(time.Microsecond)
			}
		})
	}
}
