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
	if _, err := n.reserveAndSpread(ctx, layout); err != nil {
		return nil, err
	}
	return layout, n.found(ctx, layout)
}

func (n *Node) reserve(ctx context.Context, layout *api.Layout) ([]*nodepb.Reservation, error) {
	reserved, err := tellAll(ctx, layout, func(ctx context.Context, node *api.Node) (*nodepb.Reservation, error) {
		return n.foundingClient(node.Addr).Reserve(ctx, &nodepb.Identity{Node: node.Id, Layout: layout})
	})
	if err != nil {
		return nil, api.Errorf(api.Code_CODE_INVALID, "no cluster was founded: %v", err)
	}
	return reserved, nil
}

func (n *Node) reserveAndSpread(ctx context.Context, layout *api.Layout) ([]*nodepb.Reservation, error) {
	reserved, err := n.reserve(ctx, layout)
	if err != nil {
		return nil, err
	}
	for i, node := range layout.Nodes {
		node.Zone = reserved[i].Zone
	}
	placement.Spread(layout) // again, now that the zones are known
	return reserved, nil
}

// found does not stop half-way because its caller has gone.
func (n *Node) found(ctx context.Context, layout *api.Layout) error {
	telling, cancel := context.WithTimeout(n.ctx, reservationTime)
	defer cancel()
	_, err := tellAll(telling, layout, func(ctx context.Context, node *api.Node) (*api.Empty, error) {
		return n.foundingClient(node.Addr).Found(ctx, &nodepb.Identity{Node: node.Id, Layout: layout})
	})
	if err != nil {
		remedy := "empty every node's folder, and try again"
		if layout.RestoredFrom != 0 {
			remedy = "run the restore again"
		}
		refusal := api.Errorf(api.Code_CODE_UNAVAILABLE, "the founding broke off: %s: %v", remedy, err)
		refusal.OutcomeUnknown = true
		return refusal
	}
	if err := n.awaitFounders(ctx, layout); err != nil {
		refusal := api.Errorf(api.Code_CODE_UNAVAILABLE, "the cluster is founded, but not ready: see `keelson cluster status`: %v", err)
		refusal.OutcomeUnknown = true
		return refusal
	}
	return nil
}

func (n *Node) foundingClient(addr string) nodepbconnect.FoundingClient {
	return nodepbconnect.NewFoundingClient(n.peers.At(addr))
}

// awaitFounders waits until every replica takes part in its group. A new one has no witness, and so
// stands aside until it has heard from all of its peers: the loss of one node before that would
// stop its partitions.
func (n *Node) awaitFounders(ctx context.Context, layout *api.Layout) error {
	ctx, cancel := context.WithTimeout(ctx, reservationTime)
	defer cancel()
	aside := func(r *api.ReplicaStatus) bool { return !r.TakesPart() }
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

func tellAll[Answer any](ctx context.Context, layout *api.Layout, tell func(context.Context, *api.Node) (Answer, error)) ([]Answer, error) {
	answers := make([]Answer, len(layout.Nodes))
	var all errgroup.Group
	all.SetLimit(askingAtOnce)
	for i, node := range layout.Nodes {
		all.Go(func() (err error) {
			if answers[i], err = tell(ctx, node); err != nil {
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

func (f founding) Reserve(_ context.Context, identity *nodepb.Identity) (*nodepb.Reservation, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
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
	return &nodepb.Reservation{Zone: f.cfg.Zone, Staged: staged}, err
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
	if f.Layout() != nil || f.ctx.Err() != nil || f.empty.reservedFor == "" || f.empty.reservedFor != identity.Layout.GetClusterId() {
		return nil, errors.New("the node is not reserved for this cluster")
	}
	f.empty = emptiness{}
	if err := f.folder.Claim(identity.Layout.ClusterId); err != nil {
		return nil, err
	}
	for _, p := range identity.Layout.Partitions {
		if slices.Contains(p.Nodes, identity.Node) && identity.Layout.RestoredFrom == 0 {
			if err := replica.Found(f.cfg.FS, f.folder.ReplicaDir(p.Id), identity.Node, p.Nodes); err != nil {
				return nil, err
			}
		}
	}
	return &api.Empty{}, f.adopt(identity)
}

func (n *Node) adopt(identity *nodepb.Identity) error {
	if err := n.folder.SaveIdentity(identity); err != nil {
		return fmt.Errorf("save the node's identity: %w", err)
	}
	return n.become(identity)
}
