package state

import (
	"keelson.dev/keelson/internal/base/prefetch"
	"keelson.dev/keelson/internal/storage/store"
)

// Warmer brings objects and rows into the processor's cache. To reach one, the processor waits for memory three times in a row.
// So those that the next commands name are fetched together, a step at a time. That counts no work, and no result depends on it.
type Warmer struct {
	named   []named
	objects []Warmable
	rows    []store.Warming
}

// Warmable is for the value of an object to fetch what is usually needed of the memory that it points to.
type Warmable interface{ Warm() }

type named struct {
	table warmTable
	id    ID
	hash  uint32
}

type warmTable interface {
	has(ID) bool
	warmSlot(*named)
	warmObject(*named, *Warmer)
}

// Named begins with the object of a name in the present namespace.
func (w *Warmer) Named(tx *Tx, table Table, name string) {
	t := tx.objects.byTable[table].(warmTable)
	if last := len(w.named) - 1; last >= 0 && w.named[last].id.Name == name && w.named[last].table == t {
		return // A write often follows a condition on its key.
	}
	w.named = append(w.named, named{table: t, id: tx.ID(name)})
	t.warmSlot(&w.named[len(w.named)-1])
}

// Row begins with a row, or with its place if there is none.
func (w *Warmer) Row(tx *Tx, key Key) { w.rows = append(w.rows, tx.store.Warm(key)) }

// Finish takes the other steps for all that has been begun.
func (w *Warmer) Finish(tx *Tx) {
	for i := range w.named {
		w.named[i].table.warmObject(&w.named[i], w)
	}
	for _, o := range w.objects {
		o.Warm()
	}
	tx.store.FinishWarming(w.rows)
	clear(w.named)
	clear(w.objects)
	w.named, w.objects, w.rows = w.named[:0], w.objects[:0], w.rows[:0]
}

func (t *objectTable[T]) has(id ID) bool { return t.index.find(t.hash(&id), &id) != nil }

func (t *objectTable[T]) warmSlot(n *named) {
	n.hash = t.hash(&n.id)
	prefetch.Value(&t.index.slots[t.index.wrap(n.hash)])
}

func (t *objectTable[T]) warmObject(n *named, w *Warmer) {
	x, tx := &t.index, t.cache.tx
	for i := x.wrap(n.hash); x.slots[i].object != nil; i = x.wrap(i + 1) {
		if slot := x.slots[i]; slot.hash == n.hash {
			prefetch.Value(slot.object)
			w.objects = append(w.objects, slot.object)
			return
		}
	}
	w.Row(tx, t.key(tx.BareKey(t.table), n.id))
}

// Warm is part of Warmable.
func (o *Object[T]) Warm() {
	prefetch.Bytes(o.names)
	if value, ok := any(&o.Value).(Warmable); ok {
		value.Warm()
	}
}
