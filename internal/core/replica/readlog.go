package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// readLogBytes is about how much ReadLog gives at a time.
const readLogBytes = 1 << 20

// ReadLog fails with these.
var (
	ErrLogNotYet  = errors.New("it has not applied those entries yet")
	ErrLogGone    = errors.New("it does not have those entries any more")
	ErrLogDiffers = errors.New("its log has another history")
)

// Logged is a committed entry, as ReadLog gives it and Replay takes it.
type Logged struct {
	Term, Index uint64
	// Data is empty in the entry that begins a term.
	Data []byte
}

// Child is the group that the entry founds, or 0.
func (e Logged) Child() uint32 { return childOf(e.Data) }

// ReadLog gives done the next applied entries after one, and none beyond last. It reads the disk off the loop.
// done runs on the loop, unless the replica fails first.
//
// Two logs with the same term at an index are the same up to there. So pieces from different replicas fit together.
func (r *Replica) ReadLog(afterTerm, afterIndex, last uint64, done func([]Logged, error)) {
	if r.log == nil || r.err != nil || r.isFenced() || afterIndex >= min(last, r.applied.index) {
		done(nil, ErrLogNotYet)
		return
	}
	first, last := afterIndex+1, min(last, r.applied.index)
	switch term, err := r.log.Term(afterIndex); {
	case err != nil:
		done(nil, ErrLogGone)
	case term != afterTerm:
		done(nil, ErrLogDiffers)
	case r.log.InMemory(first):
		done(asLogged(r.log.Entries(first, last+1, readLogBytes)))
	default:
		read := r.log.ReadLater(first, last, readLogBytes)
		var entries []Logged
		var failure error // It is not the replica's: the entries may have been dropped meanwhile, and a scrub finds real damage.
		r.background(func() error {
			entries, failure = asLogged(read())
			return nil
		}, func() { done(entries, failure) })
	}
}

func asLogged(entries []*raftpb.Entry, err error) ([]Logged, error) {
	logged := make([]Logged, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		logged[i] = Logged{Term: entries[i].GetTerm(), Index: entries[i].GetIndex()}
		logged[i].Data, err = entryData(entries[i])
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLogGone, err)
	}
	return logged, nil
}
