package replica

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

// stateKey is the replica's one row: table 0, and the slot of the whole partition.
var stateKey = []byte("\x00state\xff\xff")

func (r *Replica) state() *replicapb.State {
	last := r.clock.last
	return &replicapb.State{
		Format: r.format, RaisedAt: r.raised.index, Applied: r.applied.proto(), Members: r.members,
		Time: last.time, Steady: last.steady, Ceiling: last.ceiling, Forks: r.forks.made,
		RefusedIndex: r.refused.index, RefusedSerial: r.refused.serial, Lineage: r.eras,
		Givers:   append(r.digests.listGivers(), r.cfg.Node), // On any other node, as in a snapshot, this state is a copy of this one's.
		Disputed: r.listDisputed(),
	}
}

func putState(s *store.Store, state *replicapb.State) {
	value, _ := state.MarshalVT() // never fails
	s.Put(stateKey, value)
}

func getState(s *store.Store, knows uint32) (*replicapb.State, error) {
	value, _ := s.Get(stateKey)
	return decodeState(value, func(what string, has uint32) error { return format.CheckUpTo(knows, what, has) })
}

func decodeState(value []byte, checkFormat func(what string, format uint32) error) (*replicapb.State, error) {
	state := new(replicapb.State)
	err := state.UnmarshalVT(value)
	// Every build has written a format, so a row without one is damaged.
	if err := checkFormat("the state", state.Format); err != nil && state.Format != 0 {
		return nil, err
	}
	if err != nil || state.Format == 0 || len(state.Members.GetList()) == 0 {
		return nil, fmt.Errorf("%w: the state has no applied index", errDamaged)
	}
	return state, nil
}

// ReadState gives the replica's own row of a store.
func ReadState(s *store.Survey) (*replicapb.State, error) {
	value, err := s.Get(stateKey)
	if err != nil {
		return nil, err
	}
	return decodeState(value, format.Check)
}

func flushState(s *store.Store, state *replicapb.State) (*store.Flush, error) {
	putState(s, state)
	flush := s.Freeze()
	return flush, flush.Write()
}

func saveState(s *store.Store, state *replicapb.State) error {
	flush, err := flushState(s, state)
	if err == nil {
		s.Finish(flush)
	}
	return err
}

// useStore opens a store that no replica runs on, for a moment. files may be nil.
func useStore(fs vfs.FS, dir string, files *store.FileCache, use func(*store.Store) error) (err error) {
	s, err := store.Open(fs, dir, store.Options{Repeatable: true, FileCache: files}) // so that it does not begin to compact
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(store.Recovered(recover()), err, s.Close()) }()
	return use(s)
}
