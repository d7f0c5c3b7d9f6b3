package lobby_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

// fullOfWaits has a pool of 16 MiB, which thirty guests have filled bit by bit. They go on making progress.
func fullOfWaits(t *testing.T) *lobby.Lobby {
	l := lobby.New(t.Context(), 48*mib, func(int) { t.Error("a guest was closed") })
	for range 30 {
		g := l.Enter(func() {})
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				g.TryReserve(16 << 10)
				g.Hold(0)
			}
		}()
	}
	time.Sleep(time.Second)
	t.Cleanup(func() { time.Sleep(time.Second) })
	return l
}

func TestOneLargeRequestAtATimePassesAPoolFullOfWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := fullOfWaits(t)
		within := func(reserve func(context.Context, int) error) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return reserve(ctx, 7*mib) == nil
		}
		first, second := l.Enter(func() {}), l.Enter(func() {})
		if within(first.ReserveForMany) {
			t.Fatal("more waits got a loan")
		}
		if !within(first.Reserve) || within(second.Reserve) {
			t.Fatalf("just the first must have room: %+v", l.Usage())
		}
		if first.Hold(-7 * mib); !within(second.Reserve) {
			t.Fatal("the second did not follow the first")
		}
	})
}

func TestOneLargeAnswerAtATimePassesAPoolFullOfWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := fullOfWaits(t)
		g := l.Enter(func() {})
		if g.Fits(7*mib) || !g.FitsAnswer(7*mib) {
			t.Fatal("the answer must fit, and only by a loan")
		}
		g.Hold(7 * mib)
		if time.Sleep(time.Second); g.FitsAnswer(7 * mib) {
			t.Fatal("another fits before the first has been read")
		}
		if g.Hold(-7 * mib); !g.FitsAnswer(7 * mib) {
			t.Fatal("the next does not fit")
		}
	})
}
