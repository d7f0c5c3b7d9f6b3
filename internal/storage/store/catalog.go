package store

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/internal/base/invariant"
)

// The catalog says in which segment each row of the shelf lies, by a name that is made of its key. It is divided into shards.
// A shard that is in memory is exact, as of the last durable flush. For any other, the locators must be asked.
//
// It holds no pointers, so Go's collector never looks into it.

const (
	catalogShards = 256
	// A name is 88 bits of a secret hash, of which the first eight choose the shard. Two keys with one name could lose a row.
	// With ten million rows and 50,000 writes a second, that happens once in twenty million years.
	nameBytes = 1 + 10
	// An entry is the rest of a name, and a segment's number. In a change, 0 says that the row has left the shelf.
	entryBytes  = nameBytes - 1 + 4
	secretBytes = 16

	defaultCatalogBytes = 64 << 20
)

// CatalogBudget bounds the memory of the catalogs and directories of all stores that share it. What does not fit stays on disk,
// and its rows take a few reads each in place of one.
type CatalogBudget struct {
	limit int64
	used  atomic.Int64
}

// NewCatalogBudget has room for about one row in each 23 bytes.
func NewCatalogBudget(bytes int) *CatalogBudget { return &CatalogBudget{limit: int64(bytes)} }

// Used is how many of its bytes are taken.
func (b *CatalogBudget) Used() int64 { return b.used.Load() }

// Limit is how many bytes it has.
func (b *CatalogBudget) Limit() int64 { return b.limit }

// forShards leaves room for the directories of new files, without which no shard is of use.
func (b *CatalogBudget) forShards() int64 { return b.limit - b.limit/16 }

// take gives bytes back if they are negative.
func (b *CatalogBudget) take(bytes int, limit int64) bool {
	for {
		used := b.used.Load()
		if bytes > 0 && used+int64(bytes) > limit {
			return false
		}
		if b.used.CompareAndSwap(used, used+int64(bytes)) {
			return true
		}
	}
}

func (b *CatalogBudget) giveBack(bytes int) { b.used.Add(-int64(bytes)) }

// shelfID is saved with the shelf's first segment, and never changes.
type shelfID struct {
	table  byte
	secret [secretBytes]byte
}

func newShelfID(table byte, repeatable bool) *shelfID {
	id := &shelfID{table: table}
	if !repeatable {
		_, _ = rand.Read(id.secret[:]) // never fails
	}
	return id
}

type rowName [nameBytes]byte

func (id *shelfID) nameOf(key []byte) rowName {
	var buffer [128]byte
	sum := sha256.Sum256(append(append(buffer[:0], id.secret[:]...), key...))
	return rowName(sum[:nameBytes])
}

type entry [entryBytes]byte

func (n rowName) in(segment uint64) (e entry) {
	binary.LittleEndian.PutUint32(e[copy(e[:], n[1:]):], uint32(segment))
	return e
}

func (e *entry) name() [nameBytes - 1]byte { return [nameBytes - 1]byte(e[:]) }
func (e *entry) segment() uint64           { return uint64(binary.LittleEndian.Uint32(e[nameBytes-1:])) }

// catalogChanges are those of one batch: for each shard, entries one after another.
type catalogChanges [catalogShards][]byte

func (c *catalogChanges) add(n rowName, segment uint64) {
	e := n.in(segment)
	c[n[0]] = append(c[n[0]], e[:]...)
}

// entries is a hash table with linear probing. An empty slot has no segment.
type entries struct {
	slots []entry
	count int
}

func (t *entries) bytes() int { return entryBytes * len(t.slots) }

func (t *entries) home(e *entry) int {
	at, _ := bits.Mul64(binary.BigEndian.Uint64(e[:]), uint64(len(t.slots)))
	return int(at)
}

func (t *entries) after(at int) int {
	if at++; at == len(t.slots) {
		return 0
	}
	return at
}

// find gives the slot with an entry's name, or else the empty one where it belongs.
func (t *entries) find(e *entry) int {
	at := t.home(e)
	for t.slots[at].segment() != 0 && t.slots[at].name() != e.name() {
		at = t.after(at)
	}
	return at
}

// slotsFor leaves room to grow by a quarter.
func slotsFor(count int) int { return count + (count+1)/2 }

