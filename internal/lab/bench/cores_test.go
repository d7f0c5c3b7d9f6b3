package bench

import (
	"fmt"
	"testing"
)

func TestTheGeneratorGetsOnlyCoresThatCanBeSpared(t *testing.T) {
	for _, c := range []struct{ rate, have, want int }{{16_000, 32, 4}, {50_000, 32, 0}, {100, 8, 1}, {100, 4, 0}, {50_000, 8, 0}} {
		file := fmt.Sprintf(`{"stream_readers": 0, "stale_reads_per_s": 0, "phases": [{"seconds": 1, "bookings_per_s": %d}, {"seconds": 1}]}`, c.rate)
		if got := coresToSpare(options(t, file).Workload, c.have); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
