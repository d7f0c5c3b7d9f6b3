package state

import (
	"slices"
	"testing"
)

func TestARecountWithTooManySumsKeepsTheFirstOnesWhole(t *testing.T) {
	t.Parallel()
	const counts, rowsOfEach = 101, 3
	var got []string
	for from, more := "", true; more; {
		r := &Recount{from: from, sums: map[string][]uint64{}, room: 16}
		for row := range uint64(counts * rowsOfEach) {
			r.Add(Census, ByNumber, ID{Number: row * 37 % counts}, 0b101)
		}
		r.Step(nil)
		for _, key := range r.sorted {
			if len(r.sums) > r.room || !slices.Equal(r.sums[key], []uint64{rowsOfEach, 0, rowsOfEach}) {
				t.Fatalf("among %d sums, that of %x is %v", len(r.sums), key, r.sums[key])
			}
		}
		got, from, more = append(got, r.sorted...), r.to, r.to != ""
	}
	if len(got) != counts || !slices.IsSorted(got) || len(slices.Compact(got)) != counts {
		t.Errorf("it gave %d sums for %d counts", len(got), counts)
	}
}
