package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/store"
	"keelson.dev/keelson/internal/transport"
	"keelson.dev/keelson/internal/witness"
)

// A node's replicas share two caches, which take memory as they fill. That of rows holds the runs
// that have gone to sleep in the last minutes, so that waking one needs no read from disk.
const (
	blockCacheBytes = 64 << 20
	rowCacheBytes   = 384 << 20
)

// settleAgain separates attempts to delete a replica, to read the data folder, or to start a new half.
const settleAgain = time.Second

// replicas are those that a node runs. They come and go with the layout:
//
//   - One runs while the layout lists the node among its partition's hosts, or while it has a folder
//     and the layout does not know its partition.
//   - A folder that the layout knows and does not want is a stray. It is deleted only once the
//     directory itself has said so, since a node's own layout can be older than its folders.
//
// Replicas are started, stopped and deleted only in a turn, and turns never overlap.
type replicas struct {
	member     *member
	blockCache *pebble.Cache
	rowCache   *store.RowCache

	// turn is full during a turn.
	turn      chan struct{}
	witnesses map[uint32]*witness.File

	// running is changed in a turn and under mu, so either is enough to read it.
	mu      sync.RWMutex
	running map[uint32]*hosting.Hosted
}

func newReplicas(m *member) *replicas {
	return &replicas{
		member: m, blockCache: pebble.NewCache(blockCacheBytes), rowCache: store.NewRowCache(rowCacheBytes),
		turn: make(chan struct{}, 1), witnesses: map[uint32]*witness.File{}, running: map[uint32]*hosting.Hosted{},
	}
}

// get gives nil unless the partition's replica runs here.
func (rs *replicas) get(partition uint32) *hosting.Hosted {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	return rs.running[partition]
}

// all are in the order of their partitions' ids.
func (rs *replicas) all() (all []*hosting.Hosted) {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(rs.running)) {
		all = append(all, rs.running[id])
	}
	return all
}

// setLayout tells those that run, without waiting for a turn. It is the member's layout already.
func (rs *replicas) setLayout(layout *api.Layout) {
	for _, hosted := range rs.all() {
		hosted.SetLayout(layout)
	}
}

