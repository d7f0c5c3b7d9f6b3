package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// The catalog is saved among the store's own rows, in the same batches as the locators. Each shard has an image, and then the
// changes since. Commits fold those into the images, one shard after another. So loading reads little more than the catalog itself,
// however many other rows the table has. None of this depends on what is in memory.

// catalogKey's row has the shelfID, the next shard to fold, and the number of the last row of changes.
// A shard's rows have its byte behind that, and then their numbers. That of an image is 0.
var catalogKey = []byte{ownTable, 'c'}

const (
	catalogHeadBytes = 1 + secretBytes + 1 + 8
	// changeRowBytes keeps changes out of blob files, where each would cost a read. Images go there, so that compactions leave them alone.
	changeRowBytes = (separateValues - 1) / entryBytes * entryBytes
	// Each byte of changes pays for writing foldRatio bytes of images, which keeps the changes at about that fraction of them.
	foldRatio         = 4
	changeRowOverhead = 32
	maxFoldsPerCommit = 16
	// loadBytes is how much of the catalog is loaded before a flush gets its turn.
	loadBytes = 4 << 10
	// repeatableLoads is how many shards a repeatable store loads in each flush.
	repeatableLoads = catalogShards / 2
)

type savedCatalog struct {
	lastRow  uint64
	nextFold byte
	// credit has been paid toward the next fold, which should write about imageBytes.
	credit, imageBytes int
}

func shardKey(shard byte, row uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{catalogKey[0], catalogKey[1], shard}, row)
}

// openCatalog leaves the shards on disk.
func (d *disk) openCatalog() error {
	head, closer, err := d.db.Get(catalogKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if len(head) != catalogHeadBytes || head[0] == ownTable {
		return fmt.Errorf("%w: the head of the catalog is not one", ErrDamaged)
	}
	c := &d.catalog
	c.id.Store(&shelfID{table: head[0], secret: [secretBytes]byte(head[1:])})
	c.saved = savedCatalog{nextFold: head[1+secretBytes], lastRow: binary.BigEndian.Uint64(head[2+secretBytes:])}
	for i := range c.shards {
		c.shards[i].away = true
	}
	return nil
}

// saveCatalog adds changes to their batch. It needs segments.committing.
func (d *disk) saveCatalog(b *pebble.Batch, changes *catalogChanges, mayFold bool) error {
	id, s := d.catalog.id.Load(), &d.catalog.saved
	if id == nil || changes == nil {
		return nil
	}
	before := s.lastRow
	for shard, rest := range changes {
		for len(rest) > 0 {
			n := min(len(rest), changeRowBytes)
			s.lastRow, s.credit = s.lastRow+1, s.credit+foldRatio*(n+changeRowOverhead)
			if err := b.Set(shardKey(byte(shard), s.lastRow), rest[:n], nil); err != nil {
				return err
			}
			rest = rest[n:]
		}
	}
	if s.lastRow == before {
		return nil
	}
	price := func() int { return max(s.imageBytes, d.segments.minBytes) }
	for n := 0; mayFold && n < maxFoldsPerCommit && s.credit >= price(); n++ {
		s.credit -= price()
		if err := d.fold(b, s.nextFold); err != nil {
			return err
		}
		s.nextFold++
	}
	s.credit = min(s.credit, maxFoldsPerCommit*price())
	return b.Set(catalogKey, catalogHead(id, s), nil)
}

func catalogHead(id *shelfID, s *savedCatalog) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{id.table}, id.secret[:]...), s.nextFold), s.lastRow)
}

// fold replaces a shard's durable rows with one image. The changes in the batch itself come after that.
func (d *disk) fold(b *pebble.Batch, shard byte) error {
	all, err := d.readShard(shard, func(key []byte) error {
		return b.Delete(key, nil)
	})
	d.catalog.saved.imageBytes = entryBytes * all.count
	s := &d.catalog.shards[shard]
	s.mu.Lock()
	s.need = all.bytes()
	s.mu.Unlock()
	if err != nil || all.count == 0 {
		return err
	}
	return b.Set(shardKey(shard, 0), all.image(), nil)
}

