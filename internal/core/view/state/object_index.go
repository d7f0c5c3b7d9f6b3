package state

// objectIndex finds the handles of the objects with a hash. It is an open-addressed table that is at most half full,
// so a search seldom leaves one cache line, and looks at no object but the one that it finds.
type objectIndex struct {
	slots []indexSlot
	count int
}

// indexSlot is empty if its handle is 0.
type indexSlot struct {
	hash   uint32
	object handle
}

const leastIndexSlots = 16

func newObjectIndex(slots int) objectIndex { return objectIndex{slots: make([]indexSlot, slots)} }

func (x *objectIndex) wrap(i uint32) uint32 { return i & uint32(len(x.slots)-1) }

func (x *objectIndex) add(slot indexSlot) {
	if 2*x.count >= len(x.slots) {
		x.grow()
	}
	i := x.wrap(slot.hash)
	for x.slots[i].object != 0 {
		i = x.wrap(i + 1)
	}
	x.slots[i] = slot
	x.count++
}

func (x *objectIndex) grow() {
	old := x.slots
	*x = newObjectIndex(2 * len(old))
	for _, slot := range old {
		if slot.object != 0 {
			x.add(slot)
		}
	}
}

// remove moves later slots back into the gap, so that no search ends before it has come to them.
func (x *objectIndex) remove(slot indexSlot) {
	gap := x.wrap(slot.hash)
	for x.slots[gap] != slot {
		gap = x.wrap(gap + 1)
	}
	for i := x.wrap(gap + 1); x.slots[i].object != 0; i = x.wrap(i + 1) {
		if x.wrap(i-x.slots[i].hash) >= x.wrap(i-gap) {
			x.slots[gap], gap = x.slots[i], i
		}
	}
	x.slots[gap] = indexSlot{}
	x.count--
}
