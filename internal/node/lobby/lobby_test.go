package lobby_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

func TestTheStuckGoBeforeTheBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mib = 1 << 20
		var evicted []string
		l := lobby.New(t.Context(), 100*mib, func(int) {})
		enter := func(name string, bytes int) *lobby.Guest {
			g := l.Enter(func() { evicted = append(evicted, name) })
			g.Hold(bytes)
			return g
		}
		busy, trickling := enter("busy", 50*mib), enter("trickling", 20*mib)
		enter("idle", 0)
		enter("gone", 25*mib).Leave()

		time.Sleep(time.Second)
		busy.Hold(0)
		trickling.Hold(1)
		time.Sleep(time.Millisecond)
		enter("new", 10*mib)
		if synctest.Wait(); len(evicted) > 0 {
			t.Fatalf("%v had to go, within the budget", evicted)
		}
		enter("newer", 22*mib)
		synctest.Wait()
		trickling.Hold(100 * mib) // what a guest does once it is out counts for nothing
		if synctest.Wait(); !slices.Equal(evicted, []string{"trickling"}) {
			t.Fatalf("%v had to go", evicted)
		}
	})
}

func TestTheHeaviestWaitWhileLighterOnesAreServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mib = 1 << 20
		l := lobby.New(t.Context(), 400*mib, func(int) {})
		ctx, cancel := context.WithCancel(t.Context())
		for range 200 {
			go func() { _ = l.Enter(func() {}).Reserve(ctx, 4*mib) }()
		}
		synctest.Wait()
		if usage := l.Usage(); usage.Waiting < 100 || usage.Held > usage.Budget || usage.Evicted > 0 {
			t.Errorf("%+v", usage)
		}
		if !l.Enter(func() {}).TryReserve(mib) {
			t.Error("a lighter guest was refused")
		}
		// Those that have their memory do nothing with it, and so must make way for the rest.
		if time.Sleep(time.Minute); l.Usage().Waiting > 0 {
			t.Errorf("%+v", l.Usage())
		}
		cancel()
	})
}

func TestAGuestCannotKeepThePoolByMakingALittleProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mib = 1 << 20
		var closed atomic.Bool
		l := lobby.New(t.Context(), 100*mib, func(int) {})
		hoarder := l.Enter(func() { closed.Store(true) })
		hoarder.Hold(50 * mib)
		granted := make(chan error)
		go func() { granted <- l.Enter(func() {}).Reserve(t.Context(), 4*mib) }()
		for range 100 {
			time.Sleep(time.Second / 10)
			hoarder.Hold(0)
		}
		if err := <-granted; err != nil || !closed.Load() {
			t.Errorf("%v, and the hoarder was closed: %v", err, closed.Load())
		}
	})
}
