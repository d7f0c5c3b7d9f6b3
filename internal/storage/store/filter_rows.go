package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// Filters are saved as rows of the store's own table, in the batch of the flush that changes them. So no crash, checkpoint or clone
// can have the one without the other. A flush touches most pieces, so it writes a note of the keys that it has added, and only a few pieces.

// filtersKey's row lists the tables with filters, each with 1 if that is saved. It begins as the stamp does. A build that knows
// no such rows changes only the stamp, which voids them all.
var filtersKey = []byte{ownTable, 'f'}

const (
	// A piece's row is named by its id, and a note's by its flush.
	noteRow, pieceRow = 'n', 'p'
	// A flush saves so many bytes of pieces for each that it notes. The notes that are needed are then that many times smaller than the filter.
	savesPerNote = 4
	// A filter may have been saved by a node with far more memory. So it is fitted to the budget while it is read, after so many pieces.
	piecesPerFit = 32
	// maxLoadWait is how long a store's opening waits for its filters. Until one is loaded, its table's files are asked.
	maxLoadWait = 10 * time.Millisecond
)

var errBadFilterRow = errors.New("a row of a filter makes no sense")

func filterRowKey(table, kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(slices.Clip(filtersKey), table, kind), number)
}

// filters are those of one disk.
type filters struct {
	of        [ownTable]atomic.Pointer[filter]
	budget    *FilterBudget
	pieceKeys int
	strict    bool
	loading   sync.WaitGroup
	closed    atomic.Bool
}

// listHead is what a list that is of these rows begins with.
func (d *disk) listHead(digest uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.flushes), digest)
}

// findFilters loads none of them.
func (d *disk) findFilters(opts Options, digest uint64) error {
	all := &d.filters
	all.budget, all.pieceKeys = cmp.Or(opts.Filters, NewFilterBudget(defaultFilterBytes)), max(cmp.Or(opts.FilterPieceKeys, defaultPieceKeys), 2)
	all.strict = opts.Strict && opts.FilterPieceKeys > 0
	value, closer, err := d.db.Get(filtersKey) // Unlike a scan, this stops at the newest file.
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	list, isCurrent := bytes.CutPrefix(value, d.listHead(digest))
	for ; isCurrent && len(list) >= 2 && list[0] != ownTable; list = list[2:] {
		d.newFilter(list[0]).isSaved.Store(list[1] == 1)
	}
	return closer.Close()
}

func (d *disk) newFilter(table byte) *filter {
	f := &filter{disk: d, table: table}
	d.filters.of[table].Store(f)
	return f
}

// loadFilters works beside the loop. A repeatable store loads each filter when it first uses its table,
// or a borrowed one when it first flushes that.
func (d *disk) loadFilters() {
	if d.repeatable {
		return
	}
	needed := false
	for table := range d.filters.of {
		if f := d.filters.of[table].Load(); f != nil {
			needed = needed || f.borrowed.Load() == nil
			d.filters.loading.Go(f.load)
		}
	}
	if !needed {
		return
	}
	loaded := make(chan struct{})
	go func() {
		d.filters.loading.Wait()
		close(loaded)
	}()
	select {
	case <-loaded:
	case <-time.After(maxLoadWait):
	}
}

func (all *filters) close() {
	all.closed.Store(true)
	all.loading.Wait()
	for table := range all.of {
		if f := all.of[table].Load(); f != nil {
			f.account(nil)
		}
	}
}

// filterRows are for a flush's batch. A nil value deletes.
type filterRows struct {
	rows  []Row
	bytes int
}

func (r *filterRows) set(key, value []byte) {
	r.rows, r.bytes = append(r.rows, Row{key, value}), r.bytes+batchOverhead+len(key)+len(value)
}

func (r *filterRows) addTo(b *pebble.Batch) (err error) {
	slices.SortStableFunc(r.rows, func(a, b Row) int { return bytes.Compare(a.Key, b.Key) })
	for _, row := range r.rows {
		if row.Value == nil {
			err = errors.Join(err, b.Delete(row.Key, nil))
		} else {
			err = errors.Join(err, b.Set(row.Key, row.Value, nil))
		}
	}
	return err
}

