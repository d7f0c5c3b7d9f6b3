package state

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/internal/base/invariant"
)

const (
	// indexBytes is about what an object takes in its table's index.
	indexBytes = 56
	// maxSpareObjects bounds the evicted objects whose memory a table keeps for the next misses.
	maxSpareObjects = 256
	// maxVisitors bounds the visitors of a table in one item, since they are searched one by one.
	maxVisitors = 8
	// missesRemembered is about how many misses of a table may lie between the two that get an object cached.
	// With little room for objects, it is about one for each missBytes of that.
	missesRemembered = 1 << 13
	missBytes        = 16
	// maxKeptEdits bounds the room for edits that is kept from one item to the next.
	maxKeptEdits = 256
)

// inlineNameBytes are enough for most keys.
const inlineNameBytes = 56

// objectName is all that a search looks at. It lies at the beginning of an Object, so that a hit waits for memory only once.
type objectName struct {
	// names has the row's key. The ID's namespace and name are found in that, or else follow it.
	names           []byte
	number          uint64
	namespace, name span
	slot, hash      uint32
	generation      uint64
	keyLen          int
	// keySum is a hash that all replicas agree on.
	keySum uint64
	inline [inlineNameBytes]byte
}

type span struct{ from, end uint32 }

func (n *objectName) text(s span) string {
	return unsafe.String(unsafe.SliceData(n.names), len(n.names))[s.from:s.end]
}

func (n *objectName) is(id *ID) bool {
	return n.number == id.Number && n.slot == id.Slot && n.text(n.name) == id.Name && n.text(n.namespace) == id.Namespace
}

func (n *objectName) set(key Key, id *ID, hash uint32) {
	if n.names == nil {
		n.names = n.inline[:0]
	}
	n.names, n.keyLen, n.keySum = append(n.names[:0], key...), len(key), xxhash.Sum64(key)
	n.number, n.slot, n.hash = id.Number, id.Slot, hash
	n.namespace = n.spanOf(id.Namespace, 1)
	n.name = n.spanOf(id.Name, 1+len(id.Namespace)+1)
}

// spanOf adds a name, unless the key has it where most do.
func (n *objectName) spanOf(name string, from int) span {
	if end := from + len(name); end > n.keyLen || string(n.names[from:end]) != name {
		from, n.names = len(n.names), append(n.names, name...)
	}
	return span{uint32(from), uint32(from + len(name))}
}

// objectState is the rest of an Object that does not depend on its type.
type objectState struct {
	// encoded is the row as it was last saved, or nil.
	encoded []byte
	// exists and size are those of the row as it was last saved. stored says that the store has some row under the key.
	exists, stored bool
	// dirty says that the store may have another row than was last saved. used spares the object one eviction.
	dirty, used bool
	// visitor says that it stays only until the next Enter.
	visitor bool
	// inReview says that it is among its table's reviewed.
	inReview bool
	size     int
	// listed is the number under which the store has it in its kind's Index.
	listed uint64

	// place is its index in its table's objects.
	place int
	open  openEdits
	// checksum is of the row as it was last saved, if invariant.Costly.
	checksum uint64
}

// openEdits are the places, from 1, of an object's edits that no Save has ended. They are 0 if there are none.
type openEdits struct{ first, last int }

// edit is how an object was before an Edit.
type edit[T any] struct {
	object *Object[T]
	value  T
	open   openEdits
	// number is its place, from 1, among the edits of all tables.
	number        int
	exists, saved bool
	// discards says that this is a Discard, whose object only names the row.
	discards bool
}

