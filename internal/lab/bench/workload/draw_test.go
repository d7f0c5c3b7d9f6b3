package workload

import (
	"math"
	"slices"
	"testing"
)

func TestTheGuideChangesNoDraw(t *testing.T) {
	d := new(Workload).dice(forBooking, 0)
	for _, population := range []int{1, 2, 7, 8, 1000, 40_000} {
		for _, exponent := range []float64{0, 0.8, 1.2, 60} {
			z := newZipf(population, exponent)
			units := []float64{0}
			for step, steps := 1, len(z.guide)-1; step <= steps; step++ {
				edge := float64(step) / float64(steps)
				units = append(units, math.Nextafter(edge, 0), math.Mod(edge, 1), d.unit())
			}
			for _, unit := range units {
				if want, _ := slices.BinarySearch(z.weights, unit*z.weights[population-1]); z.rankAt(unit) != want {
					t.Fatalf("of %d with the exponent %v, %v draws %d and not %d", population, exponent, unit, z.rankAt(unit), want)
				}
			}
		}
	}
}
