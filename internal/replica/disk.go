package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/durable"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/raftlog"
	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/store"
)

// A replica's folder. Each step that must be atomic is one rename.
//
//	member-ID-DISK/log/      the Raft log
//	member-ID-DISK/state-N/  the store, which began at index N; the highest N is in use
//	damaged-member-ID-DISK/  set aside until the replica is whole again, as are lower IDs
//	incoming/                a snapshot on its way here, or what came of the last
//	scratch/                 snapshots for others, copies for backups, and drafts; emptied at each start
const (
	homeFormat    = "member-%016x-%016x"
	stateFormat   = "state-%020d"
	damagedPrefix = "damaged-"
	logName       = "log"
	incomingName  = "incoming"
	scratchName   = "scratch"
)

var errDamaged = errors.New("replica is damaged")

// IsDamage tells whether an error means that files are corrupt or missing, and not that the disk fails.
func IsDamage(err error) bool {
	return err != nil && (errors.Is(err, errDamaged) || errors.Is(err, raftlog.ErrDamaged) || store.IsDamage(err))
}

// home is the folder of one member.
type home struct {
	member uint64
	disk   uint64 // random, so that a witness left by another cluster is not believed
}

func (h home) name() string { return fmt.Sprintf(homeFormat, h.member, h.disk) }

func stateName(index uint64) string { return fmt.Sprintf(stateFormat, index) }

// folder is a replica's folder. Its methods may run off the loop.
type folder struct {
	fs  vfs.FS
	dir string
}

func (r *Replica) folder() folder { return folder{r.cfg.FS, r.cfg.Dir} }

func (f folder) path(names ...string) string {
	return f.fs.PathJoin(append([]string{f.dir}, names...)...)
}

// Found makes dir hold a founding member of a new group. Every founder calls it
// with the same list; the first of them stands for election first. It is atomic,
// and refuses a folder that has ever held a member.
func Found(fs vfs.FS, dir string, node NodeID, founders []NodeID) error {
	f := folder{fs, dir}
	h, members, err := f.prepareFounder(node, founders)
	if err != nil {
		return err
	}
	return f.found(h, &replicapb.State{Members: members})
}

func (f folder) prepareFounder(node NodeID, founders []NodeID) (home, *replicapb.Members, error) {
	members := &replicapb.Members{Version: 1, Placement: &Placement{Nodes: founders}}
	for _, founder := range founders {
		members.List = append(members.List, &replicapb.Member{Id: memberID(1, founder)})
	}
	if nodes := nodesOf(members); len(nodes) != len(founders) || nodes == nil || nodes[0] == 0 || !slices.Contains(nodes, node) {
		return home{}, nil, fmt.Errorf("found a group: founders %v must be distinct, not 0, and include this node, %d", founders, node)
	}
	homes, damaged, err := f.prepare()
	if len(homes)+len(damaged) > 0 {
		err = fmt.Errorf("found a group in %s: %w", f.dir, ErrFounded)
	}
	return home{memberID(1, node), newRand().Uint64()}, members, err
}

// found makes the folder of a member that has applied nothing.
func (f folder) found(h home, state *replicapb.State) error {
	start, stateDir := position{term: 1, index: 1}, f.path(scratchName, "founding")
	state.Format, state.Applied = format.Oldest, start.proto()
	err := useStore(f.fs, stateDir, func(s *store.Store) error {
		flush, err := flushState(s, state)
		if err == nil {
			s.Finish(flush)
		}
		return err
	})
	if err != nil {
		return err
	}
	return f.makeHome(h, stateDir, start, raftlog.Options{})
}

// useStore opens a store that no replica runs on, for a moment.
func useStore(fs vfs.FS, dir string, use func(*store.Store) error) (err error) {
	s, err := store.Open(fs, dir, store.Options{Repeatable: true}) // so that it does not begin to compact
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(diskFailure(recover()), err, s.Close()) }()
	return use(s)
}

func flushState(s *store.Store, state *replicapb.State) (*store.Flush, error) {
	putState(s, state)
	flush := s.Freeze()
	return flush, flush.Write()
}

// ErrFounded is Found's refusal of a folder that already holds a member.
var ErrFounded = errors.New("the folder already holds a replica")