// objectTable has one Tx's objects of a Kind. Each is in the index, or is a visitor.
//
// To cache a row that is used only once costs more than it saves, and pushes out others. So the first miss of a row only makes
// a visitor, which is written back and dropped at the end of its item. A kind with a Life needs no such guess, and has no visitors.
type objectTable[T any] struct {
	Kind[T]
	cache *objectCache

	// The seed and the factor are secret, so that nobody can choose IDs that collide. No result depends on them.
	seed   maphash.Seed
	factor uint64
	index  objectIndex[T]
	// objects are all but the visitors. Eviction goes round them, and has come to hand.
	objects []*Object[T]
	hand    int
	// lastHit spares the hashing when one object is wanted again and again.
	lastHit *Object[T]

	dirty objectQueue[T]
	bytes usage
	// generation rises when rows are written directly. An object of an earlier one must be read again.
	generation uint64
	edits      []edit[T]
	spares     []*Object[T]
	visitors   []*Object[T]
	reviewed   []*Object[T]
	// unsettled says that the cache will call settle.
	unsettled bool
	// missed has parts of the hashes of the keys that were last missed.
	missed []uint16
}

func newObjectTable[T any](k *Kind[T], c *objectCache) *objectTable[T] {
	seed := maphash.MakeSeed()
	return &objectTable[T]{
		Kind: *k, cache: c, seed: seed, factor: maphash.String(seed, "factor") | 1, index: newObjectIndex[T](leastIndexSlots),
	}
}

func (t *objectTable[T]) get(id *ID) *Object[T] {
	if o := t.lastHit; o != nil && o.is(id) {
		t.verify(o)
		return o
	}
	hash := t.hash(id)
	o := t.find(hash, id)
	switch {
	case o == nil:
		o = t.newObject(id, hash)
		value, ok := t.read(o)
		t.add(o)
		t.fill(o, value, ok)
	case o.generation != t.generation:
		value, ok := t.read(o)
		t.uncount(o)
		o.Value = *new(T)
		t.fill(o, value, ok)
	default:
		t.verify(o)
		o.used, t.lastHit = true, o
	}
	return o
}

func (t *objectTable[T]) hash(id *ID) uint32 {
	hash := (maphash.Comparable(t.seed, id.Namespace)+id.Number)*t.factor + uint64(id.Slot)
	if id.Name != "" {
		hash += maphash.Comparable(t.seed, id.Name)
	}
	return uint32((hash ^ hash>>32) * t.factor >> 32)
}

func (t *objectTable[T]) find(hash uint32, id *ID) *Object[T] {
	if o := t.index.find(hash, id); o != nil {
		return o
	}
	for _, o := range t.visitors {
		if o.hash == hash && o.is(id) {
			return o
		}
	}
	return nil
}

func (t *objectTable[T]) add(o *Object[T]) {
	o.used, o.visitor = false, t.life.Phase == nil && !t.missedBefore(o.keySum) && len(t.visitors) < maxVisitors
	if o.visitor {
		t.visitors = append(t.visitors, o)
		t.unsettle()
		return
	}
	o.place, t.objects = len(t.objects), append(t.objects, o)
	t.index.add(indexSlot[T]{o, o.hash})
	if t.life.Phase != nil {
		t.review(o)
	}
}

// missedBefore uses no secret hash, so that a simulation caches the same objects when it is replayed.
func (t *objectTable[T]) missedBefore(hash uint64) bool {
	if t.missed == nil {
		t.missed = make([]uint16, 1<<bits.Len(uint(min(t.cache.tx.store.OverlayBytes()/missBytes, missesRemembered-1))))
	}
	place, mark := &t.missed[hash&uint64(len(t.missed)-1)], uint16(hash>>48)
	before := *place
	*place = mark
	return before == mark
}

func (t *objectTable[T]) newObject(id *ID, hash uint32) (o *Object[T]) {
	if n := len(t.spares) - 1; n >= 0 {
		o, t.spares[n], t.spares = t.spares[n], nil, t.spares[:n]
	} else {
		o = &Object[T]{table: t}
	}
	o.set(t.key(append(t.cache.buffer[:0], byte(t.table)), *id), id, hash)
	return o
}

// read may panic with a store.Miss, so it comes before any change to the table.
func (t *objectTable[T]) read(o *Object[T]) (value []byte, ok bool) {
	s := t.cache.tx.store
	invariant.Assert(s.HasOverlay(t.cache), "only the last Tx that was opened on a store is used")
	return s.GetUnder(o.Key())
}