// inTurn runs do, unless ctx ends first. A replica that asks for a turn must give its own context,
// since the turn before may be waiting for it to stop.
func (rs *replicas) inTurn(ctx context.Context, do func() error) error {
	select {
	case rs.turn <- struct{}{}:
		defer func() { <-rs.turn }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keep follows the layout until ctx ends.
func (rs *replicas) keep(ctx context.Context) {
	for ctx.Err() == nil {
		_, outdated := rs.member.watchLayout()
		strays, unborn, err := rs.settle(ctx)
		if len(strays) > 0 {
			err = rs.deleteStrays(ctx, strays)
		}
		var again <-chan time.Time
		if err = errors.Join(err, rs.member.node.folder.EmptyTrash()); err != nil && ctx.Err() == nil {
			rs.member.node.logger.Warn("cannot yet bring the data folder in line with the layout", "error", err)
		}
		if err != nil || unborn {
			again = time.After(settleAgain)
		}
		select {
		case <-outdated:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// settle starts and stops replicas as the layout says, except those that are yet to come from a fork.
func (rs *replicas) settle(ctx context.Context) (strays []uint32, unborn bool, err error) {
	err = rs.inTurn(ctx, func() error {
		m := rs.member
		layout := m.layout.Load()
		for id := range rs.running {
			if rs.unwanted(layout, id) {
				rs.stop(id)
			}
		}
		folders, err := rs.member.node.folder.Replicas()
		for _, id := range folders {
			if rs.unwanted(layout, id) {
				strays = append(strays, id)
			} else {
				rs.start(id)
			}
		}
		for _, p := range layout.PartitionsOn(m.id) {
			if rs.awaitsFork(ctx, p) {
				unborn = true
			} else {
				rs.start(p.Id)
			}
		}
		return err
	})
	return strays, unborn, err
}

// awaitsFork spares a new half the snapshot that it would ask for if it were started empty. It needs a turn.
func (rs *replicas) awaitsFork(ctx context.Context, p *api.Partition) bool {
	parent := rs.running[p.Parent]
	return p.Parent != 0 && parent != nil && rs.running[p.Id] == nil && parent.MayFork(ctx, p.Slot)
}

// deliver starts a new half from its parent's fork.
func (rs *replicas) deliver(ctx context.Context, child *replica.Offspring) error {
	return rs.inTurn(ctx, func() error {
		layout := rs.member.layout.Load()
		if rs.unwanted(layout, child.Group) { // It has been here, and has moved on.
			return nil
		}
		if p := layout.Partition(child.Group); p != nil && p.Recoveries < child.Recoveries() {
			return nil
		}
		rs.stop(child.Group)
		defer rs.start(child.Group)
		return child.Settle(rs.configure(child.Group))
	})
}

func (rs *replicas) unwanted(layout *api.Layout, partition uint32) bool {
	p := layout.Partition(partition)
	return p != nil && !p.IsOn(rs.member.id)
}

// deleteStrays asks the directory about folders that were strays before it was asked.
func (rs *replicas) deleteStrays(ctx context.Context, strays []uint32) error {
	m := rs.member
	asking, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	newest, err := directory.Read(asking, m.trusted)
	if err != nil {
		return fmt.Errorf("ask the directory whether the replicas of partitions %v may go: %w", strays, err)
	}
	m.setLayout(newest)
	return rs.inTurn(ctx, func() (err error) {
		// With an older layout and no folder, a restarted node would hide that the group has moved on (journal/old-disks.md).
		if err := m.saveLayout(); err != nil {
			return fmt.Errorf("save the layout before deleting replicas: %w", err)
		}
		for _, id := range strays {
			// A node that was removed keeps what it has, which may be the last copy of something.
			if ctx.Err() == nil && rs.unwanted(m.layout.Load(), id) {
				rs.stop(id)
				err = errors.Join(err, rs.removeWitness(id), rs.member.node.folder.Trash(id))
			}
		}
		return err
	})
}

// configure opens the replica's witness, which stop closes. It needs a turn.
func (rs *replicas) configure(partition uint32) replica.Config {
	m, cfg, logger := rs.member, rs.member.node.cfg, rs.member.node.logger
	replicaCfg := replica.Config{
		Group: partition, Node: m.id, FS: cfg.FS, Dir: rs.member.node.folder.ReplicaDir(partition),
		Logger: logger, Store: store.Options{BlockCache: rs.blockCache, RowCache: rs.rowCache, Logger: logger.With("partition", partition)},
	}
	if file := rs.witnesses[partition]; file != nil {
		replicaCfg.Witness = file
	} else if cfg.WitnessDir != "" {
		if file, err := witness.Open(rs.witnessPath(partition)); err != nil {
			logger.Warn("without a witness, this replica must hear from all its peers at every start", "partition", partition, "error", err)
		} else {
			replicaCfg.Witness, rs.witnesses[partition] = file, file
		}
	}
	if cfg.Tune != nil {
		cfg.Tune(&replicaCfg)
	}
	return replicaCfg
}

// start does nothing if the replica runs. It needs a turn.
func (rs *replicas) start(partition uint32) {
	if rs.running[partition] != nil {
		return
	}
	m, replicaCfg := rs.member, rs.configure(partition)
	// Under the lock, it gets any newer layout either here or from setLayout.
	rs.mu.Lock()
	defer rs.mu.Unlock()
	hosted := hosting.Start(hosting.Config{
		Replica: replicaCfg, Now: m.node.cfg.Now, Gateway: m.gateway, Deliver: rs.deliver,
		DialPeer: func(ctx context.Context, node uint32) (*transport.Conn, error) {
			return m.dial(ctx, node, partition, peerLink)
		},
	}, m.layout.Load())
	rs.running[partition] = hosted
	if partition == directory.ID {
		m.running.Go(func() { m.control(hosted) })
	}
}

// stop does nothing unless the replica runs, and returns when its files are closed. It needs a turn.
func (rs *replicas) stop(partition uint32) {
	rs.mu.Lock()
	hosted := rs.running[partition]
	delete(rs.running, partition)
	rs.mu.Unlock()
	if hosted != nil {
		hosted.Close()
	}
	if file := rs.witnesses[partition]; file != nil {
		file.Close()
		delete(rs.witnesses, partition)
	}
}

func (rs *replicas) witnessPath(partition uint32) string {
	m := rs.member
	return filepath.Join(m.node.cfg.WitnessDir, fmt.Sprintf("%s-%d-%d", m.layout.Load().ClusterId, m.id, partition))
}

func (rs *replicas) removeWitness(partition uint32) error {
	if rs.member.node.cfg.WitnessDir == "" {
		return nil
	}
	if err := os.Remove(rs.witnessPath(partition)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// close takes the last turn, and never ends it.
func (rs *replicas) close() {
	rs.turn <- struct{}{}
	for id := range rs.running {
		rs.stop(id)
	}
	rs.blockCache.Unref()
}
