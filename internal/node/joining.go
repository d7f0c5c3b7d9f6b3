package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

// An empty node's address says who it is. If a cluster has that address, the node has lost its disk,
// or crashed while it joined: it takes up that id, and its replicas, being empty, rejoin their groups
// as new members. If not, and it was told to join, the directory gives the address a new id. So
// joining can be repeated, and needs nothing on the disk until it is done.

const (
	// The delay between attempts grows with the wait, or a thousand empty nodes would keep their seeds busy.
	seekDelay    = 200 * time.Millisecond
	maxSeekDelay = time.Second
	// A node asks so many others, for so long, whether its place is still there.
	maxAskedAround = 32
	askAroundTime  = time.Second
)

// seekCluster asks around until the node is a member.
func (n *Node) seekCluster() {
	n.logger.Info("the node belongs to no cluster, and waits to join one or for `keelson cluster init`", "join", n.cfg.Join)
	complaints := map[string]string{} // the last that was logged of each address
	began := time.Now()
	for n.Layout() == nil {
		n.mu.Lock()
		if err := n.resumeAdoption(); err != nil && err.Error() != complaints[""] && n.ctx.Err() == nil {
			complaints[""] = err.Error()
			n.logger.Warn("cannot start as part of the cluster, and will keep trying", "error", err)
		}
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

// free tells whether the node may join a cluster now.
func (n *Node) free() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.freeLocked()
}

func (n *Node) freeLocked() bool {
	return n.Layout() == nil && n.ctx.Err() == nil && n.empty.adopted == nil && time.Now().After(n.empty.reservedUntil)
}

// join makes one attempt.
func (n *Node) join(addr string) error {
	ctx, cancel := context.WithTimeout(n.ctx, peers.AskTime)
	defer cancel()
	layout, err := n.peers.Cluster(addr).GetLayout(ctx, &api.Empty{})
	switch refusal := driver.WireRefusal(err); {
	case err != nil && refusal == nil:
		return fmt.Errorf("no node answers there: %w", peers.WithoutCode(err))
	case err != nil && !refusal.Code.Retryable():
		return errors.New(refusal.Message)
	case len(layout.GetNodes()) == 0:
		return errors.New("that node belongs to no cluster yet: found one with `keelson cluster init`")
	}
	if err := checkFormat(layout); err != nil {
		return err
	}
	if !slices.Contains(n.cfg.Join, addr) && !n.maySeek(layout) {
		return fmt.Errorf("that node takes this one for a part of cluster %s, which has never had some of the nodes in --join", layout.ClusterId)
	}
	if slices.Contains(n.cfg.Join, addr) {
		// The directory knows better whether the address is still part of the cluster. But it may
		// be waiting for this very node, so a place can be taken up without it.
		switch newest, err := n.apply(layout); {
		case err == nil:
			return n.takePlace(newest)
		case layout.NodeAt(n.Addr()) == nil || driver.Refusal(err).GetCode() == api.Code_CODE_CONFLICT:
			return err
		}
	}
	if err := n.checkNotRemoved(layout); err != nil {
		return err
	}
	return n.takePlace(layout)
}

// maySeek tells whether a caller's cluster can be the one that --join names. Another may have had this address before,
// and some of the others too. So each must be that of a node which it has or has had.
func (n *Node) maySeek(layout *api.Layout) bool {
	strangers := slices.DeleteFunc(slices.Clone(n.cfg.Join), func(addr string) bool {
		return addr == n.Addr() || hasHad(n.ctx, layout, addr)
	})
	forgotten := max(layout.Removals()-len(layout.FormerAddrs), 0) // Earlier releases kept no addresses.
	return len(strangers) <= forgotten
}

// hasHad tells whether a cluster has had a node at an address, or at one for which that is a name.
func hasHad(ctx context.Context, layout *api.Layout, addr string) bool {
	isKnown := func(addr string) bool { return layout.NodeAt(addr) != nil || slices.Contains(layout.FormerAddrs, addr) }
	if isKnown(addr) {
		return true
	}
	host, port, _ := net.SplitHostPort(addr)
	ips, _ := net.DefaultResolver.LookupHost(ctx, host) // After a failure, the next call is judged anew.
	return slices.ContainsFunc(ips, func(ip string) bool { return isKnown(net.JoinHostPort(ip, port)) })
}

// checkNotRemoved asks around before the node takes up a place on the word of one peer, whose layout may be old.
// With the id of a removed node, it could never start again.
func (n *Node) checkNotRemoved(layout *api.Layout) error {
	own := layout.NodeAt(n.Addr())
	if own == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.ctx, askAroundTime)
	defer cancel()
	removed := peers.Survey(layout.Nodes[:min(len(layout.Nodes), maxAskedAround)], func(other *api.Node) bool {
		theirs, _ := n.peers.Cluster(other.Addr).GetLayout(ctx, &api.Empty{}) // One that does not answer knows nothing.
		return theirs.GetClusterId() == layout.ClusterId && theirs.Removed(own.Id)
	})
	if slices.Contains(removed, true) {
		return fmt.Errorf("that node takes this one for node %d, which has been removed: a new node needs --join, and the directory", own.Id)
	}
	return nil
}

