package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

// A founding has two rounds, so that no node is touched unless all are fit: each is reserved, and then each is founded.
// A later reservation replaces an earlier one, so that a command can be repeated at once. Of two foundings on the same nodes, only
// the one that gets the node with the lowest address goes on to the others.

// NotReserved is how a node refuses a founding other than the last that has reserved it.
const NotReserved = "the node is not reserved for this cluster"

const (
	// foundingTime bounds the second round, and then the wait for the new groups.
	foundingTime = time.Minute
	// startingTime is how long the first round waits for nodes that take no connection yet.
	startingTime = 10 * time.Second
	// toldAtOnce bounds the calls of a round that are under way. Each carries the whole layout.
	toldAtOnce = 64
)

// Init founds a cluster on the nodes that init names, of which this need not be one.
func (n *Node) Init(ctx context.Context, init *api.Init) (*api.Layout, error) {
	return n.InitIn(ctx, format.Newest, init)
}

// InitIn is Init in any format that is served. No request leads here with an older one.
func (n *Node) InitIn(ctx context.Context, inFormat uint32, init *api.Init) (*api.Layout, error) {
	if len(init.Addrs) == 0 {
		init.Addrs = []string{n.Addr}
	}
	layout, refusal := directory.PlanIn(inFormat, init)
	if refusal != nil {
		return nil, refusal
	}
	if _, err := n.reserveAndSpread(ctx, layout); err != nil {
		return nil, err
	}
	if len(init.LeaderZones) > 0 { // Only the reservations have told which zones there are.
		if refusal := placement.PreferZones(layout, init.LeaderZones); refusal != nil {
			return nil, refusal
		}
		placement.Spread(layout)
	}
	return layout, n.found(ctx, layout)
}

func (n *Node) reserve(ctx context.Context, layout *api.Layout) ([]*nodepb.Reservation, error) {
	patience := startingTime
	if deadline, ok := ctx.Deadline(); ok { // The caller must hear which node is missing.
		patience = min(patience, time.Until(deadline)/2)
	}
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return tellAll(ctx, layout, func(ctx context.Context, node *api.Node) (*nodepb.Reservation, error) {
		for pause := (driver.Backoff{}); ; {
			reservation, err := n.Peers.Founding(node.Addr).Reserve(ctx, &nodepb.Identity{Node: node.Id, Layout: layout})
			if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "dial" || pause.Wait(starting) != nil {
				return reservation, err
			}
		}
	})
}

func (n *Node) reserveAndSpread(ctx context.Context, layout *api.Layout) ([]*nodepb.Reservation, error) {
	reserved, err := n.reserve(ctx, layout)
	if err != nil {
		return nil, api.Errorf(api.Code_CODE_INVALID, "no cluster was founded: %v", err)
	}
	for i, node := range layout.Nodes {
		node.Zone = reserved[i].Zone
	}
	placement.Spread(layout) // again, now that the zones are known
	for i, node := range layout.Nodes {
		if refusal := checkMemory(layout, node, reserved[i].MostReplicas); refusal != nil {
			return nil, refusal
		}
	}
	return reserved, nil
}

// checkMemory refuses a layout that gives a node more replicas than its memory holds. most is 0 if nothing limits that.
func checkMemory(layout *api.Layout, node *api.Node, most uint32) *api.Error {
	var replicas uint32
	for _, p := range layout.Partitions {
		if slices.Contains(p.Nodes, node.Id) {
			replicas++
		}
	}
	if most == 0 || replicas <= most {
		return nil
	}
	return api.Errorf(api.Code_CODE_INVALID, "no cluster was founded: %s would have %d replicas, and its memory holds %d: "+
		"give it 2 MiB of --memory for each, or use more nodes or fewer partitions", node.Addr, replicas, most)
}

// found does not stop half-way because its caller has gone.
func (n *Node) found(ctx context.Context, layout *api.Layout) error {
	telling, cancel := context.WithTimeout(n.Life, foundingTime)
	defer cancel()
	first := slices.MinFunc(layout.Nodes, func(a, b *api.Node) int { return strings.Compare(a.Addr, b.Addr) })
	_, err := n.Peers.Founding(first.Addr).Found(telling, &nodepb.Identity{Node: first.Id, Layout: layout})
	switch {
	case err == nil:
		_, err = tellAll(telling, layout, func(ctx context.Context, node *api.Node) (*api.Empty, error) { return n.take(ctx, node, layout) })
	case strings.Contains(err.Error(), NotReserved):
		return api.Errorf(api.Code_CODE_CONFLICT, "%s has restarted, or another init or restore has taken it: see `keelson cluster status`, and try again", first.Addr)
	default:
		err = failedAt(first, err)
	}
	if err != nil {
		remedy := "empty every node's folder, and try again"
		if layout.RestoredFrom != 0 {
			remedy = "run the restore again"
		}
		return brokeOff("the founding broke off: %s: %v", remedy, err)
	}
	if err := n.awaitFounders(ctx, layout); err != nil {
		return brokeOff("the cluster is founded, but not ready: see `keelson cluster status`: %v", err)
	}
	return nil
}

// take founds a node, though a founding that has lost the first node may reserve it in between.
func (n *Node) take(ctx context.Context, node *api.Node, layout *api.Layout) (*api.Empty, error) {
	founder, identity := n.Peers.Founding(node.Addr), &nodepb.Identity{Node: node.Id, Layout: layout}
	for {
		done, err := founder.Found(ctx, identity)
		if err == nil || !strings.Contains(err.Error(), NotReserved) {
			return done, err
		}
		if _, err := founder.Reserve(ctx, identity); err != nil {
			return nil, err
		}
	}
}

// awaitFounders waits until every replica takes part in its group. A new one has no witness, and so
// stands aside until it has heard from all of its peers: the loss of one node before that would
// stop its partitions.
func (n *Node) awaitFounders(ctx context.Context, layout *api.Layout) error {
	ctx, cancel := context.WithTimeout(ctx, foundingTime)
	defer cancel()
	aside := func(r *api.ReplicaStatus) bool { return !r.TakesPart() }
	for _, node := range layout.Nodes {
		var pause driver.Backoff
		for {
			status, err := n.Peers.Cluster(node.Addr).LocalStatus(ctx, &api.Empty{})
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

// tellAll gives the answers in the order of the layout's nodes, and the first error.
func tellAll[Answer any](ctx context.Context, layout *api.Layout, tell func(context.Context, *api.Node) (Answer, error)) ([]Answer, error) {
	answers := make([]Answer, len(layout.Nodes))
	var all errgroup.Group
	all.SetLimit(toldAtOnce)
	for i, node := range layout.Nodes {
		all.Go(func() (err error) {
			if answers[i], err = tell(ctx, node); err != nil {
				return failedAt(node, err)
			}
			return nil
		})
	}
	return answers, all.Wait()
}

// failedAt leaves out the outcome of the node's own call, since the caller states that of the whole.
func failedAt(node *api.Node, err error) error {
	if refusal := driver.WireRefusal(err); refusal != nil {
		return fmt.Errorf("%s: %s", node.Addr, refusal.Message)
	}
	return fmt.Errorf("%s: %w", node.Addr, peers.WithoutCode(err))
}
