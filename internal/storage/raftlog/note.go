package raftlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
)

// SharedFormat is the first in which a node has a shared log. It is the term of that log's entries.
const SharedFormat = 9

// change is the effect of one or more Writes.
type change struct {
	state   state
	first   uint64 // entries replace everything from this index on
	entries []*raftpb.Entry
}

func (c change) last() uint64 { return c.first + uint64(len(c.entries)) - 1 }

// then returns what both changes do, one after the other.
func (c change) then(next change) change {
	if from := max(c.first, next.state.Base+1); from < next.first {
		next.first, next.entries = from, slices.Concat(c.entries[from-c.first:next.first-c.first], next.entries)
	}
	return next
}

// revision is the last Write in a Log's own files.
type revision struct {
	Writes uint64
	Sum    uint32
}

// forgotten stands for a Write that the files never got, so they are refused as too old.
func (r revision) forgotten() revision { return revision{Writes: r.Writes + 1} }

// sequel ends each Write to a Log's own files. It says whether later ones may be in a shared log, and if so in which, and after which note.
type sequel struct {
	Shared bool
	Salt   uint32
	Index  uint64
}

var sequelSize = binary.Size(sequel{})

// account is what the shared log has of one Log: the Writes that follow a revision of its own files. They only append.
// An account without Writes is kept too, since it shows older files to be old.
type account struct {
	after  revision
	writes uint64
	change

	// at is no later than its first note, or 0 while it has none.
	at uint64
	// carried is the size of that note, if it was written for the account as a whole.
	carried int64
}

func (a *account) add(c change, writes uint64) {
	if a.writes == 0 {
		a.first = c.first
	}
	a.writes, a.state, a.entries = writes, c.state, append(a.entries, c.entries...)
}

func (a *account) clone() account {
	c := *a
	c.entries = slices.Clone(a.entries)
	return c
}

// note is an entry of the shared log. It has an account's Writes after the first from, up to the first to.
type note struct {
	name     Name
	after    revision
	from, to uint64
	change
}

// enter adds a note that lies at or after an index to its account.
func enter(accounts map[Name]*account, n note, at uint64) {
	a := accounts[n.name]
	switch {
	case n.from == 0:
		a = &account{after: n.after, at: at}
		accounts[n.name] = a
	case a == nil || a.after != n.after || a.writes != n.from || n.first != a.last()+1:
		// The account's first notes have been dropped, so a later one begins it anew. Until then nothing can be opened with it.
		accounts[n.name] = &account{after: n.after.forgotten(), at: at}
		return
	}
	a.add(n.change, n.to)
}

func replayNote(accounts map[Name]*account, e *raftpb.Entry) error {
	if e.GetTerm() != SharedFormat {
		if err := format.Check("it", uint32(e.GetTerm())); err != nil {
			return err
		}
	}
	n, ok := decodeNote(e.GetData())
	if !ok {
		return damaged("note %d cannot be decoded", e.GetIndex())
	}
	enter(accounts, n, e.GetIndex())
	return nil
}

// A note is these numbers as varints. Then each entry has three more, its term, type and length, and its data.
const noteNumbers = 12

func (n note) appendTo(buf []byte) []byte {
	s := n.state
	for _, number := range [noteNumbers]uint64{
		uint64(n.name.Group), n.name.Disk, n.after.Writes, uint64(n.after.Sum), n.from, n.to, s.Term, s.Vote, s.Commit, s.Base, s.BaseTerm, n.first,
	} {
		buf = binary.AppendUvarint(buf, number)
	}
	for _, e := range n.entries {
		for _, number := range [...]uint64{e.GetTerm(), uint64(e.GetType()), uint64(len(e.GetData()))} {
			buf = binary.AppendUvarint(buf, number)
		}
		buf = append(buf, e.GetData()...)
	}
	return buf
}

// decodeNote copies the entries' data, so that the few which still count do not keep all that was read in memory.
func decodeNote(buf []byte) (n note, ok bool) {
	ok = true
	next := func() uint64 {
		number, size := binary.Uvarint(buf)
		ok, buf = ok && size > 0, buf[max(size, 0):]
		return number
	}
	n.name, n.after = Name{uint32(next()), next()}, revision{next(), uint32(next())}
	n.from, n.to = next(), next()
	n.state, n.first = state{next(), next(), next(), next(), next()}, next()
	for ok && len(buf) > 0 {
		e := &raftpb.Entry{Index: new(n.last() + 1), Term: new(next()), Type: new(raftpb.EntryType(next()))}
		size := next()
		if size > uint64(len(buf)) {
			return n, false
		} else if size > 0 {
			e.Data = bytes.Clone(buf[:size])
		}
		n.entries, buf = append(n.entries, e), buf[size:]
	}
	return n, ok
}

// noteBuffer holds the notes of one write, in memory that the next reuses.
type noteBuffer struct {
	data []byte
	ends []int
	list []*raftpb.Entry
}

func (b *noteBuffer) reset() {
	if b.data, b.ends = b.data[:0], b.ends[:0]; cap(b.data) > maxIdleBufferBytes {
		*b = noteBuffer{}
	}
}

func (b *noteBuffer) add(n note) (size int) {
	start := len(b.data)
	b.data = n.appendTo(b.data)
	b.ends = append(b.ends, len(b.data))
	return len(b.data) - start
}

// entries numbers the notes from first on.
func (b *noteBuffer) entries(first uint64) []*raftpb.Entry {
	for len(b.list) < len(b.ends) {
		b.list = append(b.list, &raftpb.Entry{Index: new(uint64), Term: new(uint64(SharedFormat))})
	}
	start := 0
	for i, end := range b.ends {
		*b.list[i].Index, b.list[i].Data, start = first+uint64(i), b.data[start:end], end
	}
	return b.list[:len(b.ends)]
}
