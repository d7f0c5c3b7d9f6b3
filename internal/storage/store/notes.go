package store

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// A store can note the writes that reach its active layers, so that another with the same rows can repeat them, whatever
// either has flushed. Overlays keep most short-lived rows from getting that far. journal/design/rows.md has the reasons.
//
// The layers count their changes, and the notes count those that they know of. If the two differ, the notes are void.
// So a new way to write that bypasses this file costs speed, and never a row.
//
// A note is a kind with flags, a shape, the lengths of its key and value, and those two.
const (
	noteHeader = 1 + 1 + 2 + 4
	kindBits   = 3
	// writesNothing marks a note that was undone, or that has only a hint.
	writesNothing = 1 << 2

	// A hint follows its row's write closely, so it is looked for among the last recentNotes.
	recentNotes = 4
	// An undo passes over at most maxUndoneNoteBytes of notes, and otherwise voids them.
	maxUndoneNoteBytes = 64 << 10
)

// hint says how a row will be used. No answer depends on it.
type hint byte

const (
	keepHint hint = writesNothing << (iota + 1)
	archiveHint
	// shelveHint is for a whole table.
	shelveHint
)

// hint marks the row that was just written under a key.
func (s *Store) hint(t *table, key []byte, h hint) {
	t.mark(t.active.get(hashOf(key), key), h)
	s.notes.addHint(key, h)
}

func (t *table) mark(r *row, h hint) {
	if h&keepHint != 0 {
		r.keep, t.cached = true, true
	}
	if h&archiveHint != 0 {
		t.setShape(singleRows)
		r.archived, r.keep = true, false
	}
}

type notes struct {
	on, void bool
	data     []byte
	// recent has the places of the last notes, of which there are count.
	recent [recentNotes]int
	count  int
	// changes is what the layers should have counted, and kept is as of the beginning.
	changes uint64
	kept    *[ownTable]Slots
}

// BeginNotes ends all savepoints, and notes every later write outside table 0. The notes overwrite the buffer, which may be nil.
func (s *Store) BeginNotes(buffer []byte) {
	s.DropNotes()
	s.Forget()
	s.writeBackAll()
	s.notes = notes{on: true, data: buffer[:0], changes: s.countChanges(), kept: new(s.kept)}
}

// EndNotes ends all savepoints, and gives the notes, with all that the overlays have changed. They are of no use unless ok.
func (s *Store) EndNotes() (data []byte, ok bool) {
	s.Forget()
	s.writeBackAll()
	n := s.notes
	for id, t := range s.tables {
		if t != nil && t.shelved { // The other store may not have executed any entry since it was opened.
			n.append(writesNothing|byte(shelveHint), noHistory, tableStart(id), nil)
		}
	}
	s.DropNotes()
	return n.data, n.on && !n.void && n.changes == s.countChanges() && *n.kept == s.kept
}

// DropNotes stops noting.
func (s *Store) DropNotes() { s.notes = notes{} }

// VoidNotes is for a change that another store could not repeat from the rows alone.
func (s *Store) VoidNotes() { s.notes.void = true }

// NotedBytes is the size of the notes so far.
func (s *Store) NotedBytes() int { return len(s.notes.data) }

func (s *Store) countChanges() (n uint64) {
	for _, t := range s.tables[localTable+1:] {
		if t != nil {
			n += t.active.changes + t.active.appended.changes
		}
	}
	return n
}

func (n *notes) covers(key []byte) bool { return n.on && key[0] != localTable }

// add notes one change of a layer, and gives the note's place.
func (n *notes) add(k kind, of shape, key, value []byte) (at int) {
	if !n.covers(key) {
		return 0
	}
	n.changes++
	return n.append(byte(k), of, key, value)
}

func (n *notes) append(flags byte, of shape, key, value []byte) (at int) {
	at = len(n.data)
	n.recent[n.count%recentNotes] = at
	n.count++
	head := uint64(flags) | uint64(of)<<8 | uint64(len(key))<<16 | uint64(len(value))<<32
	n.data = append(append(binary.LittleEndian.AppendUint64(n.data, head), key...), value...)
	return at
}

