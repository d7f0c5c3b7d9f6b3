package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// The faults in this file need Options.Faulty.

// orderTimeout bounds an order to a faulty node, which for a power loss has to wait for the disk.
const orderTimeout = 30 * time.Second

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

// Cut loses what some nodes send to others, but not what comes back.
func (c *Cluster) Cut(ctx context.Context, from, to []*Node) (Heal, error) {
	plan := map[*Node]fault.Conditions{}
	planCut(plan, from, to)
	return impose(ctx, plan)
}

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

// share is one node's part in a fault.
type share struct {
	node       *Node
	conditions fault.Conditions
	hits       int64
}

func impose(ctx context.Context, plan map[*Node]fault.Conditions) (Heal, error) {
	var shares []*share
	for n, conditions := range plan {
		shares = append(shares, &share{node: n, conditions: conditions})
	}
	heal := func(ctx context.Context) error {
		err := process.Each(shares, func(s *share) error { return s.end(ctx) })
		if err == nil && !slices.ContainsFunc(shares, func(s *share) bool { return s.hits > 0 }) {
			return ErrMissed
		}
		return err
	}
	return heal, process.Each(shares, func(s *share) error { return s.begin(ctx) })
}

func (s *share) begin(ctx context.Context) error {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.imposed = append(n.imposed, &s.conditions)
	err := n.sendConditions(ctx)
	s.hits = -n.hits.Of(s.conditions)
	return err
}

func (s *share) end(ctx context.Context) error {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	n.imposed = slices.DeleteFunc(n.imposed, func(c *fault.Conditions) bool { return c == &s.conditions })
	err := n.sendConditions(ctx)
	s.hits += n.hits.Of(s.conditions)
	return err
}

// Pause returns once the node is frozen. It lets an order finish first, which would keep Resume waiting.
func (n *Node) Pause() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.Process.Pause()
}

// Resume undoes Pause.
func (n *Node) Resume() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.Process.Resume(); err != nil || n.control == nil {
		return err
	}
	return n.sendConditions(context.Background())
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

func (n *Node) order(ctx context.Context, path string, order, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	body, err := n.post(ctx, path, order)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(answer); !n.excused(path) {
		return err
	}
	return nil
}

// excused tells whether an order need not reach the node. One that another fault has just stopped
// is given its conditions when it starts.
func (n *Node) excused(path string) bool { return n.Outside() || path == fault.SetPath && !n.Up() }

// post gives an empty answer for a node that is excused.
func (n *Node) post(ctx context.Context, path string, order any) (io.ReadCloser, error) {
	if n.control == nil {
		return nil, fmt.Errorf("%s takes no orders: start the cluster with Options.Faulty", n.Name)
	}
	body, _ := json.Marshal(order) // it has nothing that JSON cannot hold
	var response *http.Response
	// The node may be just starting.
	err := n.cluster.await(ctx, func() error {
		if n.excused(path) {
			response = &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
			return nil
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.control.Addr+path, bytes.NewReader(body))
		if err == nil {
			response, err = n.cluster.orders.Do(request) //nolint:bodyclose // the caller does
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("order %s to %s: %w", path, n.Name, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("order %s to %s: %s", path, n.Name, reason)
	}
	return response.Body, nil
}