// fill is for an object that has a zero value and is not counted.
func (t *objectTable[T]) fill(o *Object[T], value []byte, ok bool) {
	o.exists, o.stored, o.size, o.listed, o.generation = ok, ok, 0, 0, t.generation
	if ok {
		row := t.row(&o.Value)
		Decode(value, row)
		o.size, o.listed = row.SizeVT(), t.listedUnder(&o.Value)
	}
	t.seal(o)
	t.count(o, false)
}

// saved is an object's value as of its last Save.
func (t *objectTable[T]) saved(o *Object[T]) *T {
	if o.open.first != 0 {
		return &t.edits[o.open.first-1].value
	}
	return &o.Value
}

func (t *objectTable[T]) commit(o *Object[T], exists bool, size int) {
	t.edits[o.open.last-1].saved = true
	o.exists, o.open = exists, openEdits{}
	t.changed(o, size)
	if t.life.Phase != nil && !t.isActive(o) {
		t.review(o)
	}
}

// changed notes that an object has another saved value. One that is dirty already keeps its place in the queue.
func (t *objectTable[T]) changed(o *Object[T], size int) {
	o.encoded = nil
	switch {
	case o.visitor:
		o.size, o.dirty = size, true
	case o.dirty:
		t.account(true, size-o.size)
		o.size = size
	default:
		t.uncount(o)
		o.size = size
		t.count(o, true)
	}
	t.seal(o)
}

func (t *objectTable[T]) newEdit(o *Object[T]) *edit[T] {
	t.unsettle()
	t.cache.edits = append(t.cache.edits, t.table)
	t.edits = slices.Grow(t.edits, 1)[:len(t.edits)+1] // What lies beyond the end is zero.
	e := &t.edits[len(t.edits)-1]
	e.object, e.number = o, len(t.cache.edits)
	return e
}

// undo leaves an object dirty if it takes back a Save, since a scan may have had that written back.
func (t *objectTable[T]) undo() {
	last := len(t.edits) - 1
	e := &t.edits[last]
	o := e.object
	o.Value, o.exists, o.open = e.value, e.exists, e.open
	if e.saved {
		size := 0
		if o.exists {
			size = t.row(t.saved(o)).SizeVT()
		}
		t.changed(o, size)
	}
	*e, t.edits = edit[T]{}, t.edits[:last]
}

func (t *objectTable[T]) endEdits() {
	for i := range t.edits {
		if o := t.edits[i].object; o.open.first != 0 {
			o.Value = *t.saved(o)
			o.open = openEdits{}
		} else if t.edits[i].discards {
			t.discard(o)
		}
	}
	clear(t.edits)
	if t.edits = t.edits[:0]; cap(t.edits) > maxKeptEdits {
		t.edits = nil
	}
}

func (t *objectTable[T]) discard(name *Object[T]) {
	id := ID{name.text(name.namespace), name.text(name.name), name.number, name.slot}
	if o := t.find(name.hash, &id); o != nil && o.generation == t.generation {
		o.Value, o.exists = *new(T), false
		t.changed(o, 0)
	} else {
		t.cache.tx.store.WriteBack(name.Key(), nil, true, false)
	}
	t.spare(name)
}

func (t *objectTable[T]) unsettle() {
	if !t.unsettled {
		t.unsettled, t.cache.unsettled = true, append(t.cache.unsettled, t.table)
	}
}

func (t *objectTable[T]) settle() {
	t.unsettled = false
	t.endEdits()
	limit := maxDirtyBytes
	if t.life.Phase != nil {
		limit = maxActiveBytes
		t.dropInactive()
	} else if len(t.visitors) > 0 {
		t.dropVisitors()
	}
	for t.bytes.dirty > limit {
		t.writeBackOldest()
	}
}

// writeBackOldest takes an active object for one whose burst is over.
func (t *objectTable[T]) writeBackOldest() {
	if o := t.dirty.oldest; t.life.Phase != nil {
		t.drop(o)
	} else {
		t.writeBack(o)
	}
}

