package replica

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

// Backup is a copy that a group is to begin with.
type Backup struct {
	// Dir is the copy's folder, whose files the member then shares.
	Dir string
	// Format is the one in which the group begins, unless the copy has a later one.
	Format uint32
	// Migrate is called for a copy of an earlier format, with the copy and with a second store that has the same rows.
	// The group begins with what it leaves in the second.
	Migrate func(format uint32, from, to *store.Store) error
}

// Restore is Found for a group that begins with a copy's state and log time. Every founder needs the same Backup.
func Restore(fs vfs.FS, dir string, node NodeID, founders []NodeID, from Backup) error {
	f := folder{fs, dir}
	h, members, err := f.prepareFounder(node, founders)
	if err != nil {
		return err
	}
	var state *replicapb.State
	stateDir := f.path(scratchName, "founding")
	err = useStore(fs, from.Dir, nil, func(copied *store.Store) error {
		value, _ := copied.Get(stateKey)
		if state, err = decodeState(value, format.CheckBackup); err != nil {
			return err
		}
		state.Members, state.Forks, state.Givers = members, nil, nil
		if err := checkpointState(copied, state, stateDir); err != nil || state.Format >= from.Format {
			return err
		}
		// The copy keeps its rows and its format, so that a crash leaves all of this to be repeated.
		return useStore(fs, stateDir, nil, func(s *store.Store) error {
			if err := from.Migrate(state.Format, copied, s); err != nil {
				return err
			}
			state.Format = from.Format
			return saveState(s, state)
		})
	})
	if err != nil {
		return err
	}
	return f.makeHome(h, stateDir, positionOf(state.Applied), raftlog.Options{})
}

func checkpointState(s *store.Store, state *replicapb.State, dir string) error {
	flush, err := flushState(s, state)
	if err != nil {
		return err
	}
	defer s.Finish(flush)
	return flush.Checkpoint(dir)
}
