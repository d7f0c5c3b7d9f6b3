package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

// ErrFounded is Found's refusal of a folder that already holds a member.
var ErrFounded = errors.New("the folder already holds a replica")

// Found makes dir hold a founding member of a new group. Every founder calls it
// with the same list and format; the first of them stands for election first. It is atomic,
// and refuses a folder that has ever held a member.
func Found(fs vfs.FS, dir string, node NodeID, founders []NodeID, firstFormat uint32) error {
	f := folder{fs, dir}
	h, members, err := f.prepareFounder(node, founders)
	if err != nil {
		return err
	}
	return f.found(h, &replicapb.State{Format: firstFormat, Members: members})
}

// prepareFounder checks that the folder has never held a member, and names the one that it is to hold.
func (f folder) prepareFounder(node NodeID, founders []NodeID) (home, *replicapb.Members, error) {
	members := &replicapb.Members{Version: 1, Placement: &Placement{Nodes: founders}}
	for _, founder := range founders {
		members.List = append(members.List, &replicapb.Member{Id: memberID(1, founder)})
	}
	nodes := nodesOf(members) // sorted, and each once
	if len(nodes) != len(founders) || nodes == nil || nodes[0] == 0 || !slices.Contains(nodes, node) {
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
	state.Applied = start.proto()
	// Pebble makes dozens of syncs for a new store, and nothing counts on this one before it is moved.
	var syncs durable.Batch
	err := useStore(syncs.FS(f.fs), stateDir, nil, func(s *store.Store) error { return saveState(s, state) })
	if err := errors.Join(err, syncs.Sync()); err != nil {
		return err
	}
	return f.makeHome(h, stateDir, start, raftlog.Options{})
}
