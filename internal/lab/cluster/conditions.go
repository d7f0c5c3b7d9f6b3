package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

// The faults in this file need Options.Faulty.

// ErrMissed means that a fault harmed nothing.
var ErrMissed = errors.New("the fault missed its target")

// Heal ends a fault. It does so even if it fails with ErrMissed.
type Heal func(ctx context.Context) error

// Impose adds to what is wrong with a node, also through its restarts, until it is healed.
func (n *Node) Impose(ctx context.Context, conditions fault.Conditions) (Heal, error) {
	return impose(ctx, map[*Node]fault.Conditions{n: conditions})
}

// Partition cuts every link between two groups of nodes, both ways. Other nodes, and clients, still
// reach all of them.
func (c *Cluster) Partition(ctx context.Context, these, those []*Node) (Heal, error) {
	plan := map[*Node]fault.Conditions{}
	planCut(plan, these, those)
	planCut(plan, those, these)
	return impose(ctx, plan)
}

// Seclude leaves a node only its links with some others. It loses those with the rest, and with the
// clients that AddClient has named.
func (c *Cluster) Seclude(ctx context.Context, n *Node, spared []*Node) (Heal, error) {
	rest := slices.DeleteFunc(c.All(), func(other *Node) bool { return slices.Contains(spared, other) })
	plan := map[*Node]fault.Conditions{n: {DropClients: true}}
	planCut(plan, []*Node{n}, rest)
	planCut(plan, rest, []*Node{n})
	return impose(ctx, plan)
}

// Cut loses what some nodes send to others, but not what comes back.
func (c *Cluster) Cut(ctx context.Context, from, to []*Node) (Heal, error) {
	plan := map[*Node]fault.Conditions{}
	planCut(plan, from, to)
	return impose(ctx, plan)
}

// planCut tells both ends of each link, since either may have dialed the other.
func planCut(plan map[*Node]fault.Conditions, from, to []*Node) {
	for _, sender := range from {
		for _, receiver := range to {
			if sender != receiver {
				plan[sender] = plan[sender].And(fault.Conditions{DropTo: []string{receiver.Addr}})
				plan[receiver] = plan[receiver].And(fault.Conditions{DropFrom: []string{sender.Addr}})
			}
		}
	}
}

// nodeFault is one node's part in a fault.
type nodeFault struct {
	node       *Node
	conditions fault.Conditions
	hits       int64 // the node's count at the end, less that at the beginning
}

func impose(ctx context.Context, plan map[*Node]fault.Conditions) (Heal, error) {
	var parts []*nodeFault
	for n, conditions := range plan {
		parts = append(parts, &nodeFault{node: n, conditions: conditions})
	}
	heal := func(ctx context.Context) error {
		err := parallel.Each(parts, func(s *nodeFault) error { return s.end(ctx) })
		if err == nil && !slices.ContainsFunc(parts, func(s *nodeFault) bool { return s.hits > 0 }) {
			return ErrMissed
		}
		return err
	}
	return heal, parallel.Each(parts, func(s *nodeFault) error { return s.begin(ctx) })
}

func (s *nodeFault) begin(ctx context.Context) error {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.imposed = append(n.imposed, &s.conditions)
	err := n.sendConditions(ctx)
	s.hits = -n.hits.Of(s.conditions)
	return err
}

func (s *nodeFault) end(ctx context.Context) error {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.imposed = slices.DeleteFunc(n.imposed, func(c *fault.Conditions) bool { return c == &s.conditions })
	err := n.sendConditions(ctx)
	s.hits += n.hits.Of(s.conditions)
	return err
}

func (n *Node) conditions() (all fault.Conditions) {
	for _, c := range n.imposed {
		all = all.And(*c)
	}
	return all
}

// sendConditions leaves a node that is down or paused to learn them when it comes back. The caller holds mu.
func (n *Node) sendConditions(ctx context.Context) error {
	if n.control != nil && !n.Up() {
		return nil
	}
	var hits fault.Hits
	err := n.order(ctx, fault.SetPath, n.conditions(), &hits)
	n.hits = n.hits.Plus(hits)
	return err
}

// PowerOff kills the node, drops all that it has not synced, and reboots its machine. It tells how
// many changes to the disk were dropped, which for an idle node is none.
func (n *Node) PowerOff(ctx context.Context) (dropped int, err error) {
	if !n.Up() && !n.Outside() {
		return 0, fmt.Errorf("cut the power of %s: it is down or paused", n.Name)
	}
	if err := n.order(ctx, fault.PowerOffPath, nil, &dropped); err != nil {
		return 0, err
	}
	return dropped, errors.Join(n.Kill(), n.Reboot())
}

// LayTripwire lasts until ctx ends. What it returns waits until the node's log lines and changes of
// file names have matched each of the patterns in turn. Whatever caused the last is then held for a moment.
func (n *Node) LayTripwire(ctx context.Context, patterns []string) (tripped func() bool, err error) {
	answer, err := n.post(ctx, fault.TripwirePath, patterns)
	if err != nil {
		return nil, err
	}
	return func() bool {
		defer answer.Close()
		var event string
		return json.NewDecoder(answer).Decode(&event) == nil
	}, nil
}