func (t *objectTable[T]) writeBackAll() {
	for t.dirty.oldest != nil {
		t.writeBack(t.dirty.oldest)
	}
	t.writeBackVisitors()
}

func (t *objectTable[T]) writeBackVisitors() {
	for _, o := range t.visitors {
		if o.dirty {
			t.writeBack(o)
		}
	}
}

func (t *objectTable[T]) dropVisitors() {
	t.writeBackVisitors()
	for i, o := range t.visitors {
		t.spare(o)
		t.visitors[i] = nil
	}
	t.visitors = t.visitors[:0]
}

func (t *objectTable[T]) writeBack(o *Object[T]) {
	t.writeRow(o)
	t.uncount(o)
	t.count(o, false)
}

func (t *objectTable[T]) writeRow(o *Object[T]) {
	t.verify(o)
	value := o.encoded
	if o.exists && value == nil {
		value = t.cache.encode(t.row(t.saved(o)), o.size)
	}
	t.cache.tx.store.WriteBack(o.Key(), value, o.stored, o.exists)
	o.stored, o.encoded = o.exists, nil
	if t.life.Phase != nil {
		t.followWriteBack(o)
	}
}

// evict gives a second chance to objects that were used, but only to so many that it takes no time to speak of.
func (t *objectTable[T]) evict() {
	const maxSpared = 16
	for spared := 0; ; {
		if t.hand++; t.hand >= len(t.objects) {
			t.hand = 0
		}
		switch o := t.objects[t.hand]; {
		case o.dirty:
		case o.used && spared < maxSpared:
			o.used = false
			spared++
		default:
			t.drop(o)
			return
		}
	}
}

func (t *objectTable[T]) drop(o *Object[T]) {
	invariant.Assert(o.open.first == 0, "an object that is dropped has no edits")
	if t.verify(o); o.dirty {
		t.writeRow(o)
	}
	t.uncount(o)
	t.index.remove(o)
	end := len(t.objects) - 1
	last := t.objects[end]
	t.objects[o.place], last.place = last, o.place
	t.objects[end], t.objects = nil, t.objects[:end]
	t.spare(o)
}

func (t *objectTable[T]) spare(o *Object[T]) {
	t.lastHit = nil
	if len(t.spares) < maxSpareObjects {
		o.Value = *new(T)
		t.spares = append(t.spares, o)
	}
}

func (t *objectTable[T]) invalidate() {
	invariant.Assert(t.dirty.oldest == nil, "a table is written back before its rows are written directly")
	t.generation++
	t.lastHit = nil
}

func (t *objectTable[T]) usage() *usage { return &t.bytes }

// count begins to account for an object, and uncount ends that.
func (t *objectTable[T]) count(o *Object[T], dirty bool) {
	if o.dirty = dirty; o.visitor {
		return
	}
	if t.account(dirty, o.weight()); dirty {
		t.dirty.add(o)
	}
}

func (t *objectTable[T]) uncount(o *Object[T]) {
	if o.visitor {
		return
	}
	if t.account(o.dirty, -o.weight()); o.dirty {
		t.dirty.remove(o)
	}
}

func (t *objectTable[T]) account(dirty bool, bytes int) {
	*t.bytes.of(dirty) += bytes
	*t.cache.bytes.of(dirty) += bytes
}

// weight is about the memory that an object takes. Its row's size stands for all that its value points to.
func (o *Object[T]) weight() int {
	return int(unsafe.Sizeof(*o)) + indexBytes + max(cap(o.names)-inlineNameBytes, 0) + o.size
}

func (t *objectTable[T]) seal(o *Object[T]) {
	if invariant.Costly {
		o.checksum = t.checksum(o)
	}
}

func (t *objectTable[T]) verify(o *Object[T]) {
	if invariant.Costly {
		invariant.Assert(o.checksum == t.checksum(o), "an object changes only after an Edit, and what it points to never does")
	}
}

func (t *objectTable[T]) checksum(o *Object[T]) uint64 {
	row := t.row(t.saved(o))
	return xxhash.Sum64(t.cache.encode(row, row.SizeVT()))
}
