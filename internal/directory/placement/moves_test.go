package placement_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

func TestANodeTakesMoreMovesAtOnceIfTheyAreSmallAndQuiet(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		bytes, rate uint64
		want        int
	}{{2 << 20, 50, 8}, {32 << 20, 50, 2}, {2 << 20, 500, 2}} {
		w := newWorld(t, 60, 3, "a", "b", "c")
		w.size = func(_, _ uint32) uint64 { return c.bytes }
		w.rate = func(_, _ uint32) uint64 { return c.rate }
		w.join("a")
		w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
		most := 0
		for range 300 {
			w.round()
			arriving := 0
			for _, p := range w.layout.DataPartitions() {
				if slices.Contains(p.Arriving, 4) {
					arriving++
				}
			}
			most = max(most, arriving)
		}
		if w.requireDone(); most != c.want {
			t.Errorf("%+v: %d arrived at once", c, most)
		}
	}
}