// followFilters is given every flush, before it is written.
func (d *disk) followFilters(flush *Flush) (out filterRows, err error) {
	for _, p := range slices.Concat(flush.parts, flush.unwritten) {
		switch f := d.filters.of[p.table].Load(); {
		case f == nil:
		case p.shape.hasSeries(): // Pebble lacks most of its keys.
			f.load()
			f.account(nil)
			d.filters.of[p.table].Store(nil)
			err = f.wipe(&out)
		case flush.disk != d:
			f.noteUnloaded(p.rows, &out)
		default:
			err = f.follow(p, flush.kept[p.table], &out)
		}
		if err != nil {
			return out, err
		}
	}
	var list []byte
	for table := range d.filters.of {
		if f := d.filters.of[table].Load(); f != nil && f.isSaved.Load() {
			list = append(list, f.table, 1)
		} else if f != nil {
			list = append(list, f.table, 0)
		}
	}
	if list != nil {
		out.set(filtersKey, append(d.listHead(flush.digest), list...))
	}
	return out, nil
}

// noteUnloaded is for the flushes that complete a clone, which cannot wait for a large filter.
func (f *filter) noteUnloaded(rows []*row, out *filterRows) {
	if !f.isSaved.Load() {
		return
	}
	var notes []byte
	for _, r := range rows {
		if r.exists() {
			notes = appendNote(notes, 0, r.key(), 1, 0, []uint32{fingerprint(xxhash.Sum64(r.key()))})
		}
	}
	if notes != nil {
		out.set(filterRowKey(f.table, noteRow, f.disk.flushes), notes)
	}
}

// wipe deletes the rows of the table's earlier filters.
func (f *filter) wipe(out *filterRows) error {
	return f.disk.eachRow(filterRowKey(f.table, 0, 0), filterRowKey(f.table, 0xFF, 0), func(key, _ []byte) error {
		out.set(bytes.Clone(key), nil)
		return nil
	})
}

// save writes the new pieces, some whose notes are the oldest, and the notes of the others.
func (f *filter) save(pieces []*piece, out *filterRows) error {
	if !f.isSaved.Load() {
		if len(pieces) == 1 {
			return nil
		}
		if err := f.wipe(out); err != nil {
			return err
		}
		f.isSaved.Store(true)
	}
	now := f.disk.flushes
	write := func(p *piece) int {
		p.savedAt, p.notedAt, p.isFolded, p.note = now, 0, false, nil
		value := p.appendTo(nil)
		out.set(filterRowKey(f.table, pieceRow, p.id), value)
		return len(value)
	}
	var noted []*piece
	f.saveCredit = min(f.saveCredit, 0)
	for _, p := range pieces {
		if p.savedAt == 0 {
			write(p)
		} else if p.note != nil || p.notedAt != 0 {
			p.notedAt, noted, f.saveCredit = cmp.Or(p.notedAt, now), append(noted, p), f.saveCredit+savesPerNote*len(p.note)
		}
	}
	slices.SortStableFunc(noted, func(a, b *piece) int { return cmp.Compare(a.notedAt, b.notedAt) })
	for ; len(noted) > 0 && f.saveCredit > 0; noted = noted[1:] {
		f.saveCredit -= write(noted[0])
	}
	for ; len(f.notes) > 0 && (len(noted) == 0 || f.notes[0] < noted[0].notedAt); f.notes = f.notes[1:] {
		out.set(filterRowKey(f.table, noteRow, f.notes[0]), nil)
	}
	var notes []byte
	for _, p := range noted {
		notes, p.note = append(notes, p.note...), nil
	}
	if notes != nil {
		f.notes = append(f.notes, now)
		out.set(filterRowKey(f.table, noteRow, now), notes)
	}
	return nil
}

// load returns once the filter has an index. What cannot be read is built again. The filter may be nil.
func (f *filter) load() {
	if f == nil {
		return
	}
	f.loading.Do(func() {
		if f.isSaved.Load() {
			pieces, err := f.read()
			if err == nil {
				f.publish(pieces, nil, f.disk.purger.kept(f.table))
				return
			} else if errors.Is(err, errBadFilterRow) {
				f.disk.guard.log.Warn("a filter will be built again", "table", f.table, "error", err)
			}
			f.isSaved.Store(false)
			f.account(nil)
		}
		pieces := []*piece{{start: string(tableStart(int(f.table)))}}
		f.notes, f.scanCredit = nil, scansPerRow*f.disk.filters.pieceKeys
		kept := f.disk.purger.kept(f.table)
		if built, err := f.renew(pieces, nil, kept, new(filterRows)); err == nil {
			pieces = built
		}
		f.publish(pieces, nil, kept)
	})
}

