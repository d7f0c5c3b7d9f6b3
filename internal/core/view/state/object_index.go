package state

// objectIndex finds the objects with a hash. It is an open-addressed table that is at most half full,
// so a search seldom leaves one cache line, and looks at no object but the one that it finds.
type objectIndex[T any] struct {
	slots []indexSlot[T]
	count int
}

type indexSlot[T any] struct {
	object *Object[T]
	hash   uint32
}

const leastIndexSlots = 16

func newObjectIndex[T any](slots int) objectIndex[T] {
	return objectIndex[T]{slots: make([]indexSlot[T], slots)}
}

func (x *objectIndex[T]) wrap(i uint32) uint32 { return i & uint32(len(x.slots)-1) }

func (x *objectIndex[T]) find(hash uint32, id *ID) *Object[T] {
	for i := x.wrap(hash); x.slots[i].object != nil; i = x.wrap(i + 1) {
		if slot := x.slots[i]; slot.hash == hash && slot.object.is(id) {
			return slot.object
		}
	}
	return nil
}

func (x *objectIndex[T]) add(slot indexSlot[T]) {
	if 2*x.count >= len(x.slots) {
		x.grow()
	}
	i := x.wrap(slot.hash)
	for x.slots[i].object != nil {
		i = x.wrap(i + 1)
	}
	x.slots[i] = slot
	x.count++
}

func (x *objectIndex[T]) grow() {
	old := x.slots
	*x = newObjectIndex[T](2 * len(old))
	for _, slot := range old {
		if slot.object != nil {
			x.add(slot)
		}
	}
}

// remove moves later slots back into the gap, so that no search ends before it has come to them.
func (x *objectIndex[T]) remove(o *Object[T]) {
	gap := x.wrap(o.hash)
	for x.slots[gap].object != o {
		gap = x.wrap(gap + 1)
	}
	for i := x.wrap(gap + 1); x.slots[i].object != nil; i = x.wrap(i + 1) {
		if x.wrap(i-x.slots[i].hash) >= x.wrap(i-gap) {
			x.slots[gap], gap = x.slots[i], i
		}
	}
	x.slots[gap] = indexSlot[T]{}
	x.count--
}

// objectQueue is linked through its objects, so that it allocates nothing.
type objectQueue[T any] struct{ oldest, newest *Object[T] }

func (q *objectQueue[T]) add(o *Object[T]) {
	if o.older = q.newest; o.older == nil {
		q.oldest = o
	} else {
		o.older.newer = o
	}
	q.newest = o
}

func (q *objectQueue[T]) remove(o *Object[T]) {
	if o.older == nil {
		q.oldest = o.newer
	} else {
		o.older.newer = o.newer
	}
	if o.newer == nil {
		q.newest = o.older
	} else {
		o.newer.older = o.older
	}
	o.older, o.newer = nil, nil
}
