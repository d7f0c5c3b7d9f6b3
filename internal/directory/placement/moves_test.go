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

func TestAReplicaGoesToANearlyFullDiskOnlyIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	for _, full := range []map[uint32]int64{{4: -1}, {4: -1, 5: -1}} {
		w := newWorld(t, 12, 3, "", "", "")
		w.spare = full
		w.join("", "")
		w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
		w.run(patient)
		w.requireDone()
		if replicas, _ := w.counts(); replicas[1] > 0 || len(full) == 1 && replicas[4] > 0 {
			t.Errorf("with nodes %v nearly full, the replicas are %v", full, replicas)
		}
	}
}

func (w *world) spareOf(node uint32) *int64 {
	spare, known := w.spare[node]
	if !known {
		return nil
	}
	for id, g := range w.groups {
		if id != 0 && slices.Contains(g.voters, node) {
			spare -= int64(w.size(g.slot, g.slotEnd))
		}
	}
	return &spare
}

func TestASplitWaitsForRoomOnEachOfItsDisks(t *testing.T) {
	t.Parallel()
	const size = 100 << 20
	w := newWorld(t, 1, 3, "", "", "")
	w.size = func(from, end uint32) uint64 { return size * uint64(end-from) / api.Slots }
	w.spare = map[uint32]int64{1: 9 * size, 2: 9 * size, 3: size + size/4}
	w.layout.Partition(1).SplitAt = api.Slots / 2
	before := len(w.layout.Partitions)
	if w.run(patient); len(w.layout.Partitions) != before {
		t.Errorf("it was split with %d bytes to spare", *w.spareOf(3))
	}
	w.spare[3] += size
	w.run(patient)
	w.requireDone()
	if len(w.layout.Partitions) != before+1 {
		t.Error("it was not split once there was room")
	}
}

func TestARepairFillsNoDiskAndGoesOnOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	const size = 100 << 20
	w := newWorld(t, 8, 3, "", "", "", "")
	w.size = func(_, _ uint32) uint64 { return size }
	w.spare = map[uint32]int64{1: 7.5 * size, 2: 7.5 * size, 3: 7.5 * size}
	w.down[4] = true
	w.run(2 * patient)
	for node := range w.spare {
		if spare := *w.spareOf(node); spare != size/2 {
			t.Errorf("the repair has left node %d with %d bytes", node, spare)
		}
	}
	w.join("")
	w.run(patient)
	w.requireDone()
}

func TestSplitsThatComeTogetherKeepToANodesMemory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 3, "", "", "")
	w.most = map[uint32]uint32{3: 14}
	for id := range uint32(4) {
		p := w.layout.Partition(id + 1)
		p.SplitAt = p.Slot + 1
	}
	if w.run(3 * patient); len(w.layout.Partitions) != 14 {
		t.Errorf("there are %d groups, and memory for 14", len(w.layout.Partitions))
	}
}

func TestARepairOfTheDirectoryNeedsNoMemory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 3, "", "", "")
	w.most = map[uint32]uint32{4: 5}
	w.join("")
	w.run(3 * patient)
	directory := w.layout.Owner(api.DirectorySlot)
	if slices.Contains(directory.Nodes, 4) {
		t.Fatal("the directory is on the full node already")
	}
	w.down[1] = true
	w.run(3 * patient)
	if directory = w.layout.Owner(api.DirectorySlot); !slices.Contains(directory.Nodes, 4) {
		t.Errorf("the directory has stayed on %v", directory.Nodes)
	}
}

func TestNoNodeGetsMoreReplicasThanItsMemoryHolds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		most   map[uint32]uint32
		change func(*world)
	}{
		"a split": {map[uint32]uint32{3: 13}, func(w *world) { w.layout.Partition(1).SplitAt = 1 }},
		"a drain": {map[uint32]uint32{4: 5}, func(w *world) {
			w.join("")
			w.must(w.setDuty(1, api.Duty_DUTY_DRAIN))
		}},
		"a new node": {map[uint32]uint32{4: 5}, func(w *world) { w.join("") }},
		"a repair": {map[uint32]uint32{4: 5}, func(w *world) {
			w.join("")
			w.down[1] = true
		}},
	} {
		w := newWorld(t, 12, 3, "", "", "")
		w.most = c.most
		c.change(w)
		w.run(3 * patient)
		replicas, _ := w.counts()
		for node, most := range c.most {
			if replicas[node] > int(most) || replicas[node] < int(most)-1 { // The directory is not counted.
				t.Errorf("after %s, node %d has %d replicas, and memory for %d", name, node, replicas[node], most)
			}
		}
		if len(w.layout.Partitions) != 13 {
			t.Errorf("after %s, there are %d groups", name, len(w.layout.Partitions))
		}
		w.most = nil
		w.run(3 * patient)
		w.requireDone()
	}
}
