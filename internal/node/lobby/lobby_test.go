package lobby_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

func TestTheStuckGoBeforeTheBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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

// Under a flood, new waiters come all the time, and would all go ahead of one that kept its place by what it once held.
func TestAWaiterMovesUpWhenItsGuestGivesMemoryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		l := lobby.New(ctx, 384*mib, func(int) {})
		busy := l.Enter(func() {})
		busy.Hold(8 * mib)
		for range 100 {
			go func() { _ = l.Enter(func() {}).Reserve(ctx, 4*mib) }()
		}
		synctest.Wait()
		l.Enter(func() {}).Hold(8 * mib) // The pool stays full without the busy guest.
		var granted atomic.Bool
		go func() { granted.Store(busy.Reserve(ctx, 1<<10) == nil) }()
		if synctest.Wait(); granted.Load() {
			t.Fatal("it did not have to wait")
		}
		busy.Release(8 * mib)
		if synctest.Wait(); !granted.Load() {
			t.Errorf("a guest that holds nothing waits for a kibibyte: %+v", l.Usage())
		}
	})
}

// The race detector has its work here too.
func TestNoMemoryIsLostWhateverGuestsDoAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 48 * mib
		l := lobby.New(t.Context(), budget, func(int) {})
		var guests sync.WaitGroup
		for range 200 {
			guests.Go(func() {
				g := l.Enter(func() {})
				defer g.Leave()
				var requests sync.WaitGroup
				defer requests.Wait()
				for range 4 {
					requests.Go(func() {
						for range 20 {
							useMemory(t.Context(), g)
						}
					})
				}
			})
		}
		guests.Wait()
		if usage := l.Usage(); usage.Held != 0 || usage.Waiting != 0 || usage.Guests != 0 || usage.Evicted == 0 {
			t.Errorf("%+v", usage)
		}
		if !l.Enter(func() {}).TryReserve(budget / 2) {
			t.Error("the pool is not empty, since a request that needs all of it was refused")
		}
	})
}

// useMemory takes some in one of the ways that there are, and gives it back after a while.
func useMemory(ctx context.Context, g *lobby.Guest) {
	aWhile := func() time.Duration { return time.Duration(rand.N(40)>>rand.N(6)) * 100 * time.Millisecond }
	ctx, cancel := context.WithTimeout(ctx, aWhile())
	defer cancel()
	bytes := 1 + rand.N(mib)>>rand.N(8)
	switch way := rand.N(4); {
	case way == 0:
		g.Hold(bytes)
	case way == 1 && !g.TryReserve(bytes), way > 1 && g.Reserve(ctx, bytes) != nil:
		return
	}
	time.Sleep(aWhile())
	g.Release(bytes)
}

// A connection leaves when a handler takes it over. It may then be another node's, and is not the lobby's to close.
func TestAGuestThatLeavesWhileRoomIsMadeIsNotClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := lobby.New(t.Context(), 100*mib, func(int) {})
		takenOver := l.Enter(func() { t.Error("it was closed") })
		takenOver.Hold(mib)
		l.Enter(takenOver.Leave).Hold(2 * mib)
		time.Sleep(time.Second)
		l.Enter(func() {}).Hold(100 * mib)
		if synctest.Wait(); l.Usage().Evicted != 2 {
			t.Errorf("%+v", l.Usage())
		}
	})
}

func TestGuestsSettleInAThirdOfTheBudgetAndLeaveThePoolAlone(t *testing.T) {
	l := lobby.New(t.Context(), 90*mib, func(int) {})
	first, second := l.Enter(nil), l.Enter(nil)
	if !first.Settle(20*mib) || second.Settle(20*mib) || l.Usage().Held < 20*mib {
		t.Fatalf("only the first must settle, and be counted: %+v", l.Usage())
	}
	if first.Leave(); !second.Settle(20*mib) || l.Usage().Held > 21*mib {
		t.Errorf("the second must have the first one's room: %+v", l.Usage())
	}
	if !second.TryReserve(mib) || !second.Fits(15*mib) {
		t.Error("its requests have less room")
	}
}
