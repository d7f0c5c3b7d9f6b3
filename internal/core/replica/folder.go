package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/raftlog"
)

// A replica's folder. Each step that must be atomic is one rename.
//
//	member-ID-DISK/log/      the Raft log, whose newest writes may be in the node's
//	member-ID-DISK/state-N/  the store, which began at index N; the highest N is in use
//	damaged-member-ID-DISK/  set aside until the replica is whole again, as are lower IDs
//	diverged-member-ID-DISK/ may have writes that its group lacks; only an operator deletes it
//	diverged-tie-N-MARK/     a side of a tie, unless Config.KeepSide has another place for it
//	roster                   the members' incarnations, and who is fenced
//	incoming/                a snapshot on its way here, or what came of the last
//	scratch/                 snapshots for others, copies for backups, and drafts; emptied at each start
const (
	homeFormat     = "member-%016x-%016x"
	asideFormat    = homeFormat + "-%08x"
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
	return f.members()
}

// members lists the members' folders, oldest first. It leaves out any name that a replica does not make, such as an operator's copy.
func (f folder) members() (homes []home, damaged []string, err error) {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	for _, name := range names {
		var h home
		if _, err := fmt.Sscanf(name, homeFormat, &h.member, &h.disk); err == nil && name == h.name() {
			homes = append(homes, h)
		} else if _, ok := parseDamaged(name); ok {
			damaged = append(damaged, name)
		}
	}
	return homes, damaged, err
}

func parseDamaged(name string) (h home, ok bool) {
	var mark uint32
	_, err := fmt.Sscanf(name, damagedPrefix+asideFormat, &h.member, &h.disk, &mark)
	return h, err == nil && name == fmt.Sprintf(damagedPrefix+asideFormat, h.member, h.disk, mark)
}

// states lists the stores in a member's folder, oldest first. There is at least one.
func (f folder) states(h home) (dirs []string, _ error) {
	names, listErr := f.fs.List(f.path(h.name()))
	syncErr := durable.SyncDir(f.fs, f.path(h.name())) // as in prepare
	if err := cmp.Or(listErr, syncErr); err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if index, err := strconv.ParseUint(strings.TrimPrefix(name, statePrefix), 10, 64); err == nil && name == stateName(index) {
			dirs = append(dirs, f.stateDir(h, index))
		}
	}
	if len(dirs) == 0 {
		return nil, fmt.Errorf("%w: %s has no state", errDamaged, f.path(h.name()))
	}
	return dirs, nil
}

func (r *Replica) removeLater(dir string) {
	r.background(func() error { return r.cfg.FS.RemoveAll(dir) }, func() {})
}

// removeIncoming is also called after any failure of the replica: the folder may be what has filled the disk.
func (f folder) removeIncoming() error { return f.fs.RemoveAll(f.path(incomingName)) }
