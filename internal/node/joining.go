package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
)

// An empty node's address says who it is. If a cluster has that address, the node has lost its disk,
// or crashed while it joined: it takes up that id, and its replicas, being empty, rejoin their groups
// as new members. If not, and it was told to join, the directory gives the address a new id. So
// joining can be repeated, and needs nothing on the disk until it is done.

const (
	seekDelay = 200 * time.Millisecond
	// The delay grows with the wait, or a thousand empty nodes would keep their seeds busy.
	maxSeekDelay = time.Second
	// admitTime is how long an applicant is kept waiting for the directory, and a node that has a
	// place already is delayed by each of the directory's nodes while that is down.
	admitTime = time.Second
	// maxApplicants bounds those that wait at one node, and go into one change of the layout.
	maxApplicants = 1024
)

// seekCluster asks around until the node is a member.
func (n *Node) seekCluster() {
	n.logger.Info("the node belongs to no cluster, and waits to join one or for `keelson cluster init`", "join", n.cfg.Join)
	complaints := map[string]string{}
	for began := time.Now(); n.Layout() == nil; {
		n.mu.Lock()
		addrs := append(slices.Clone(n.cfg.Join), n.empty.caller)
		n.mu.Unlock()
		for _, addr := range addrs {
			if addr == "" || addr == n.Addr() || !n.free() {
				continue
			}
			if err := n.join(addr); err != nil && err.Error() != complaints[addr] && n.ctx.Err() == nil {
				complaints[addr] = err.Error()
				n.logger.Warn("cannot join the cluster, and will keep trying", "through", addr, "error", err)
			}
		}
		select {
		case <-time.After(min(max(time.Since(began)/2, seekDelay), maxSeekDelay)):
		case <-n.ctx.Done():
			return
		}
	}
}

// calledBy notes a node that takes this empty one for a peer.
func (n *Node) calledBy(addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.empty.caller = addr
}

func (n *Node) free() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.freeLocked()
}

func (n *Node) freeLocked() bool {
	return n.Layout() == nil && n.ctx.Err() == nil && time.Now().After(n.empty.reservedUntil)
}

// join makes one attempt.
func (n *Node) join(addr string) error {
	ctx, cancel := context.WithTimeout(n.ctx, askTime)
	defer cancel()
	layout, err := n.clusterClient(addr).GetLayout(ctx, &api.Empty{})
	if refusal := driver.WireRefusal(err); err != nil && refusal == nil {
		return fmt.Errorf("no node answers there: %w", withoutCode(err))
	} else if err != nil && !refusal.Code.Retryable() {
		return errors.New(refusal.Message)
	}
	if len(layout.GetNodes()) == 0 {
		return errors.New("that node belongs to no cluster yet: found one with `keelson cluster init`")
	}
	if err := checkFormat(layout); err != nil {
		return err
	}
	if slices.Contains(n.cfg.Join, addr) {
		// The directory knows better whether the address is still part of the cluster. But it may
		// be waiting for this very node, so a place can be taken up without it.
		switch newest, err := n.apply(layout); {
		case err == nil:
			layout = newest
		case layout.NodeAt(n.Addr()) == nil || driver.Refusal(err).GetCode() == api.Code_CODE_CONFLICT:
			return err
		}
	}
	return n.takePlace(layout)
}

func (n *Node) apply(layout *api.Layout) (*api.Layout, error) {
	// Replicas are some earlier node's, whose identity is gone. A new node would delete them.
	used, err := n.folder.HasReplicas()
	if err != nil {
		return nil, err
	}
	if layout.NodeAt(n.Addr()) == nil && !used {
		if refusal := directory.CheckNewcomer(layout, n.Addr()); refusal != nil {
			return nil, refusal
		}
	}
	application := &nodepb.Application{ClusterId: layout.ClusterId, Addr: n.Addr(), Zone: n.cfg.Zone, RejoinOnly: used}
	// All applicants go to the same node, so that they share changes instead of competing for them.
	for _, id := range layout.Partition(directory.ID).Hosts() {
		ctx, cancel := context.WithTimeout(n.ctx, askTime)
		newest, err := nodepbconnect.NewAdmissionClient(n.peers.At(layout.Addr(id))).Admit(ctx, application)
		cancel()
		switch refusal := driver.WireRefusal(err); {
		case refusal.GetCode() == api.Code_CODE_INVALID || refusal.GetCode() == api.Code_CODE_CONFLICT:
			return nil, refusal
		case err != nil:
		case newest.NodeAt(n.Addr()) == nil:
			return nil, fmt.Errorf("%s holds replicas, and cluster %s has no node at %s: start the node at its old address, or on an empty folder",
				n.cfg.Dir, layout.ClusterId, n.Addr())
		default:
			return newest, nil
		}
	}
	return nil, errors.New("a new node needs the directory, which does not answer: see `keelson cluster status`")
}