// makeHome builds a member's folder around a finished store, and moves it into place.
func (f folder) makeHome(h home, stateDir string, at position, opts raftlog.Options) error {
	draft := f.path(scratchName, h.name())
	if err := f.fs.MkdirAll(draft, 0o700); err != nil {
		return err
	}
	log, err := raftlog.Open(f.fs, f.fs.PathJoin(draft, logName), opts)
	if err != nil {
		return err
	}
	log.Reset(at.index, at.term)
	log.Stage(&raftpb.HardState{Term: &at.term, Commit: &at.index}, nil)
	if err := errors.Join(log.Take().Run(), log.Close()); err != nil {
		return err
	}
	if err := durable.Rename(f.fs, stateDir, f.fs.PathJoin(draft, stateName(at.index))); err != nil {
		return err
	}
	return durable.Rename(f.fs, draft, f.path(h.name()))
}

// prepare empties the scratch folder, and lists the members' folders, oldest first.
func (f folder) prepare() (homes []home, damaged []string, err error) {
	if err := f.fs.RemoveAll(f.path(scratchName)); err != nil {
		return nil, nil, err
	}
	// The process may have been killed between a rename and its sync.
	if err := errors.Join(durable.MakeDir(f.fs, f.path(scratchName)), durable.SyncDir(f.fs, f.dir)); err != nil {
		return nil, nil, err
	}
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	for _, name := range names {
		var h home
		if _, err := fmt.Sscanf(name, homeFormat, &h.member, &h.disk); err == nil && name == h.name() {
			homes = append(homes, h)
		} else if strings.HasPrefix(name, damagedPrefix) {
			damaged = append(damaged, name)
		}
	}
	return homes, damaged, err
}

// openState opens the newest store in a member's folder, and deletes those that it replaced.
func (f folder) openState(h home, opts store.Options) (*store.Store, string, error) {
	names, err := f.fs.List(f.path(h.name()))
	if err = cmp.Or(err, durable.SyncDir(f.fs, f.path(h.name()))); err != nil {
		return nil, "", err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "state-") })
	if len(names) == 0 {
		return nil, "", fmt.Errorf("%w: %s has no state", errDamaged, f.path(h.name()))
	}
	slices.Sort(names)
	for _, name := range names[:len(names)-1] {
		if err := f.fs.RemoveAll(f.path(h.name(), name)); err != nil {
			return nil, "", err
		}
	}
	dir := f.path(h.name(), names[len(names)-1])
	s, err := store.Open(f.fs, dir, opts)
	return s, dir, err
}

func (r *Replica) openDisk() error {
	homes, damaged, err := r.folder().prepare()
	if err != nil {
		return err
	}
	r.leftover = damaged
	if _, err := r.cfg.FS.Stat(r.folder().path(incomingName)); err == nil {
		r.partial.removeAt = partialTicks
	}
	if len(homes) == 0 {
		return r.openEmpty()
	}
	for _, h := range homes[:len(homes)-1] {
		r.leftover = append(r.leftover, h.name())
	}
	r.home = homes[len(homes)-1]
	if owner := nodeOf(r.home.member); owner != r.cfg.Node {
		return fmt.Errorf("%s holds node %d's replica, and this is node %d: check the data folder", r.cfg.Dir, owner, r.cfg.Node)
	}
	if err = r.openHome(); err == nil {
		return nil
	}
	_ = r.closeFiles() // err says more
	if !IsDamage(err) {
		return err
	}
	if !r.hasPeers() {
		return fmt.Errorf("group %d has no other replica to repair %s from; restore it from a backup: %w", r.cfg.Group, r.cfg.Dir, err)
	}
	r.logger.Error("the disk is damaged; rebuilding from peers", "error", err)
	if err := r.setAside(r.home); err != nil {
		return err
	}
	*r = Replica{cfg: r.cfg, host: r.host, machine: r.machine, logger: r.logger, rand: r.rand, life: r.life}
	return r.openDisk()
}

func (r *Replica) openEmpty() error {
	if !r.hasPeers() {
		return fmt.Errorf("%s is empty, and group %d has no other replica to copy; restore it from a backup", r.cfg.Dir, r.cfg.Group)
	}
	r.doubt = r.newDoubt("this disk is empty")
	r.doubt.lost = true
	r.store = store.NewMemory()
	r.machine.Load(r.store)
	r.callRoll()
	return nil
}

