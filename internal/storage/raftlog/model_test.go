package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testDir = "log"

// tiny makes short tests roll, recycle and read from disk.
var tiny = Options{SegmentBytes: 8 * blockSize, CacheBytes: 2000}

// failer is what *testing.T and *rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func open(t failer, fs vfs.FS, opts Options) *Log {
	t.Helper()
	l, err := Open(fs, testDir, opts)
	must(t, err)
	return l
}

// flush writes what is staged.
func flush(l *Log) error {
	w := l.Take()
	if w == nil {
		return nil
	}
	defer l.Done(w)
	return w.Run()
}

// model is what a Log should hold. Its methods change both.
type model struct {
	state
	entries []*raftpb.Entry
	writes  uint64
}

func (m model) last() uint64 { return m.Base + uint64(len(m.entries)) }

func (m *model) append(l *Log, first uint64, sizes ...int) {
	var entries []*raftpb.Entry
	for i, size := range sizes {
		index, data := first+uint64(i), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(m.Term)}).Read(data)
		entries = append(entries, &raftpb.Entry{Index: &index, Term: new(m.Term), Type: new(raftpb.EntryType(size % 3)), Data: data})
	}
	m.entries = slices.Concat(m.entries[:first-m.Base-1], entries)
	l.Stage(nil, entries)
}

func (m *model) vote(l *Log) {
	m.Term, m.Vote, m.Commit = m.Term+1, m.Term%3, m.Base
	l.Stage(&raftpb.HardState{Term: new(m.Term), Vote: new(m.Vote), Commit: new(m.Commit)}, nil)
}

func (m *model) truncate(l *Log, index uint64) {
	if index > m.Base {
		m.Base, m.BaseTerm, m.entries = index, m.entries[index-m.Base-1].GetTerm(), m.entries[index-m.Base:]
	}
	l.Truncate(index)
}

func (m *model) reset(l *Log, index uint64) {
	m.Base, m.BaseTerm, m.entries = index, m.Term, nil
	l.Reset(index, m.Term)
}

// change stages one change. pick returns a number below its argument.
func (m *model) change(l *Log, pick func(int) int) {
	sizes := make([]int, 1+pick(3))
	for i := range sizes {
		sizes[i] = pick([]int{1, 50, 50, 50, 3000, 3000, 3000, 20_000, 20_000, maxBodyBytes + 5000}[pick(10)])
	}
	within := m.Base + uint64(pick(len(m.entries)+1))
	switch n := pick(20); {
	case n < 12:
		m.append(l, m.last()+1, sizes...)
	case n < 14:
		m.vote(l)
		m.append(l, within+1, sizes...)
	case n < 16:
		m.vote(l)
	case n < 19:
		m.truncate(l, within)
	default:
		m.vote(l)
		m.reset(l, uint64(pick(int(m.last())+10)))
	}
}

// compare returns the first way in which l differs from m.
func (m model) compare(l *Log) error {
	first, _ := l.FirstIndex()
	last, _ := l.LastIndex()
	baseTerm, _ := l.Term(first - 1)
	hard := l.HardState()
	got := state{hard.GetTerm(), hard.GetVote(), hard.GetCommit(), first - 1, baseTerm}
	if got != m.state || last != m.last() {
		return fmt.Errorf("log has %+v, last %d; want %+v, %d", got, last, m.state, m.last())
	}
	if l.running == nil && l.disk.layout.Writes != m.writes { // a Write that is running owns that count
		return fmt.Errorf("log has %d writes; want %d", l.disk.layout.Writes, m.writes)
	}
	for index := first; index <= last; {
		entries, err := l.Entries(index, last+1, math.MaxUint64)
		if err != nil {
			return err
		}
		for _, e := range entries {
			want := m.entries[index-first]
			if term, _ := l.Term(index); term != want.GetTerm() || !sameEntry(e, want) {
				return fmt.Errorf("entry %d is not the one that was staged in term %d", index, want.GetTerm())
			}
			index++
		}
	}
	return nil
}

func sameEntry(a, b *raftpb.Entry) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.GetData(), b.GetData())
}

func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		l := open(t, fs, tiny)
		var staged, taken, durable model
		var write *Write
		pick := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "pick") }
		change := func(*rapid.T) { staged.change(l, pick) }
		advance := func(t *rapid.T) {
			switch {
			case write == nil:
				write, taken = l.Take(), staged
			case !write.synced:
				must(t, write.Run())
				durable = taken
				durable.writes++
			default:
				l.Done(write)
				write, staged.writes = nil, durable.writes
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change":  change,
			"advance": advance,
			"change and write": func(t *rapid.T) {
				change(t)
				advance(t)
				for write != nil {
					advance(t)
				}
			},
			"reopen": func(t *rapid.T) {
				must(t, l.Close())
				l, write, staged = open(t, fs, tiny), nil, durable
			},
			"read": func(t *rapid.T) { checkRead(t, l, staged, pick) },
			"":     func(t *rapid.T) { must(t, staged.compare(l)) },
		})
	})
}

// checkRead asks for a range that may reach past either end of the log.
func checkRead(t failer, l *Log, m model, pick func(int) int) {
	lo := m.Base + uint64(pick(len(m.entries)+2))
	hi, maxSize := lo+1+uint64(pick(8)), pick(10_000)
	entries, err := l.Entries(lo, hi, uint64(maxSize))
	var wantErr error
	var want []*raftpb.Entry
	switch {
	case lo <= m.Base:
		wantErr = raft.ErrCompacted
	case hi > m.last()+1:
		wantErr = raft.ErrUnavailable
	default:
		for _, e := range m.entries[lo-m.Base-1 : hi-m.Base-1] {
			maxSize -= weight(e)
			if maxSize < 0 && want != nil {
				break
			}
			want = append(want, e)
		}
	}
	if !errors.Is(err, wantErr) || !slices.EqualFunc(entries, want, sameEntry) {
		t.Fatalf("Entries(%d, %d) gave %d entries and %v; want %d and %v", lo, hi, len(entries), err, len(want), wantErr)
	}
}
