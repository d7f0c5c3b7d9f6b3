package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// Survey is a log as a person wants to read it: it changes nothing, and goes on past damage. So it does
// not trust the manifest for where things lie, but finds every record that has an intact header.
type Survey struct {
	// The log has the entries from First to Last.
	First, Last        uint64
	Term, Vote, Commit uint64
	// Damage is that of the folder as a whole.
	Damage error

	folder  folder
	salt    uint32
	records []located // those that count, in order

	// own is the last Write that was found, and next its sequel.
	own     revision
	next    sequel
	unfiled []*raftpb.Entry // those that AddShared has found
	// accounts are those of a shared log, once they have been asked for.
	accounts map[Name]*account
}

type located struct {
	header
	file   uint64
	offset int64
	next   sequel
}

// Holds tells whether a folder with these files is a log.
func Holds(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return name == manifestName || strings.HasSuffix(name, segmentSuffix) })
}

// NewSurvey reads all of the log's files once.
func NewSurvey(fs vfs.FS, dir string) (*Survey, error) {
	s := &Survey{folder: folder{fs, dir}}
	manifest, err := s.folder.readFile(manifestName, 0, toEnd)
	if err != nil {
		return nil, err
	}
	l, err := decodeLayout(manifest)
	if err != nil && (!errors.Is(err, ErrDamaged) || len(manifest) < prefixSize+4) {
		return nil, err
	}
	s.salt = byteOrder.Uint32(manifest[prefixSize:]) // of a damaged manifest too, in the hope that it is intact
	segments, unlisted := s.folder.segments()
	s.Damage = errors.Join(err, unlisted, checkSizes(l.needs(), segments))
	s.own, s.next = l.revision(), l.sequel
	s.replay(l.summary, s.findRecords(segments))
	return s, nil
}

func (s *Survey) findRecords(segments []segment) (found []located) {
	for _, segment := range segments {
		buf, err := s.folder.readFile(segmentName(segment.File), 0, toEnd)
		s.Damage = errors.Join(s.Damage, err)
		for offset := 0; offset < len(buf); offset += blockSize {
			if h, ok := decodeHeader(buf[offset:], s.salt); ok {
				found = append(found, located{h, segment.File, int64(offset), decodeSequel(h, buf[offset:])})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b located) int { return cmp.Compare(a.Write, b.Write) })
	return found
}

// replay keeps the records that no later one has replaced. The manifest knows better if the newest are lost.
func (s *Survey) replay(end summary, found []located) {
	var previous header
	for _, r := range found {
		if r.Write == previous.Write && previous.Final { // left of a torn write that had the same number
			continue
		}
		previous = r.header
		for len(s.records) > 0 && s.records[len(s.records)-1].First >= r.First {
			s.records = s.records[:len(s.records)-1]
		}
		s.records = append(s.records, r)
		if r.Write >= end.Writes {
			end.State, end.Last = r.State, r.last()
			s.own, s.next = revision{r.Write, r.Sum}, r.next
		}
	}
	s.endAt(end.State, end.Last)
}

func (s *Survey) endAt(end state, last uint64) {
	s.First, s.Last = end.Base+1, last
	s.Term, s.Vote, s.Commit = end.Term, end.Vote, end.Commit
}

// IsShared tells a node's shared log from a replica's, which always has a term.
func (s *Survey) IsShared() bool { return s.Term == 0 }

// GoesOn tells whether the log's newest Writes may be in its node's shared log, as they may while that runs or after a crash.
func (s *Survey) GoesOn() bool { return s.next.Shared }

// AddShared adds the Writes that a shared log has of this one, and reports whether that is the one in which this goes on.
func (s *Survey) AddShared(shared *Survey) bool {
	if !s.GoesOn() || s.next.Salt != shared.salt {
		return false
	}
	s.Damage = errors.Join(s.Damage, shared.CheckNotes())
	for _, a := range shared.accounts {
		if a.after == s.own && a.writes > 0 && a.first == s.Last+1 { // A revision has a salted checksum, and so names its log.
			s.unfiled = a.entries
			s.endAt(a.state, a.last())
		}
	}
	return true
}

// CheckNotes reads a shared log's entries, and returns all of its damage.
func (s *Survey) CheckNotes() error {
	if s.accounts == nil {
		s.accounts = map[Name]*account{}
		for e, err := range s.Entries(0, s.Last) {
			if err == nil {
				err = replayNote(s.accounts, e)
			}
			s.Damage = errors.Join(s.Damage, err)
		}
	}
	if s.Damage != nil {
		return fmt.Errorf("the node's log %s: %w", s.folder.dir, s.Damage)
	}
	return nil
}

// Entries yields those from one index to another, and in their places an error for any that cannot be read.
func (s *Survey) Entries(from, to uint64) iter.Seq2[*raftpb.Entry, error] {
	return func(yield func(*raftpb.Entry, error) bool) {
		for e, err := range s.filed(from, min(to, s.Last-uint64(len(s.unfiled)))) {
			if !yield(e, err) {
				return
			}
		}
		for _, e := range s.unfiled {
			if from <= e.GetIndex() && e.GetIndex() <= to && !yield(e, nil) {
				return
			}
		}
	}
}

func (s *Survey) filed(from, to uint64) iter.Seq2[*raftpb.Entry, error] {
	return func(yield func(*raftpb.Entry, error) bool) {
		next := max(from, s.First)
		for i, r := range s.records {
			last := min(to, r.last())
			if i+1 < len(s.records) {
				last = min(last, s.records[i+1].First-1)
			}
			if lost := min(r.First-1, to); next <= lost {
				err := damaged("no record has entries %d to %d, which belong before offset %d of %s", next, lost, r.offset, segmentName(r.file))
				if !yield(nil, err) {
					return
				}
				next = lost + 1
			}
			if next <= last {
				if !s.yieldRecord(r, next, last, yield) {
					return
				}
				next = last + 1
			}
		}
		if next <= to {
			yield(nil, damaged("no record has entries %d to %d", next, to))
		}
	}
}

func (s *Survey) yieldRecord(r located, from, to uint64, yield func(*raftpb.Entry, error) bool) bool {
	buf, err := s.folder.readFile(segmentName(r.file), r.offset, r.offset+r.size())
	if err != nil {
		return yield(nil, err)
	}
	h, body, ok := decodeRecord(buf, s.salt)
	var entries []*raftpb.Entry
	if ok && h == r.header {
		entries, _ = decodeEntries(nil, h, body)
	}
	if len(entries) != int(r.Count) {
		return yield(nil, damaged("the record of entries %d to %d, at offset %d of %s, fails its checksum", from, to, r.offset, segmentName(r.file)))
	}
	for _, e := range entries[from-r.First : to+1-r.First] {
		if !yield(e, nil) {
			return false
		}
	}
	return true
}
