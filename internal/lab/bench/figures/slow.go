package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// SlowEntries is what the leaders of data partitions say of the measured phases: how many entries
// they applied, and the slow ones by their largest cause. A node that restarts forgets its counts.
type SlowEntries struct {
	Of     int64                `json:"of"`
	Causes map[string]SlowCause `json:"causes"`
}

// SlowCause counts entries, and adds up their times.
type SlowCause struct {
	Entries int64   `json:"entries"`
	Ms      float64 `json:"ms"`
}

// Print writes one line, which gives each cause as its entries and their mean time. The costliest comes first.
func (s SlowEntries) Print(w io.Writer) {
	fmt.Fprintf(w, "slow_entries of=%d", s.Of)
	costlier := func(a, b string) int { return cmp.Or(cmp.Compare(s.Causes[b].Ms, s.Causes[a].Ms), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(s.Causes), costlier) {
		c := s.Causes[name]
		fmt.Fprintf(w, " %s=%dx%.0fms", name, c.Entries, c.Ms/float64(c.Entries))
	}
	fmt.Fprintln(w)
}
