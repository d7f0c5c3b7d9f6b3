package state

// Life is for a kind whose objects are changed in bursts, and rest in between, as a run does. They are objects only during a
// burst. For the rest of the time they are rows, which hold no pointers, so any number of them cost the collector nothing.
type Life[T any] struct {
	// Phase is given a value that exists. No result depends on its answer.
	Phase func(*T) Phase
	// Index is optional.
	Index Index[T]
}

// Phase says when an object will next be needed.
type Phase uint8

const (
	// Active objects are about to be changed again.
	Active Phase = iota
	// Resting objects are written back when their item ends, and their rows stay in the store's cache.
	Resting
	// Retired objects are written back then too, and their rows are history.
	Retired
)

// Index is a table of empty rows that only write-back maintains. So a row that comes and goes within a burst is never written.
type Index[T any] struct {
	Table Table
	// Number is that under which a value is listed, or 0 if it is not, as the zero value must not be.
	// The key of its row is that of the object, with the number behind the namespace.
	Number func(*T) uint64
}

// Living completes NewKind.
func (k *Kind[T]) Living(life Life[T]) *Kind[T] {
	k.life = life
	return k
}

// listedUnder is Index.Number, if the kind has an index.
func (k *Kind[T]) listedUnder(value *T) uint64 {
	if k.life.Index.Number == nil {
		return 0
	}
	return k.life.Index.Number(value)
}

// countListing counts the work that a change would take if it wrote the index itself.
func (t *objectTable[T]) countListing(o *Object[T], before, now uint64) {
	tx := t.cache.tx
	if before != now && before != 0 {
		tx.meter.countRow(o.keyLen)
	}
	if before != now && now != 0 {
		tx.meter.countRow(o.keyLen)
		tx.inserted++
	}
}

// followWriteBack brings the index up to date with a row that has just been written back, and tells the store what to expect.
func (t *objectTable[T]) followWriteBack(o *Object[T]) {
	s, value := t.cache.tx.store, t.saved(o)
	if now := t.listedUnder(value); now != o.listed {
		if o.listed != 0 {
			s.WriteBack(t.indexKey(o), nil, true, false)
		}
		if o.listed = now; now != 0 {
			s.WriteBack(t.indexKey(o), nil, false, true)
		}
	}
	if o.exists && t.life.Phase(value) == Retired {
		s.Archive(o.Key())
	} else if o.exists {
		s.KeepUnder(o.Key())
	}
}

// indexKey is valid until the cache's buffer is next used.
func (t *objectTable[T]) indexKey(o *Object[T]) Key {
	partsAt := o.namespace.end + 1
	key := append(Key(t.cache.buffer[:0]), byte(t.life.Index.Table))
	return key.Bytes(o.Key()[1:partsAt]...).Uint(o.listed).Bytes(o.Key()[partsAt:]...)
}

func (t *objectTable[T]) isActive(o *Object[T]) bool {
	return o.exists && t.life.Phase(&o.Value) == Active
}

// review has the end of the item decide whether an object stays.
func (t *objectTable[T]) review(o *Object[T]) {
	if !o.inReview {
		o.inReview, t.reviewed = true, append(t.reviewed, o)
		t.unsettle()
	}
}

// dropInactive also drops what was only read, so that a listing leaves nothing behind.
func (t *objectTable[T]) dropInactive() {
	for i, o := range t.reviewed {
		t.reviewed[i] = nil
		if o.inReview = false; !o.dirty || !t.isActive(o) {
			t.drop(o)
		}
	}
	t.reviewed = t.reviewed[:0]
}

func (k *Kind[T]) indexTable() Table { return k.life.Index.Table }
