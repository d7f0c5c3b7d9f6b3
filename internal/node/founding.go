package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/replica"
)

// An empty node never founds a cluster by itself. An operator does, and only then do groups begin.
// joining.go has the other ways to become a member.

const (
	reservationTime = time.Minute
	// askTime bounds one question to another node, and askingAtOnce how many are asked together.
	askTime      = 2 * time.Second
	askingAtOnce = 64
)

// emptiness is what an empty node remembers.
type emptiness struct {
	// reservedFor is the cluster that is being founded.
	reservedFor   string
	reservedUntil time.Time
	// caller is the last node that took this one for a peer.
	caller string
}

// Init founds a cluster on the nodes that init names, of which this need not be one.
func (n *Node) Init(ctx context.Context, init *api.Init) (*api.Layout, error) {
	if len(init.Addrs) == 0 {
		init.Addrs = []string{n.Addr()}
	}
	layout, refusal := directory.Plan(init)
	if refusal != nil {
		return nil, refusal
	}
	reserved, err := tellAll(ctx, n, layout, nodepbconnect.FoundingClient.Reserve)
	if err != nil {
		return nil, api.Errorf(api.Code_CODE_INVALID, "no cluster was founded: %v", err)
	}
	for i, node := range layout.Nodes {
		node.Zone = reserved[i].Zone
	}
	placement.Spread(layout) // again, now that the zones are known
	if _, err := tellAll(ctx, n, layout, nodepbconnect.FoundingClient.Found); err != nil {
		refusal := api.Errorf(api.Code_CODE_UNAVAILABLE, "the founding broke off: empty every node's folder, and try again: %v", err)
		refusal.OutcomeUnknown = true
		return nil, refusal
	}
	if err := n.awaitFounders(ctx, layout); err != nil {
		refusal := api.Errorf(api.Code_CODE_UNAVAILABLE, "the cluster is founded, but not ready: see `keelson cluster status`: %v", err)
		refusal.OutcomeUnknown = true
		return nil, refusal
	}
	return layout, nil
}

// awaitFounders waits until every replica takes part in its group. A new one has no witness, and so
// stands aside until it has heard from all of its peers: the loss of one node before that would
// stop its partitions.
func (n *Node) awaitFounders(ctx context.Context, layout *api.Layout) error {
	ctx, cancel := context.WithTimeout(ctx, reservationTime)
	defer cancel()
	aside := func(r *api.ReplicaStatus) bool { return r.Role != "leader" && r.Role != "follower" }
	for _, node := range layout.Nodes {
		for pause := new(driver.Backoff); ; {
			status, err := n.clusterClient(node.Addr).LocalStatus(ctx, &api.Empty{})
			if err == nil && !slices.ContainsFunc(status.Replicas, aside) {
				break
			}
			if stop := pause.Wait(ctx); stop != nil {
				return fmt.Errorf("%s: %w", node.Addr, errors.Join(err, stop))
			}
		}
	}
	return nil
}

func tellAll[Answer any](
	ctx context.Context, n *Node, layout *api.Layout,
	tell func(nodepbconnect.FoundingClient, context.Context, *nodepb.Identity) (Answer, error),
) ([]Answer, error) {
	answers := make([]Answer, len(layout.Nodes))
	var all errgroup.Group
	all.SetLimit(askingAtOnce)
	for i, node := range layout.Nodes {
		all.Go(func() (err error) {
			client := nodepbconnect.NewFoundingClient(n.peers.At(node.Addr))
			if answers[i], err = tell(client, ctx, &nodepb.Identity{Node: node.Id, Layout: layout}); err != nil {
				return fmt.Errorf("%s: %w", node.Addr, withoutCode(err))
			}
			return nil
		})
	}
	return answers, all.Wait()
}

// withoutCode drops the gRPC code from the error of a call to another node.
func withoutCode(err error) error { return cmp.Or(errors.Unwrap(err), err) }

// founding is the node as the Founding service.
type founding struct{ *Node }

func (f founding) Reserve(_ context.Context, identity *nodepb.Identity) (*api.Node, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if layout := f.Layout(); layout != nil {
		return nil, fmt.Errorf("the node already belongs to cluster %s", layout.ClusterId)
	}
	if addr := identity.Layout.Addr(identity.Node); addr != f.Addr() {
		return nil, fmt.Errorf("the node advertises %s, so name it by that and not by %q", f.Addr(), addr)
	}
	if used, err := hasReplicas(f.cfg.FS, f.cfg.Dir); used || err != nil {
		return nil, errors.Join(fmt.Errorf("the node's folder %s holds replicas of an earlier cluster", f.cfg.Dir), err)
	}
	f.empty.reservedFor, f.empty.reservedUntil = identity.Layout.ClusterId, time.Now().Add(reservationTime)
	return &api.Node{Zone: f.cfg.Zone}, nil
}

func (f founding) Found(_ context.Context, identity *nodepb.Identity) (*api.Empty, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Layout() != nil || f.ctx.Err() != nil || f.empty.reservedFor == "" || f.empty.reservedFor != identity.Layout.GetClusterId() {
		return nil, errors.New("the node is not reserved for this cluster")
	}
	f.empty = emptiness{}
	if err := claimFolder(f.cfg.FS, f.cfg.Dir, identity.Layout.ClusterId); err != nil {
		return nil, err
	}
	for _, p := range identity.Layout.Partitions {
		if slices.Contains(p.Nodes, identity.Node) {
			if err := replica.Found(f.cfg.FS, replicaDir(f.cfg.FS, f.cfg.Dir, p.Id), identity.Node, p.Nodes); err != nil {
				return nil, err
			}
		}
	}
	return &api.Empty{}, f.adopt(identity)
}

func (n *Node) adopt(identity *nodepb.Identity) error {
	if err := saveIdentity(n.cfg.FS, n.cfg.Dir, identity); err != nil {
		return fmt.Errorf("save the node's identity: %w", err)
	}
	return n.become(identity)
}
