package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// HardState returns the newest hard state. After a restart its Commit may be
// older than the one last staged.
func (l *Log) HardState() *raftpb.HardState {
	s := l.state
	return &raftpb.HardState{Term: &s.Term, Vote: &s.Vote, Commit: &s.Commit}
}

// FirstIndex is as in raft.Storage. It never fails.
func (l *Log) FirstIndex() (uint64, error) { return l.state.Base + 1, nil }

// LastIndex is as in raft.Storage. It never fails.
func (l *Log) LastIndex() (uint64, error) { return l.last, nil }

// Term is as in raft.Storage. It never reads the disk.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.state.Base:
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	case index == l.state.Base:
		return l.state.BaseTerm, nil
	case index >= l.tailStart():
		return l.tail[index-l.tailStart()].GetTerm(), nil
	}
	s, _ := l.disk.locate(index)
	return s.Term, nil
}

// Entries is as in raft.Storage, but may stop short of maxSize when it has to
// read the disk. Such a read can fail, with ErrDamaged or an I/O error. Raft
// panics on those, so the caller must catch them first.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.state.Base {
		return nil, raft.ErrCompacted
	}
	if hi > l.last+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	for read := int64(0); lo < hi && read < maxReadBytes; {
		run, first := l.tail, l.tailStart()
		if lo < first {
			s, last := l.disk.locate(lo)
			stored, err := l.disk.read(s, last)
			if err != nil {
				return nil, fmt.Errorf("read entry %d of raft log %s: %w", lo, l.disk.dir, err)
			}
			run, first = stored[:min(last+1, first)-s.First], s.First
			read += s.size()
		}
		for _, e := range run[lo-first : min(hi-first, uint64(len(run)))] {
			size += uint64(weight(e))
			if size > maxSize && len(entries) > 0 {
				return entries, nil
			}
			entries = append(entries, e)
			lo++
		}
	}
	return entries, nil
}

// BytesAfter returns roughly how much disk the written entries after index
// take. For small Writes that is far more than their data.
func (l *Log) BytesAfter(index uint64) int64 {
	return l.disk.bytesAfter(index) + l.sharing.bytesAfter(index)
}

// InMemory reports whether Entries can give those from index on without reading the disk.
func (l *Log) InMemory(index uint64) bool { return index >= l.tailStart() }

// ReadLater prepares a read that any goroutine may carry out, of about that many bytes from lo on, up to last at
// most. lo must be in the log and not in memory, and none of the entries may ever be replaced. If they
// are truncated meanwhile, the read can fail with ErrDamaged though nothing is damaged.
func (l *Log) ReadLater(lo, last uint64, bytes int64) func() ([]*raftpb.Entry, error) {
	var spans []span
	last = min(last, l.tailStart()-1)
	for next, size := lo, int64(0); next <= last && size < bytes; {
		s, end := l.disk.locate(next)
		spans = append(spans, s)
		next = end + 1
		size += s.size()
		if size >= bytes {
			last = min(last, end)
		}
	}
	d := l.disk
	return func() (entries []*raftpb.Entry, _ error) {
		for i, s := range spans {
			end := last
			if i+1 < len(spans) {
				end = spans[i+1].First - 1
			}
			stored, err := d.read(s, end)
			if err != nil {
				return nil, err
			}
			entries = append(entries, stored...)
		}
		return entries[lo-spans[0].First:], nil
	}
}