func (f *filter) read() (pieces []*piece, err error) {
	each := func(kind byte, visit func(number uint64, value []byte) error) error {
		from := filterRowKey(f.table, kind, 0)
		return f.disk.eachRow(from, filterRowKey(f.table, kind, math.MaxUint64), func(key, value []byte) error {
			if f.disk.filters.closed.Load() {
				return pebble.ErrClosed
			} else if len(key) != len(from) {
				return errBadFilterRow
			}
			return visit(binary.BigEndian.Uint64(key[len(key)-8:]), value)
		})
	}
	err = each(pieceRow, func(id uint64, value []byte) error {
		p, err := parsePiece(id, value)
		if err != nil {
			return err
		}
		if pieces, f.lastID = append(pieces, p), id; len(pieces)%piecesPerFit == 0 {
			f.fit(pieces)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	byID := map[uint64]*piece{}
	for _, p := range pieces {
		byID[p.id] = p
	}
	slices.SortFunc(pieces, func(a, b *piece) int { return cmp.Compare(a.start, b.start) })
	if len(pieces) == 0 || pieces[0].start != string(tableStart(int(f.table))) {
		return nil, errBadFilterRow
	}
	x := newPieceIndex(pieces)
	return pieces, each(noteRow, func(flush uint64, notes []byte) error {
		f.notes = append(f.notes, flush)
		return x.replay(byID, flush, notes)
	})
}

// replay passes over the notes of pieces that have been saved or replaced since.
func (x *pieceIndex) replay(byID map[uint64]*piece, flush uint64, notes []byte) error {
	for in := (fields{rest: notes}); len(in.rest) > 0; {
		id, key, held, deleted, marks := in.number(), in.bytes(), in.count(), in.count(), in.bytes()
		if in.isBad || len(marks)%4 != 0 {
			return errBadFilterRow
		}
		p := byID[id]
		if id == 0 {
			p = x.find(key)
		}
		if p == nil || p.savedAt >= flush {
			continue
		}
		p.held, p.deleted, p.notedAt = p.held+held, p.deleted+deleted, cmp.Or(p.notedAt, flush)
		for ; len(marks) > 0; marks = marks[4:] {
			p.add(binary.LittleEndian.Uint32(marks))
		}
	}
	return nil
}

// appendNote is for the piece with an id or, if that is 0, with a key.
func appendNote(to []byte, id uint64, key []byte, held, deleted int, marks []uint32) []byte {
	to = append(appendNumbers(to, id, uint64(len(key))), key...)
	to = appendNumbers(to, uint64(held), uint64(deleted), 4*uint64(len(marks)))
	for _, mark := range marks {
		to = binary.LittleEndian.AppendUint32(to, mark)
	}
	return to
}

func (p *piece) appendTo(to []byte) []byte {
	to = appendNumbers(to, p.savedAt, uint64(p.held), uint64(p.deleted), uint64(p.kept.From), uint64(p.kept.End), uint64(len(p.start)))
	to = slices.Grow(appendNumbers(append(to, p.start...), 8*uint64(len(p.words))), 8*len(p.words))
	for i := range p.words {
		to = binary.LittleEndian.AppendUint64(to, p.words[i].Load())
	}
	return to
}

func parsePiece(id uint64, value []byte) (*piece, error) {
	in := fields{rest: value}
	p := &piece{
		id: id, savedAt: in.number(), held: in.count(), deleted: in.count(), kept: Slots{uint16(in.number()), uint16(in.number())}, start: string(in.bytes()),
	}
	words := in.bytes()
	if in.isBad || len(in.rest) > 0 || len(words)%8 != 0 {
		return nil, errBadFilterRow
	}
	p.words = make([]atomic.Uint64, len(words)/8)
	for i := range p.words {
		p.words[i].Store(binary.LittleEndian.Uint64(words[8*i:]))
	}
	return p, nil
}

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, n)
	}
	return to
}

// fields reads what appendNumbers wrote, and bytes that follow their length.
type fields struct {
	rest  []byte
	isBad bool
}

func (in *fields) number() uint64 {
	n, size := binary.Uvarint(in.rest)
	in.rest, in.isBad = in.rest[max(size, 0):], in.isBad || size <= 0
	return n
}

func (in *fields) count() int { return int(min(in.number(), math.MaxInt32)) }

func (in *fields) bytes() (b []byte) {
	size := in.count()
	if size > len(in.rest) {
		size, in.isBad = 0, true
	}
	b, in.rest = in.rest[:size], in.rest[size:]
	return b
}

// eachRow visits Pebble's rows in [from, to).
func (d *disk) eachRow(from, to []byte, visit func(key, value []byte) error) error {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for more := it.First(); more && err == nil; more = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key(), value)
		}
	}
	return errors.Join(err, it.Close())
}

// kept gives the slots that a table has durably kept.
func (p *purger) kept(table byte) Slots {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, of := range p.purges {
		if of.table == table {
			return of.kept
		}
	}
	return Slots{}
}
