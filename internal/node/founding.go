package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/admin"
	"keelson.dev/keelson/internal/node/nodepb"
)

// An empty node never founds a cluster by itself. An operator asks any node to (package admin), and that
// calls this file's service on each founder. joining.go has the other ways to become a member.

// reservationTime is how long a node that is reserved for one cluster joins no other.
const reservationTime = time.Minute

// foundedAtOnce bounds the replicas that are being made. That is mostly waiting for syncs.
const foundedAtOnce = 16

// emptiness is what an empty node remembers.
type emptiness struct {
	// reservedFor is the cluster that is being founded.
	reservedFor   string
	reservedUntil time.Time
	// caller is the last node that took this one for a peer.
	caller string
	// adopted is an identity that is on the disk, though the node has yet to become that member. founded belongs to it.
	adopted *nodepb.Identity
	founded bool
}

// Init founds a cluster on the nodes that init names, of which this need not be one.
func (n *Node) Init(ctx context.Context, init *api.Init) (*api.Layout, error) {
	return n.admin().Init(ctx, init)
}

// InitIn is Init in an older format, for tests of clusters that have not been raised.
func (n *Node) InitIn(ctx context.Context, format uint32, init *api.Init) (*api.Layout, error) {
	return n.admin().InitIn(ctx, format, init)
}

// founding is the node as the Founding service.
type founding struct{ *Node }

func (f founding) Reserve(_ context.Context, identity *nodepb.Identity) (*nodepb.Reservation, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.empty.adopted != nil {
		return nil, errors.New("the node has yet to finish an earlier founding or restore, and goes on trying: see its log, and try again")
	}
	if f.isMemberOf(identity) {
		return &nodepb.Reservation{}, nil
	}
	if layout := f.Layout(); layout != nil {
		return nil, fmt.Errorf("the node already belongs to cluster %s", layout.ClusterId)
	}
	if err := checkFormat(identity.Layout); err != nil {
		return nil, err
	}
	if addr := identity.Layout.Addr(identity.Node); addr != f.Addr() {
		return nil, fmt.Errorf("the node advertises %s, so name it by that and not by %q", f.Addr(), addr)
	}
	if used, err := f.folder.HasReplicas(); used || err != nil {
		return nil, errors.Join(fmt.Errorf("the node's folder %s holds replicas of an earlier cluster", f.cfg.Dir), err)
	}
	f.empty.reservedFor, f.empty.reservedUntil = identity.Layout.ClusterId, time.Now().Add(reservationTime)
	staged, err := f.folder.Staged(identity.Layout.RestoredFrom)
	return &nodepb.Reservation{Zone: f.cfg.Zone, Staged: staged, TimeMs: f.cfg.Now().UnixMilli(), MostReplicas: uint32(f.cfg.Memory.MostReplicas())}, err
}

// isMemberOf lets a founding that broke off be finished.
func (f founding) isMemberOf(identity *nodepb.Identity) bool {
	return f.Layout() != nil && f.Layout().ClusterId == identity.Layout.GetClusterId()
}

func (f founding) Found(_ context.Context, identity *nodepb.Identity) (*api.Empty, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isMemberOf(identity) {
		return &api.Empty{}, nil
	}
	reserved := f.empty.reservedFor != "" && f.empty.reservedFor == identity.Layout.GetClusterId()
	if !reserved || f.Layout() != nil {
		return nil, errors.New(admin.NotReserved)
	}
	if f.ctx.Err() != nil {
		return nil, errors.New("the node is stopping")
	}
	f.empty = emptiness{}
	if err := f.folder.Claim(identity.Layout.ClusterId); err != nil {
		return nil, err
	}
	var all errgroup.Group
	all.SetLimit(foundedAtOnce)
	for _, p := range identity.Layout.Partitions {
		if slices.Contains(p.Nodes, identity.Node) && identity.Layout.RestoredFrom == 0 {
			all.Go(func() error {
				return replica.Found(f.folder.FS, f.folder.ReplicaDir(p.Id), identity.Node, p.Nodes, identity.Layout.Format)
			})
		}
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	return &api.Empty{}, f.adopt(identity, true)
}