// apply asks the directory for a place, and gives its layout.
func (n *Node) apply(layout *api.Layout) (*api.Layout, error) {
	// Any replicas here are an earlier node's, whose identity is gone. Under a new id, this one would delete them.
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
	failure := errors.New("a new node needs the directory, which does not answer: see `keelson cluster status`")
	// All applicants go to the same node, so that they share changes instead of competing for them.
	for _, id := range layout.Partition(directory.ID).Hosts() {
		ctx, cancel := context.WithTimeout(n.ctx, peers.AskTime)
		newest, err := n.peers.Admission(layout.Addr(id)).Admit(ctx, application)
		cancel()
		switch refusal := driver.WireRefusal(err); {
		case refusal.GetCode() == api.Code_CODE_CONFLICT:
			return nil, refusal
		case refusal.GetCode() == api.Code_CODE_INVALID: // The next may be able to call back.
			failure = refusal
		case err != nil: // The next may answer.
		case newest.NodeAt(n.Addr()) == nil:
			return nil, fmt.Errorf("%s holds replicas, and cluster %s has no node at %s: start the node at its old address, or on an empty folder",
				n.cfg.Dir, layout.ClusterId, n.Addr())
		default:
			return newest, nil
		}
	}
	return nil, failure
}

// takePlace makes the node a member, if the layout has its address.
func (n *Node) takePlace(layout *api.Layout) error {
	onlyHolder := n.isOnlyHolder(layout)
	n.mu.Lock()
	defer n.mu.Unlock()
	own := layout.NodeAt(n.Addr())
	if own == nil || !n.freeLocked() {
		return nil
	}
	if used, err := n.folder.HasReplicas(); err != nil {
		return err
	} else if !used && onlyHolder { // It has nothing to rebuild from, and would shut the real one out.
		return fmt.Errorf("this address is that of node %d, which holds the only replicas of cluster %s, so an empty node cannot take its place: "+
			"start it on its own folder, or restore a backup into a new cluster", own.Id, layout.ClusterId)
	}
	if err := n.folder.Claim(layout.ClusterId); err != nil {
		return err
	}
	if len(layout.PartitionsOn(own.Id)) > 0 {
		n.logger.Warn("this address is part of a cluster, so the node takes up its place there", "cluster", layout.ClusterId)
	}
	return n.adopt(&nodepb.Identity{Node: own.Id, Layout: layout}, false)
}

// isOnlyHolder tells whether no other node is known to vote in any group. It asks those to which groups are moving, since
// the directory notes their arrival only later, and may need this node for that.
func (n *Node) isOnlyHolder(layout *api.Layout) bool {
	if own := layout.NodeAt(n.Addr()); own == nil || placement.OnlyHolder(layout) != own.Id {
		return false
	}
	ctx, cancel := context.WithTimeout(n.ctx, peers.AskTime)
	defer cancel()
	arriving := slices.DeleteFunc(slices.Clone(layout.Nodes), func(other *api.Node) bool {
		return other.Addr == n.Addr() || len(layout.PartitionsOn(other.Id)) == 0
	})
	votes := func(r *api.ReplicaStatus) bool { return slices.Contains(r.Holding.GetVoters(), r.MemberId) }
	return !slices.Contains(peers.Survey(arriving, func(other *api.Node) bool {
		status, _ := n.peers.Cluster(other.Addr).LocalStatus(ctx, &api.Empty{}) // One that does not answer is asked again.
		return status.GetClusterId() == layout.ClusterId && slices.ContainsFunc(status.Replicas, votes)
	}), true)
}
