// Package capacity searches for the highest load that a cluster keeps up with.
package capacity

import (
	"fmt"
	"math"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

const (
	// A cluster keeps up if it does keptShare of the steps that it is offered.
	keptShare = 0.98
	// The rate moves by stride until it has been both too high and not, and the search ends once those two are within precision.
	stride, precision = 1.3, 1.04
	maxRuns           = 16
)

// Found is the best run that kept up.
type Found struct {
	BookingsPerS, StepsPerS float64
}

// Search calls run with one rate of bookings after another, beginning with first.
func Search(first float64, run func(rate float64) (*figures.Figures, error)) (Found, error) {
	var kept Found
	rate, tooHigh := first, math.Inf(1)
	for range maxRuns {
		f, err := run(rate)
		if err != nil {
			return Found{}, err
		}
		if f.StepsPerS >= keptShare*f.OfferedStepsPerS {
			kept = Found{rate, f.StepsPerS}
		} else {
			tooHigh = rate
		}
		switch {
		case tooHigh <= precision*kept.BookingsPerS:
			return kept, nil
		case kept.BookingsPerS == 0:
			rate /= stride
		case math.IsInf(tooHigh, 1):
			rate *= stride
		default:
			rate = math.Sqrt(kept.BookingsPerS * tooHigh)
		}
	}
	return Found{}, fmt.Errorf("%d runs have not found the capacity: begin nearer to it than %.0f bookings a second", maxRuns, first)
}
