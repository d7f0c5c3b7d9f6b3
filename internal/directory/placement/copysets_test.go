package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// strays counts the partitions that lie on none of the commonest sets of nodes.
func (w *world) strays(sets int) (count int) {
	bySet := map[string]int{}
	for _, p := range w.layout.DataPartitions() {
		bySet[fmt.Sprint(slices.Sorted(slices.Values(p.Nodes)))]++
	}
	sizes := slices.Sorted(maps.Values(bySet))
	for _, size := range sizes[:max(len(sizes)-sets, 0)] {
		count += size
	}
	return count
}

func TestFoundingUsesTheSameTriplesAndSpreadsTheirLeads(t *testing.T) {
	t.Parallel()
	for _, size := range [][3]int{{6, 36, 3}, {6, 36, 0}, {12, 50, 3}, {15, 40, 3}} {
		w := newWorld(t, size[1], 3, inZones(size[0], size[2])...)
		_, leads := w.counts()
		if least, most := w.span(leads); w.strays(size[0]/3) > 0 || most-least > 1 {
			t.Errorf("%v nodes, partitions and zones: %d partitions lie apart, and nodes lead %d to %d", size, w.strays(size[0]/3), least, most)
		}
	}
}

func TestAClusterThatGrowsKeepsMostPartitionsOnTheSameTriples(t *testing.T) {
	t.Parallel()
	const partitions = 48
	for _, nodes := range []int{3, 6} {
		w := newWorld(t, partitions, 3, inZones(nodes, 3)...)
		w.join(inZones(nodes, 3)...)
		w.settle(100)
		w.requireDone()
		if strays := w.strays(2 * nodes / 3); strays > partitions/4 || w.moves > 3*partitions/2 {
			t.Errorf("from %d nodes to twice as many: %d partitions lie apart after %d moves", nodes, strays, w.moves)
		}
	}
}