func (n *notes) addHint(key []byte, h hint) {
	if !n.covers(key) {
		return
	}
	for i := n.count - 1; i >= max(n.count-recentNotes, 0); i-- {
		at := n.recent[i%recentNotes]
		if noted, _ := parseNote(n.data[at:]); bytes.Equal(noted.key, key) {
			n.data[at] |= byte(h)
			return
		}
	}
	n.append(writesNothing|byte(h), noHistory, key, nil)
}

// undo notes that a layer has taken a key back to what it was before the note at some place.
func (n *notes) undo(key []byte, from int) {
	if !n.covers(key) {
		return
	}
	n.changes++
	n.void = n.void || len(n.data)-from > maxUndoneNoteBytes
	for rest := n.data[from:]; len(rest) > 0 && !n.void; {
		noted, next := parseNote(rest)
		if bytes.Equal(noted.key, key) {
			rest[0] = writesNothing
		}
		rest = next
	}
}

type note struct {
	flags      byte
	shape      shape
	key, value []byte
}

func (n *note) kind() kind { return kind(n.flags & kindBits) }

func noteSizes(data []byte) (key, value uint64) {
	head := binary.LittleEndian.Uint64(data)
	return uint64(uint16(head >> 16)), head >> 32
}

func parseNote(data []byte) (_ note, rest []byte) {
	key, value := noteSizes(data)
	body := data[noteHeader:]
	return note{data[0], shape(data[1]), body[:key], body[key : key+value]}, body[key+value:]
}

var errMalformedNotes = errors.New("the notes of another store are malformed")

func checkNotes(data []byte) error {
	for len(data) > 0 {
		if len(data) < noteHeader {
			return errMalformedNotes
		}
		if key, value := noteSizes(data); key == 0 || key+value > uint64(len(data)-noteHeader) {
			return errMalformedNotes
		}
		var n note
		if n, data = parseNote(data); n.key[0] == localTable || n.key[0] == ownTable || n.kind() == appended && n.shape.series(n.key) == nil {
			return errMalformedNotes
		}
	}
	return nil
}

// TakeNotes repeats the writes of a store that had the same rows when it began its notes, and takes the digest that it had at their
// end. The overlays must not be used again. After an error, nothing has changed.
func (s *Store) TakeNotes(data []byte, digest uint64) error {
	if err := checkNotes(data); err != nil {
		return err
	}
	s.Forget()
	s.writeBackAll()
	s.overlays = nil
	for _, t := range s.tables {
		if t != nil {
			t.overlays = nil
		}
	}
	var group [32]note // Their slots wait for memory together.
	var hashes [len(group)]uint64
	for len(data) > 0 {
		n := 0
		for ; n < len(group) && len(data) > 0; n++ {
			if group[n], data = parseNote(data); group[n].kind() != appended {
				hashes[n] = hashOf(group[n].key)
				s.table(group[n].key).active.warmSlot(hashes[n])
			}
		}
		for i := range n {
			s.takeNote(&group[i], hashes[i])
		}
		if len(s.spares.retired) >= maxSpares {
			s.Recycle()
		}
	}
	s.Recycle()
	s.digest = digest
	return nil
}

func (s *Store) takeNote(n *note, hash uint64) {
	t := s.table(n.key)
	var before, after *row
	switch {
	case hint(n.flags)&shelveHint != 0:
		s.Shelve(n.key[0])
	case n.flags&writesNothing != 0:
		after = t.active.get(hash, n.key)
	case n.kind() == appended:
		t.setShape(n.shape)
		s.dirty += t.active.appended.add(len(n.shape.series(n.key)), n.key, n.value).size()
	default:
		before, after = t.active.applyHashed(&s.spares, n.kind(), hash, n.key, n.value)
		s.dirty += after.size() - before.size()
		s.spares.retire(before)
	}
	if after.exists() {
		t.mark(after, hint(n.flags))
	}
}
