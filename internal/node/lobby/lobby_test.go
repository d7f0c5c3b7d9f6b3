package lobby_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/node/lobby"
)

func TestTheStuckGoBeforeTheBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mib = 1 << 20
		var evicted []string
		l := lobby.New(100*mib, func(int) {})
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