// apply takes entries one after another.
func (t *entries) apply(changes []byte) {
	most := t.count
	for at := 0; at < len(changes); at += entryBytes {
		if (*entry)(changes[at:]).segment() != 0 {
			most++
		}
	}
	if 100*most > 85*len(t.slots) {
		t.resize(slotsFor(most))
	}
	for at := 0; at < len(changes) && len(t.slots) > 0; at += entryBytes {
		t.set((*entry)(changes[at:]))
	}
	if len(t.slots) > 2*slotsFor(t.count) {
		t.resize(slotsFor(t.count))
	}
}

func (t *entries) set(e *entry) {
	at := t.find(e)
	switch isNew := t.slots[at].segment() == 0; {
	case e.segment() != 0 && isNew:
		t.slots[at] = *e
		t.count++
	case e.segment() != 0:
		t.slots[at] = *e
	case !isNew:
		t.remove(at)
	}
}

// remove moves later entries back, so that none has a hole between its home and itself.
func (t *entries) remove(hole int) {
	distance := func(from, to int) int { return (to - from + len(t.slots)) % len(t.slots) }
	for at := t.after(hole); t.slots[at].segment() != 0; at = t.after(at) {
		if distance(t.home(&t.slots[at]), at) >= distance(hole, at) {
			t.slots[hole], hole = t.slots[at], at
		}
	}
	t.slots[hole] = entry{}
	t.count--
}

func (t *entries) resize(slots int) {
	old := t.slots
	t.slots = make([]entry, slots)
	for i := range old {
		if old[i].segment() != 0 {
			t.slots[t.find(&old[i])] = old[i]
		}
	}
}

// image lists the entries, as apply takes them.
func (t *entries) image() []byte {
	image := make([]byte, 0, entryBytes*t.count)
	for i := range t.slots {
		if t.slots[i].segment() != 0 {
			image = append(image, t.slots[i][:]...)
		}
	}
	return image
}

// catalog is changed only under segments.committing.
type catalog struct {
	id     atomic.Pointer[shelfID] // nil until the shelf has a segment
	budget *CatalogBudget
	shards [catalogShards]catalogShard
	saved  savedCatalog
	loader loader
	// checked has each answer compared with the locator.
	checked bool
}

type catalogShard struct {
	mu sync.Mutex
	entries
	// away is true of one that is not in memory. It would then take about need bytes, or 0 if that is not known.
	away bool
	need int
}

// find gives 0 for a row that is not on the shelf.
func (c *catalog) find(key []byte) (segment uint64, known bool) {
	id := c.id.Load()
	if id == nil || id.table != key[0] {
		return 0, true
	}
	name := id.nameOf(key)
	s, e := &c.shards[name[0]], name.in(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == 0 {
		return 0, !s.away
	}
	return s.slots[s.find(&e)].segment(), true
}

// apply follows a batch that is durable. It may be given nil.
func (c *catalog) apply(changes *catalogChanges) {
	for i := 0; changes != nil && i < catalogShards; i++ {
		s := &c.shards[i]
		s.mu.Lock()
		if held := s.bytes(); !s.away {
			s.apply(changes[i])
			s.settle(c.budget, held)
		}
		s.mu.Unlock()
	}
}

// settle pays for a change of size, or else leaves memory. It needs mu.
func (s *catalogShard) settle(budget *CatalogBudget, held int) {
	if s.away = !budget.take(s.bytes()-held, budget.forShards()); s.away {
		budget.giveBack(held)
		s.need, s.entries = s.bytes(), entries{}
	}
}

func (c *catalog) close() {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		c.budget.giveBack(s.bytes())
		s.away, s.entries = true, entries{}
		s.mu.Unlock()
	}
}

// findShelved is catalog.find, which a strict store checks unless a flush is under way.
func (d *disk) findShelved(key []byte) (segment uint64, known bool) {
	if id := d.catalog.id.Load(); !d.catalog.checked || id == nil || id.table != key[0] || !d.segments.committing.TryLock() {
		return d.catalog.find(key)
	}
	defer d.segments.committing.Unlock()
	if segment, known = d.catalog.find(key); known && d.guard.err() == nil {
		r := newReader(d, key[0], singleRows)
		defer r.close()
		var located uint64
		_, found, err := r.locate(key)
		if found && r.isLocated && r.located.shelved {
			located = r.located.segment
		}
		invariant.Assert(err != nil || segment == located, "the catalog agrees with the locators")
	}
	return segment, known
}