func (r *Replica) openHome() (err error) {
	defer func() { err = cmp.Or(diskFailure(recover()), err) }()
	if r.store, r.stateDir, err = r.folder().openState(r.home, r.cfg.Store); err != nil {
		return err
	}
	if r.log, err = raftlog.Open(r.cfg.FS, r.folder().path(r.home.name(), logName), r.cfg.Log); err != nil {
		return err
	}
	if err := r.loadState(); err != nil {
		return err
	}
	r.checkWitness()
	r.run()
	if r.doubt != nil {
		r.callRoll()
	}
	return nil
}

// loadState takes the applied index, the members and the clock from a store that has just been opened.
func (r *Replica) loadState() error {
	state, err := getState(r.store, r.cfg.Knows)
	if err != nil {
		return err
	}
	r.applied, r.format = positionOf(state.Applied), state.Format
	if r.log.HardState().GetTerm() == 0 {
		return fmt.Errorf("%w: the log is missing", errDamaged)
	}
	if r.first() > r.applied.index+1 {
		return fmt.Errorf("%w: the state ends at index %d and the log starts at %d", errDamaged, r.applied.index, r.first())
	}
	r.flusher = flusher{flushed: r.applied.index}
	r.scheduleFlush()
	r.clock.observe(r.applied, stamp{time: state.Time, steady: state.Steady, ceiling: state.Ceiling}, r.host.Mono())
	r.loadForks(state)
	r.copies.forgetDue()
	r.setMembers(state.Members)
	return nil
}

// run fits the log to the loaded state, and starts the Machine and Raft. The
// state is ahead of the log after a snapshot, or after a crash while installing
// one, so both take this one path.
func (r *Replica) run() {
	held := r.mark()
	if held.Index < r.applied.index {
		held.Index, held.LogTerm = r.applied.index, r.applied.term
	}
	r.testify(held)
	r.writer.kept = r.last().index
	r.forks.newAbove = max(r.forks.newAbove, r.writer.kept)
	if term, err := r.log.Term(r.applied.index); err != nil || term != r.applied.term {
		r.log.Reset(r.applied.index, r.applied.term)
		r.writer.kept = r.applied.index
	}
	hard := r.log.HardState()
	if hard.GetTerm() < r.applied.term {
		hard.Term, hard.Vote = new(r.applied.term), nil
	}
	hard.Commit = new(max(hard.GetCommit(), r.applied.index))
	r.log.Stage(hard, nil)
	r.servesFrom = max(r.servesFrom, hard.GetCommit())
	r.machine.Load(r.store)
	r.startRaft()
}

func (r *Replica) hasPeers() bool {
	return slices.ContainsFunc(r.knownNodes(), func(node NodeID) bool { return node != r.cfg.Node })
}

// setAside keeps a damaged folder: it may hold the only copy of something.
func (r *Replica) setAside(h home) error {
	f := r.folder()
	// The same folder can be damaged twice, if a backup brings it back.
	return durable.Rename(f.fs, f.path(h.name()), f.path(fmt.Sprintf("%s%s-%08x", damagedPrefix, h.name(), r.rand.Uint32())))
}

// removeLeftovers deletes what was set aside, once this replica is a voter with all the data.
func (r *Replica) removeLeftovers() {
	if len(r.leftover) > 0 && r.Serving() {
		for _, name := range r.leftover {
			r.remove(r.folder().path(name))
		}
		r.leftover = nil
	}
}

func (r *Replica) remove(dir string) {
	r.background(func() error { return r.cfg.FS.RemoveAll(dir) }, func() {})
}

func (r *Replica) closeFiles() (err error) {
	if r.incoming != nil {
		err = r.incoming.opened.close()
	}
	return errors.Join(err, files{r.log, r.store}.close())
}

// files are a replica's open files. Either part may be nil.
type files struct {
	log   *raftlog.Log
	store *store.Store
}

func (f files) close() (err error) {
	if f.log != nil {
		err = f.log.Close()
	}
	if f.store != nil {
		err = errors.Join(err, f.store.Close())
	}
	return err
}
