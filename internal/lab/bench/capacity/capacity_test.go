package capacity

import (
	"testing"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

func TestTheSearchEndsJustBelowWhereTheClusterCollapses(t *testing.T) {
	for _, limit := range []float64{3000, 11000, 12000, 40000, 1e9} {
		found, err := Search(12000, func(rate float64) (*figures.Figures, error) {
			f := &figures.Figures{OfferedStepsPerS: 5 * rate}
			if f.StepsPerS = 5 * rate; rate > limit {
				f.StepsPerS = 4 * limit
			}
			return f, nil
		})
		near := found.BookingsPerS <= limit && found.BookingsPerS*precision >= limit && found.StepsPerS == 5*found.BookingsPerS
		if reachable := limit < 1e9; near != reachable || (err == nil) != reachable {
			t.Errorf("with a limit of %v it found %+v: %v", limit, found, err)
		}
	}
}
