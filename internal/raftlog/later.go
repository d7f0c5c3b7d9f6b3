package raftlog

import "go.etcd.io/raft/v3/raftpb"

// InMemory reports whether Entries can give those from index on without reading the disk.
func (l *Log) InMemory(index uint64) bool { return index >= l.tailStart() }

// ReadLater prepares a read of some entries from lo on, and up to last at most, which any goroutine
// may carry out. lo must be in the log and not in memory, and none of them may ever be replaced.
// If they are truncated meanwhile, the read can fail with ErrDamaged though nothing is.
func (l *Log) ReadLater(lo, last uint64) func() ([]*raftpb.Entry, error) {
	var spans []span
	last = min(last, l.tailStart()-1)
	for next, size := lo, int64(0); next <= last && size < maxReadBytes; {
		s, end := l.disk.locate(next)
		spans, next, size = append(spans, s), end+1, size+s.size()
		if size >= maxReadBytes {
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