func (n *Node) takePlace(layout *api.Layout) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	own := layout.NodeAt(n.Addr())
	if own == nil || !n.freeLocked() {
		return nil
	}
	if err := n.folder.Claim(layout.ClusterId); err != nil {
		return err
	}
	if len(layout.PartitionsOn(own.Id)) > 0 {
		n.logger.Warn("this address is part of a cluster, so the node takes up its place there", "cluster", layout.ClusterId)
	}
	return n.adopt(&nodepb.Identity{Node: own.Id, Layout: layout})
}

// admission is the node as the Admission service.
type admission struct{ *Node }

// applicant is an application that waits for its answer.
type applicant struct {
	*nodepb.Application
	refusal *api.Error
	layout  chan *api.Layout
}

func (a admission) Admit(ctx context.Context, application *nodepb.Application) (*api.Layout, error) {
	m := a.member.Load()
	if m == nil || m.layout.Load().ClusterId != application.ClusterId {
		return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "this node is not part of cluster %.40s", application.ClusterId)
	}
	if refusal := directory.CheckNode(application.Addr, application.Zone); refusal != nil {
		return nil, refusal
	}
	if refusal := a.callBack(ctx, application.Addr); refusal != nil {
		return nil, refusal
	}
	waiting := &applicant{Application: application, layout: make(chan *api.Layout, 1)}
	select {
	case m.applicants <- waiting:
	default:
		return nil, api.Errorf(api.Code_CODE_OVERLOADED, "more than %d nodes are waiting to join: try again", maxApplicants)
	}
	select {
	case layout := <-waiting.layout:
		if waiting.refusal != nil {
			return nil, waiting.refusal
		}
		if layout != nil {
			return layout, nil
		}
	case <-time.After(admitTime):
	case <-ctx.Done():
	}
	return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "the directory does not answer")
}

// callBack makes sure that an applicant's address leads to an empty node. A wrong one would add a
// node that never answers, or give a second process the id of a running one.
func (a admission) callBack(ctx context.Context, addr string) *api.Error {
	ctx, cancel := context.WithTimeout(ctx, admitTime)
	defer cancel()
	switch status, err := a.clusterClient(addr).LocalStatus(ctx, &api.Empty{}); {
	case err != nil:
		return api.Errorf(api.Code_CODE_INVALID, "%s cannot reach this node at %s: check --listen, --advertise and the firewall: %v",
			a.Addr(), addr, withoutCode(err))
	case status.ClusterId != "":
		return api.Errorf(api.Code_CODE_CONFLICT, "node %d of cluster %s is running at %s: give this node an --advertise of its own",
			status.Node.GetId(), status.ClusterId, addr)
	}
	return nil
}

// admitAll puts all who are waiting into one change of the layout.
func (m *member) admitAll(ctx context.Context) {
	for {
		var batch []*applicant
		select {
		case first := <-m.applicants:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for range len(m.applicants) {
			batch = append(batch, <-m.applicants)
		}
		attempt, cancel := context.WithTimeout(ctx, askTime)
		layout, _ := m.change(attempt, func(layout *api.Layout) *api.Error { // without a layout, they ask again
			for _, a := range batch {
				if !a.RejoinOnly {
					a.refusal = directory.Admit(layout, a.Addr, a.Zone)
				}
			}
			return nil
		})
		cancel()
		for _, a := range batch {
			a.layout <- layout
		}
	}
}

// register corrects what the layout says of this node: its zone, and its address if it is alone.
func (m *member) register(ctx context.Context) {
	cfg := m.node.cfg
	edit := func(layout *api.Layout) *api.Error {
		for _, own := range layout.Nodes {
			if own.Id == m.id && cfg.Zone != "" {
				own.Zone = cfg.Zone
			}
			if own.Id == m.id && len(layout.Nodes) == 1 {
				own.Addr = cfg.Advertise
			}
		}
		return nil
	}
	if own := m.layout.Load().NodeAt(cfg.Advertise); own != nil && (cfg.Zone == "" || cfg.Zone == own.Zone) {
		return
	}
	for pause := new(driver.Backoff); ; {
		if _, err := m.change(ctx, edit); err == nil || pause.Wait(ctx) != nil {
			return
		}
	}
}

// checkSeeds tells the operator who has reused the folder of another cluster. The node goes on, since
// it may as well be the seed's address that was reused.
func (m *member) checkSeeds(ctx context.Context) {
	own, cfg := m.layout.Load(), m.node.cfg
	for _, addr := range cfg.Join {
		if own.NodeAt(addr) != nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, askTime)
		theirs, err := m.node.clusterClient(addr).GetLayout(asking, &api.Empty{})
		if cancel(); err == nil && theirs.ClusterId != own.ClusterId {
			m.node.logger.Warn("--join names another cluster than the one that the folder belongs to: to join that, use an empty folder",
				"dir", cfg.Dir, "cluster", own.ClusterId, "join", addr, "other", theirs.ClusterId)
		}
	}
}
