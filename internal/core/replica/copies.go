package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

// A copy is a checkpoint at an entry that asks for one, for a backup. To flush exactly there, a replica
// applies no more until its last flush has ended. So the leader is spared, unless it is the only voter.
//
// A copy is links to the live files, and holds on to those that are compacted away. So it is deleted
// when nobody has asked for it for CopyLife, and at a restart.

const (
	// CopyLife is how long a copy outlasts the last call of KeepCopy.
	CopyLife = 30 * time.Second
	// With maxCopies that have been asked for, a replica makes no further one.
	maxCopies = 16
	// copyNoticeTicks is how long a leader lets pass after CopyAtComparison.
	copyNoticeTicks = second / 4
)

type copies struct {
	kept []*stateCopy
	// due is the last of them, from when its entry is applied until its flush begins.
	due *stateCopy
	// wanted is the last that CopyAtComparison has asked for, until it is begun.
	wanted *stateCopy
}

type stateCopy struct {
	id    uint64
	dir   string
	made  bool
	asked bool
	until time.Duration // monotonic
}

// KeepCopy fails with these.
var (
	ErrCopyNotYet = errors.New("it has not made the copy yet")
	ErrNoCopy     = errors.New("it has no such copy: it led the partition, has restarted or was rebuilt, or the copy has expired")
)

// ProposeCopy is Propose for an entry after which the state is copied.
func (r *Replica) ProposeCopy(id uint64, data []byte) (index uint64, err error) {
	var spared NodeID
	if len(confState(r.members).Voters) > 1 {
		spared = r.cfg.Node
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, id), spared)
	return r.proposeForMachine(kindCopy, append(header, data...))
}

func (r *Replica) applyCopy(header []byte) {
	if binary.BigEndian.Uint32(header[8:]) != r.cfg.Node {
		r.beginCopy(binary.BigEndian.Uint64(header))
	}
}

// CopyAtComparison has the state copied at the next entry at which digests are compared, unless CopyLife passes first.
// A leader logs such an entry as soon as its followers, asked at the same time, are likely to have heard. KeepCopy gives the copy.
func (r *Replica) CopyAtComparison(id uint64) {
	r.copies.wanted = &stateCopy{id: id, until: r.host.Mono() + CopyLife}
	r.digests.asked = r.ticks - digestTicks + copyNoticeTicks
	r.wake()
}

func (r *Replica) beginWantedCopy() {
	if wanted := r.copies.wanted; wanted != nil {
		r.copies.wanted = nil
		r.beginCopy(wanted.id)
	}
}

func (r *Replica) beginCopy(id uint64) {
	c := &r.copies
	// Nobody ever asks for those of a cut that has failed in another partition.
	if i := slices.IndexFunc(c.kept, func(old *stateCopy) bool { return old.made && !old.asked }); i >= 0 && len(c.kept) == maxCopies {
		r.removeLater(c.kept[i].dir)
		c.kept = slices.Delete(c.kept, i, i+1)
	}
	if len(c.kept) < maxCopies {
		c.due = &stateCopy{id: id, dir: r.folder().path(scratchName, fmt.Sprintf("copy-%016x", id)), until: r.host.Mono() + CopyLife}
		c.kept = append(c.kept, c.due)
	}
}

// forgetDue gives up a copy that was not made yet, when a snapshot has replaced the state that it was to hold.
func (c *copies) forgetDue() {
	c.kept = slices.DeleteFunc(c.kept, func(kept *stateCopy) bool { return kept == c.due })
	c.due = nil
}

// KeepCopy gives a copy's folder, which anyone may read, and keeps it from now on for so long, up to
// CopyLife. index is that of its entry, if the caller knows it.
func (r *Replica) KeepCopy(id, index uint64, life time.Duration) (dir string, err error) {
	i := slices.IndexFunc(r.copies.kept, func(c *stateCopy) bool { return c.id == id })
	if i < 0 && r.applied.index >= index {
		return "", ErrNoCopy
	}
	if i < 0 {
		return "", ErrCopyNotYet
	}
	c := r.copies.kept[i]
	c.until, c.asked = r.host.Mono()+min(life, CopyLife), true
	if !c.made {
		return "", ErrCopyNotYet
	}
	return c.dir, nil
}

func (r *Replica) tickCopies() {
	if wanted := r.copies.wanted; wanted != nil && r.host.Mono() >= wanted.until {
		r.copies.wanted = nil
	}
	r.copies.kept = slices.DeleteFunc(r.copies.kept, func(c *stateCopy) bool {
		expired := c.made && r.host.Mono() >= c.until
		if expired {
			r.removeLater(c.dir)
		}
		return expired
	})
}

// VerifyCopy reads all of a copy that has been fetched to dir, and checks that it is the state at an index.
// It may rewrite the store's own records there. If the copy is at fault, the error IsDamage.
func VerifyCopy(fs vfs.FS, dir string, index uint64) error {
	if err := store.Verify(fs, dir); err != nil {
		return err
	}
	return useStore(fs, dir, nil, func(s *store.Store) error {
		state, err := getState(s, format.Newest)
		return cmp.Or(err, checkCopyIndex(state, index))
	})
}

// VerifyCopyIndex is VerifyCopy for one whose files have each been checked. It reads only a few rows, and writes nothing.
func VerifyCopyIndex(fs vfs.FS, dir string, index uint64) error {
	s, err := store.OpenSurvey(fs, dir, nil)
	if err != nil {
		return err
	}
	state, err := ReadState(s)
	return errors.Join(cmp.Or(s.VerifyWhole(), err, checkCopyIndex(state, index)), s.Close())
}

func checkCopyIndex(state *replicapb.State, index uint64) error {
	if applied := state.GetApplied().GetIndex(); applied != index {
		return fmt.Errorf("%w: the copy is of index %d, not %d", errDamaged, applied, index)
	}
	return nil
}
