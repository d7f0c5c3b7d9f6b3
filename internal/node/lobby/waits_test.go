package lobby_test

import (
	"math/rand/v2"
	"testing"

	"keelson.dev/keelson/internal/node/lobby"
)

// Some connections of some tenants replace each wait that ends, and ask for more.
func TestWaitsLeaveEachClientRoomToWrite(t *testing.T) {
	t.Parallel()
	const wait, write = 4 << 10, 256 << 10
	for seed := range uint64(20) {
		dice, l := rand.New(rand.NewPCG(seed, 0)), lobby.New(t.Context(), 48*mib, func(int) { t.Error("a connection was closed") })
		guests, tenants := make([]*lobby.Guest, 1+dice.IntN(6)), 1+dice.IntN(3)
		counted := make([][]bool, len(guests))
		for i := range guests {
			guests[i] = l.Enter(func() {})
			guests[i].WorkFor(string(rune('a' + i%tenants)))
			defer guests[i].Leave()
		}
		for range 40_000 {
			i := dice.IntN(len(guests))
			if g := guests[i]; dice.IntN(3) == 0 && len(counted[i]) > 0 {
				if counted[i][0] {
					g.EndWait(wait)
				}
				g.Release(wait)
				counted[i] = counted[i][1:]
			} else if counts := g.CountsWaits(); !counts || g.BeginWait(wait) {
				g.Hold(wait)
				counted[i] = append(counted[i], counts)
			}
		}
		for i, g := range guests {
			if !g.Fits(write) || len(counted[i]) == 0 {
				t.Errorf("seed %d: connection %d has %d waits, and room for a write: %t", seed, i, len(counted[i]), g.Fits(write))
			}
		}
	}
}
