package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

// A replica's folder. Each step that must be atomic is one rename.
//
//	member-ID-DISK/log/      the Raft log, whose newest writes may be in the node's
//	member-ID-DISK/state-N/  the store, which began at index N; the highest N is in use
//	damaged-member-ID-DISK/  set aside until the replica is whole again, as are lower IDs
//	diverged-member-ID-DISK/ has a history that is not its group's; only an operator deletes it
//	roster                   the members' incarnations, and who is fenced
//	incoming/                a snapshot on its way here, or what came of the last
//	scratch/                 snapshots for others, copies for backups, and drafts; emptied at each start
const (
	homeFormat     = "member-%016x-%016x"
	statePrefix    = "state-"
	stateFormat    = statePrefix + "%020d"
	damagedPrefix  = "damaged-"
	divergedPrefix = "diverged-"
	logName        = "log"
	rosterName     = "roster"
	incomingName   = "incoming"
	scratchName    = "scratch"
)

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

func (f folder) logDir(h home) string { return f.path(h.name(), logName) }

func (f folder) stateDir(h home, index uint64) string { return f.path(h.name(), stateName(index)) }

// makeHome builds a member's folder around a finished store, and moves it into place.
func (f folder) makeHome(h home, stateDir string, at position, opts raftlog.Options) error {
	// Nothing counts on the draft before it is moved, so all of its syncs can wait until then.
	draft, syncs := f.path(scratchName, h.name()), new(durable.Batch)
	hard := &raftpb.HardState{Term: &at.term, Commit: &at.index}
	err := folder{syncs.FS(f.fs), f.dir}.draftHome(draft, stateDir, at, hard, opts)
	if err := errors.Join(err, syncs.Sync()); err != nil {
		return err
	}
	return durable.Rename(f.fs, draft, f.path(h.name()))
}

func (f folder) draftHome(draft, stateDir string, at position, hard *raftpb.HardState, opts raftlog.Options) error {
	if err := f.fs.MkdirAll(draft, 0o700); err != nil {
		return err
	}
	log, err := raftlog.Open(f.fs, f.fs.PathJoin(draft, logName), opts)
	if err != nil {
		return err
	}
	log.Reset(at.index, at.term)
	log.Stage(hard, nil)
	if err := errors.Join(log.Take().Run(), log.Close()); err != nil {
		return err
	}
	return durable.Rename(f.fs, stateDir, f.fs.PathJoin(draft, stateName(at.index)))
}

// prepare empties the scratch folder, and lists the members' folders, oldest first.
func (f folder) prepare() (homes []home, damaged []string, err error) {
	if err := f.fs.RemoveAll(f.path(scratchName)); err != nil {
		return nil, nil, err
	}
	// The process may have been killed before it had synced a rename, or the making of this folder.
	var syncs durable.Batch
	fs := syncs.FS(f.fs)
	err = errors.Join(durable.MakeDir(fs, f.path(scratchName)), durable.SyncDir(fs, f.dir), durable.SyncDir(fs, fs.PathDir(f.dir)))
	if err := errors.Join(err, syncs.Sync()); err != nil {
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
	names, listErr := f.fs.List(f.path(h.name()))
	syncErr := durable.SyncDir(f.fs, f.path(h.name())) // as in prepare
	if err := cmp.Or(listErr, syncErr); err != nil {
		return nil, "", err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, statePrefix) })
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

func (r *Replica) removeLater(dir string) {
	r.background(func() error { return r.cfg.FS.RemoveAll(dir) }, func() {})
}

// removeIncoming is also called after any failure of the replica: the folder may be what has filled the disk.
func (f folder) removeIncoming() error { return f.fs.RemoveAll(f.path(incomingName)) }
