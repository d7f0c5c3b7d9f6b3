package replica

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
	"keelson.dev/keelson/internal/storage/witness"
)

// Offspring is a founding member of a child, on its way from its parent's folder to its own.
//
// The child's slots serve nothing until it has arrived, so it waits for only two syncs in a row. Its folder is
// filled and its files are opened as a draft, with every sync put off. One round of syncs then makes all of that
// durable, and a second the rename that puts it in place. A crash before then loses only the draft.
type Offspring struct {
	// Group is the child.
	Group uint32

	member uint64
	fork   *replicapb.Fork
	proven bool   // its disk need not start in doubt
	vote   uint64 // in the child's first election, or raft.None

	parent   Witness
	accepted bool // as its parent was
	presumed bool // likewise

	state   *store.Clone // at the fork, or nil for a blank member
	format  uint32       // of a blank member
	scratch string       // a folder of the parent's, for the clone's checkpoint
	syncs   durable.Batch
	now     func() time.Duration
}

// Newborn is a member that Settle has just made, with its files still open. Opening them again would take
// a dozen syncs in a row. It belongs in the child's Config, and must be closed if that may never be opened.
type Newborn struct {
	files
	home     home
	stateDir string
	election firstElection
	accepted bool
}

// Close releases the files, unless Open has taken them. n may be nil.
func (n *Newborn) Close() {
	if n != nil {
		_ = n.close() // Whatever is wrong with them, the next Open finds out.
		n.files = files{}
	}
}

// Recoveries is that of the parent at the fork. It is above the child's only if an heir of the parent has
// lost the first fork and made a second, which must then be dropped.
func (o *Offspring) Recoveries() uint32 { return o.fork.Founders.Recoveries }

// deliver runs off the loop. When it has succeeded, a power cut cannot take the child's folder away.
func (o *Offspring) deliver(cfg *Config) error {
	o.parent = cfg.Witness
	if o.state == nil {
		return errors.Join(cfg.Deliver(o), o.syncs.Sync())
	}
	err := cfg.FS.MkdirAll(o.scratch, 0o700)
	if err == nil {
		err = o.state.Checkpoint(cfg.FS.PathJoin(o.scratch, checkpointName), &o.syncs)
	}
	if err == nil {
		err = cfg.Deliver(o)
	}
	return errors.Join(err, o.syncs.Sync(), cfg.FS.RemoveAll(o.scratch))
}

const checkpointName = "state"

// Settle puts the member in the child's folder, unless that has ever held one. cfg is the child's,
// whose replica must not be open. The Newborn is nil if no files were left open.
func (o *Offspring) Settle(cfg Config) (*Newborn, error) {
	homes, damaged, err := folder{o.syncs.FS(cfg.FS), cfg.Dir}.prepare()
	if err != nil || len(homes)+len(damaged) > 0 {
		return nil, err
	}
	h := home{o.member, newRand().Uint64()}
	if o.state != nil {
		return o.makeNewborn(h, &cfg)
	}
	if err := o.syncs.Sync(); err != nil {
		return nil, err
	}
	o.claimBirthright(cfg.Witness, witness.Mark{Disk: h.disk})
	return nil, folder{cfg.FS, cfg.Dir}.found(h, &replicapb.State{Format: o.format, Members: o.fork.Founders, Born: o.fork.At})
}

// claimBirthright comes before the member's folder is made. It moves the right to be born proven from the parent's witness
// to the child's, where the member's first start uses it up. So a kill at any moment leaves that right in one of
// them, and neither has it once the member can have spoken. journal/bugs/P5-lead17-kills-in-a-split.md has the argument.
func (o *Offspring) claimBirthright(child Witness, first witness.Mark) {
	if child != nil && (o.proven || child.Load().Unopened) {
		first.Unopened, first.Presumed = true, o.presumed
		child.Store(first)
	}
	o.parent.NoteFounded(o.fork.At.Index)
}

func (o *Offspring) makeNewborn(h home, cfg *Config) (_ *Newborn, err error) {
	began, at := o.now(), positionOf(o.fork.At)
	hard := &raftpb.HardState{Term: &at.term, Commit: &at.index}
	if o.vote != raft.None {
		hard.Term, hard.Vote = new(at.term+1), &o.vote
	}
	o.claimBirthright(cfg.Witness, witness.Mark{Disk: h.disk, Term: hard.GetTerm(), Vote: o.vote, Index: at.index, LogTerm: at.term})

	f := folder{cfg.FS, cfg.Dir}
	draft := durable.NewDraft(f.fs, &o.syncs, f.path(scratchName, h.name()), f.path(h.name()))
	f.fs = draft
	if err := f.draftHome(f.path(h.name()), draft.PathJoin(o.scratch, checkpointName), at, hard, cfg.Log); err != nil {
		return nil, err
	}
	n := &Newborn{home: h, stateDir: f.stateDir(h, at.index), accepted: o.accepted}
	if n.log, err = raftlog.Open(draft, f.logDir(h), cfg.Log); err == nil {
		n.store, err = o.state.Open(draft, n.stateDir, cfg.Store)
	}
	if err == nil {
		err = draft.Publish()
	}
	if err != nil {
		n.Close()
		return nil, err
	}
	n.log.Join(cfg.SharedLog, cfg.logName(h))
	n.election = firstElection{candidate: o.vote, syncTicks: int64((o.now() - began) / TickInterval)}
	return n, nil
}