// readShard also shows the key of each row to passed, unless that is nil.
func (d *disk) readShard(shard byte, passed func(key []byte) error) (all entries, _ error) {
	err := d.readShards(func(r shardReader) (err error) {
		all, err = r.read(shard, passed)
		return err
	})
	return all, err
}

// shardReader sees the saved catalog as of one moment. It is quickest with the shards in order.
type shardReader struct{ rows *pebble.Iterator }

func (d *disk) readShards(with func(shardReader) error) error {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: shardKey(0, 0), UpperBound: shardKey(catalogShards-1, 1<<63)})
	if err != nil {
		return err
	}
	err = with(shardReader{it})
	return errors.Join(err, it.Close())
}

func (r shardReader) read(shard byte, passed func(key []byte) error) (all entries, err error) {
	it, end := r.rows, shardKey(shard, 1<<63)
	take := func() error {
		value, err := it.ValueAndErr()
		if err != nil {
			return err
		}
		if len(value)%entryBytes != 0 {
			return fmt.Errorf("%w: row %x of the catalog has %d bytes", ErrDamaged, it.Key(), len(value))
		}
		if all.apply(value); passed == nil {
			return nil
		}
		return passed(it.Key())
	}
	// The limit keeps Pebble from the deleted rows of later shards, but it may return a live one.
	for at := it.SeekGEWithLimit(shardKey(shard, 0), end); err == nil && at == pebble.IterValid && bytes.Compare(it.Key(), end) < 0; at = it.NextWithLimit(end) {
		err = take()
	}
	return all, errors.Join(err, it.Error())
}

// loader brings into memory the directories and shards that are not there, as far as the budget goes.
type loader struct {
	mu             sync.Mutex
	running, again bool
}

// startLoading follows the opening of a store, and whatever changes its files. A repeatable store loads only within its flushes.
func (d *disk) startLoading() {
	if d.catalog.id.Load() == nil {
		return
	}
	if d.repeatable {
		d.load(d.guard.working, repeatableLoads)
		return
	}
	l := &d.catalog.loader
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.again = true; !l.running {
		l.running = true
		d.tidier.busy.Go(func() {
			for l.goesOn() {
				d.load(d.tidier.ctx, catalogShards)
			}
		})
	}
}

func (l *loader) goesOn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running, l.again = l.again, false
	return l.running
}

func (d *disk) load(ctx context.Context, most int) {
	d.loadDirectories(ctx)
	var away []byte
	for i := 0; i < catalogShards && len(away) < most; i++ {
		if d.catalog.shards[i].wouldFit(d.catalog.budget) {
			away = append(away, byte(i))
		}
	}
	for len(away) > 0 && ctx.Err() == nil {
		var err error
		if away, err = d.loadSome(away); err != nil {
			d.guard.fail(fmt.Errorf("load the catalog: %w", err))
			return
		}
	}
}

// wouldFit is true of a shard that is away, if there is room for it twice. With less, it would soon leave again.
func (s *catalogShard) wouldFit(budget *CatalogBudget) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.away && budget.Used()+2*int64(s.need) < budget.forShards()
}

// loadSome takes the first of some shards, and more while those are small. A flush waits for that.
func (d *disk) loadSome(shards []byte) (rest []byte, _ error) {
	d.segments.committing.Lock()
	defer d.segments.committing.Unlock()
	if err := d.guard.err(); err != nil { // Pebble may show a batch that is not durable.
		return nil, err
	}
	err := d.readShards(func(r shardReader) error {
		for read := 0; len(shards) > 0 && read < loadBytes; shards = shards[1:] {
			s := &d.catalog.shards[shards[0]]
			if !s.wouldFit(d.catalog.budget) {
				continue
			}
			all, err := r.read(shards[0], nil)
			if err != nil {
				return err
			}
			s.mu.Lock()
			s.entries, read = all, read+all.bytes()
			s.settle(d.catalog.budget, 0)
			s.mu.Unlock()
		}
		return nil
	})
	return shards, err
}
