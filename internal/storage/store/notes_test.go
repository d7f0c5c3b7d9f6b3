package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// pair is a store that notes its writes, and one that takes them. Each flushes when it likes.
type pair struct {
	giver, taker *Store
	savepoints   []Savepoint
	removed      map[string]Removed
	appends      byte
}

func flushNow(t *rapid.T, s *Store) {
	f := s.Freeze()
	if err := f.Write(); err != nil {
		t.Fatal(err)
	}
	s.Finish(f)
}

func (p *pair) Check(*rapid.T) {}

func (p *pair) Put(t *rapid.T) {
	key, value := anyKey.Draw(t, "key"), anyValue.Draw(t, "value")
	if _, exists := p.giver.Get(key); exists || rapid.Bool().Draw(t, "put") {
		p.giver.Put(key, value)
	} else {
		p.giver.Insert(key, value)
	}
	if rapid.Bool().Draw(t, "keep") {
		p.giver.Keep(key)
	}
}

func (p *pair) Delete(t *rapid.T) { p.giver.Delete(anyKey.Draw(t, "key")) }

func (p *pair) Archive(t *rapid.T) {
	key := []byte{3, rapid.ByteMax(3).Draw(t, "name")}
	p.giver.Put(key, bytes.Repeat([]byte("history "), 3+int(p.appends%5)))
	p.giver.Archive(key)
}

func (p *pair) Append(t *rapid.T) {
	if p.appends++; p.appends == 0 {
		p.appends--
		t.Skip()
	}
	p.giver.Append([]byte{4, 'a' + rapid.ByteMax(1).Draw(t, "series"), 0, p.appends}, []byte("record"), 1)
}

func (p *pair) WriteBack(t *rapid.T) {
	key := anyKey.Draw(t, "key")
	_, existed := p.giver.Get(key)
	p.giver.WriteBack(key, anyValue.Draw(t, "value"), existed, rapid.Bool().Draw(t, "exists"))
}

func (p *pair) DeleteUnder(t *rapid.T) {
	key := anyKey.Draw(t, "key")
	p.removed[string(key)] = p.giver.DeleteUnder(key)
}

func (p *pair) PutBack(t *rapid.T) {
	if len(p.removed) == 0 {
		t.Skip()
	}
	key := rapid.SampledFrom(slices.Sorted(maps.Keys(p.removed))).Draw(t, "key")
	p.giver.PutBack([]byte(key), p.removed[key])
	delete(p.removed, key)
	p.savepoints = nil // Views undo in the opposite order.
}

func (p *pair) Savepoint(*rapid.T) { p.savepoints = append(p.savepoints, p.giver.Savepoint()) }

func (p *pair) RollBack(t *rapid.T) {
	if len(p.savepoints) == 0 {
		t.Skip()
	}
	p.savepoints = p.savepoints[:rapid.IntRange(1, len(p.savepoints)).Draw(t, "kept")]
	p.giver.RollBack(p.savepoints[len(p.savepoints)-1])
	clear(p.removed)
}

func (p *pair) FlushGiver(t *rapid.T) {
	flushNow(t, p.giver)
	p.savepoints, p.removed = nil, map[string]Removed{}
}

func (p *pair) FlushTaker(t *rapid.T) { flushNow(t, p.taker) }

func (p *pair) Take(t *rapid.T) {
	notes, ok := p.giver.EndNotes()
	if !ok {
		t.Fatal("the notes are void")
	}
	if err := p.taker.TakeNotes(notes, p.giver.Digest()); err != nil {
		t.Fatal(err)
	}
	want := contents(p.giver)
	maps.DeleteFunc(want, func(key, _ string) bool { return key[0] == localTable })
	if got := contents(p.taker); !maps.Equal(got, want) || p.taker.Digest() != p.giver.Digest() {
		t.Fatalf("the taker holds %q, want %q", got, want)
	}
	p.giver.BeginNotes(nil)
	p.savepoints, p.removed = nil, map[string]Removed{}
}

func TestTakenNotesGiveTheSameRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := &pair{giver: NewMemory(), taker: NewMemory(), removed: map[string]Removed{}}
		defer p.giver.Close()
		defer p.taker.Close()
		p.giver.BeginNotes(nil)
		t.Repeat(rapid.StateMachineActions(p))
		p.Take(t)
	})
}

func TestNotesAreVoidAfterAChangeThatTheyLack(t *testing.T) {
	for name, change := range map[string]func(*Store){
		"shed":         func(s *Store) { s.Shed(1, Slots{0, 1}) },
		"by order":     (*Store).VoidNotes,
		"past a hook":  func(s *Store) { s.table([]byte{1}).active.apply(&s.spares, replaced, []byte{1, 1}, nil) },
		"to a series":  func(s *Store) { s.table([]byte{4}).active.appended.add(3, []byte{4, 'a', 0, 1}, nil) },
		"then flushed": func(s *Store) { s.table([]byte{1}).restore([]byte{1, 0}, nil); s.Freeze() },
		"a long undo": func(s *Store) {
			p := s.Savepoint()
			s.Put([]byte{1, 1}, nil)
			s.Put([]byte{1, 2}, make([]byte, maxUndoneNoteBytes))
			s.RollBack(p)
		},
	} {
		s := NewMemory()
		s.BeginNotes(nil)
		s.Put([]byte{1, 0}, []byte("noted"))
		change(s)
		if _, ok := s.EndNotes(); ok {
			t.Errorf("%s: the notes are not void", name)
		}
		s.BeginNotes(nil)
		if _, ok := s.EndNotes(); !ok {
			t.Errorf("%s: the next notes are void too", name)
		}
		s.Close()
	}
}

func TestTakenRowsKeepTheirHints(t *testing.T) {
	giver, taker := NewMemory(), NewMemory()
	defer giver.Close()
	defer taker.Close()
	kept, archived := []byte{1, 1}, []byte{2, 1}
	giver.Shelve(2)
	giver.BeginNotes(nil)
	giver.Put(kept, nil)
	giver.Put(archived, nil)
	giver.Archive(archived)
	for i := range byte(2 * recentNotes) {
		giver.Put([]byte{3, i}, nil)
	}
	giver.Keep(kept)
	notes, _ := giver.EndNotes()
	must(taker.TakeNotes(notes, 0))
	row := func(key []byte) *row { return taker.table(key).active.get(hashOf(key), key) }
	if !row(kept).keep || row(kept).archived || !row(archived).archived || row([]byte{3, 0}).keep {
		t.Errorf("the rows are %+v and %+v", row(kept), row(archived))
	}
	if !taker.table(archived).shelved || taker.table(kept).shelved {
		t.Error("the taker shelves another table than the giver")
	}
}

func FuzzCheckNotes(f *testing.F) {
	s := NewMemory()
	s.BeginNotes(nil)
	s.Put([]byte{1, 1}, []byte("value"))
	s.Delete([]byte{1, 2})
	s.Append([]byte{4, 'a', 0, 1}, []byte("record"), 1)
	notes, _ := s.EndNotes()
	s.Close()
	for end := range len(notes) + 1 {
		f.Add(notes[:end])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := checkNotes(data); err != nil {
			if !errors.Is(err, errMalformedNotes) {
				t.Fatal(err)
			}
			return
		}
		for len(data) > 0 {
			var n note
			if n, data = parseNote(data); len(n.key) == 0 {
				t.Fatal("a note without a key has passed")
			}
		}
	})
}
