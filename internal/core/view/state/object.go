package state

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
)

// An object is a row that is kept decoded, and is changed in place. This file is what a view uses, object_table.go
// keeps the objects of one table, and object_cache.go bounds and undoes them all. journal/design/object-table.md has the contract.
//
// Replicas cache different objects. So a view must not be able to tell a value that it has saved from one that has been
// encoded and decoded since.

// ID names an object within its table. A table uses the fields that it needs, and no two of its IDs may have the same key.
type ID struct {
	Namespace, Name string
	Number          uint64
	Slot            uint32
}

// ID is that of a name in the present namespace.
func (tx *Tx) ID(name string) ID { return ID{Namespace: tx.Namespace, Name: name} }

// ByName makes the keys of a table whose rows lie in the slots of their names.
func ByName(table Key, id ID) Key {
	return table.Name(id.Namespace).Name(id.Name).In(api.NameSlot(id.Namespace, id.Name))
}

// ByNumber makes the keys of a table whose rows belong to no slot.
func ByNumber(table Key, id ID) Key {
	return table.Name(id.Namespace).Uint(id.Number).In(WholePartition)
}

// Sum is what a change of an object adds to the store's digest.
type Sum uint64

// Of adds numbers.
func (s Sum) Of(numbers ...uint64) Sum {
	const odd = 0x9E3779B97F4A7C15
	for _, n := range numbers {
		s = (s^s>>32)*odd + Sum(n)
	}
	return s
}

// Bytes adds bytes, such as those by which a body has grown.
func (s Sum) Bytes(b []byte) Sum { return s.Of(xxhash.Sum64(b)) }

// Kind is a table whose rows are objects with values of type T.
type Kind[T any] struct {
	table Table
	key   func(table Key, id ID) Key
	sum   func(now, before *T) Sum
	row   func(*T) Row
	life  Life[T]
}

// kinds makes the tables of a new Tx. It changes only while packages are initialized.
var kinds [endOfViews]func(*objectCache) anyTable

// NewKind declares a table of objects, and must initialize a package's variable. key completes a key that has only its table.
// sum covers whatever a Save may have changed, and is given the value as of the last one too. A kind that uses only SaveSummed needs none.
// A value's SizeVT may be more than its encoding takes, which then fills the beginning of the buffer.
func NewKind[T any, P interface {
	*T
	Row
}](table Table, key func(table Key, id ID) Key, sum func(now, before *T) Sum) *Kind[T] {
	invariant.Assert(kinds[table] == nil, "a table has one kind of object")
	k := &Kind[T]{table: table, key: key, sum: sum, row: func(value *T) Row { return P(value) }}
	kinds[table] = func(c *objectCache) anyTable { return newObjectTable(k, c) }
	return k
}

// Get gives the object of an ID, whether or not it exists. It is valid until the next Enter, and every Get until then gives the same one.
// It counts as a read of the row.
func (k *Kind[T]) Get(tx *Tx, id ID) *Object[T] {
	o := tx.objects.byTable[k.table].(*objectTable[T]).get(&id)
	tx.meter.countRow(o.keyLen + o.size)
	return o
}

// Discard deletes the row of an ID without reading it, so that must be in no Index. It takes effect at the next Enter,
// and so must be the item's last use of the table.
func (k *Kind[T]) Discard(tx *Tx, id ID) {
	t := tx.objects.byTable[k.table].(*objectTable[T])
	o := t.newObject(&id, t.hash(&id))
	tx.meter.countRow(o.keyLen)
	o.noteChange(0)
	t.newEdit(o).discards = true
}

// Object is a row, or the lack of one.
type Object[T any] struct {
	objectName
	objectState
	table *objectTable[T]
	// These are its neighbours among the dirty objects.
	older, newer *Object[T]

	// Value is zero if the object does not exist. It may be changed only between Edit and Save.
	//
	// An edit is undone from a shallow copy. So assign to its fields and append to its slices, but never write to what it already
	// points to. In return, its strings and bytes may be kept. It outlives the entry, so it must not point into a command or Scratch.
	Value T
}

// Exists is true from a Save until a Delete.
func (o *Object[T]) Exists() bool { return o.exists }

// Key is that of its row. It is valid until the next Enter.
func (o *Object[T]) Key() Key { return o.names[:o.keyLen:o.keyLen] }

// Edit comes before changes to Value. Those that no Save has followed by the next Enter are dropped, and scans never see them.
func (o *Object[T]) Edit() {
	t := o.table
	invariant.Assert(o.generation == t.generation, "no object is held across a direct write to its table")
	t.verify(o)
	e := t.newEdit(o)
	e.value = o.Value
	e.exists, e.open = o.exists, o.open
	if o.open.last = len(t.edits); o.open.first == 0 {
		o.open.first = o.open.last
	}
}

// Save ends the object's edits, of which the last must have begun within the innermost Atomically. It counts as a write of the row.
func (o *Object[T]) Save() { o.SaveSummed(o.sum()) }

// SaveSummed is Save for a caller that has summed up its changes while it made them.
func (o *Object[T]) SaveSummed(sum Sum) { o.save(o.table.row(&o.Value).SizeVT(), sum) }

func (o *Object[T]) sum() Sum { return o.table.sum(&o.Value, o.table.saved(o)) }

// Replace is Edit and Save with a deep copy of a message. It is for an object that is read far more often than it is changed.
func (o *Object[T]) Replace(m Message) {
	row := bytes.Clone(o.table.cache.encode(m, m.SizeVT()))
	o.Edit()
	o.Value = *new(T)
	Decode(row, o.table.row(&o.Value))
	o.SaveSummed(Sum(0).Bytes(row))
}

// SaveEncoded is Save for a caller that has had to encode the value anyway. The bytes must never change.
func (o *Object[T]) SaveEncoded(row []byte) {
	o.save(len(row), o.sum())
	o.encoded = row
	if invariant.Costly {
		invariant.Assert(xxhash.Sum64(row) == o.checksum, "an object is saved with its own encoding")
	}
}

func (o *Object[T]) save(size int, sum Sum) {
	t, tx := o.table, o.table.cache.tx
	invariant.Assert(o.open.last != 0 && t.edits[o.open.last-1].number > t.cache.floor, "a Save follows an Edit within the same Atomically")
	t.verify(o)
	checkRowSize(size)
	invariant.Assert(o.keyLen <= math.MaxUint16, "the store will take the key") // A write-back could not be undone.
	tx.meter.countWrite(o.keyLen + size)
	if !o.exists {
		tx.inserted++
	}
	if number := t.life.Index.Number; number != nil {
		t.countListing(o, number(t.saved(o)), number(&o.Value))
	}
	o.noteChange(sum.Of(uint64(size) + 1))
	t.commit(o, true, size)
}

func (o *Object[T]) noteChange(sum Sum) {
	s := o.table.cache.tx.store
	invariant.Assert(!s.Scanning(), "no object is changed during a Scan")
	s.NoteSum(uint64(Sum(o.keySum).Of(uint64(sum))))
}

// Delete removes the row, and needs no Edit. The object can be edited and saved again.
func (o *Object[T]) Delete() {
	tx := o.table.cache.tx
	tx.meter.countRow(o.keyLen)
	o.table.countListing(o, o.table.listedUnder(o.table.saved(o)), 0)
	o.noteChange(0)
	o.Edit()
	o.Value = *new(T)
	o.table.commit(o, false, 0)
}
