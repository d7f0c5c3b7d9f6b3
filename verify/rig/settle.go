//go:build linux

package rig

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"keelson.dev/keelson/api"
)

// Moves and splits go on while a fault waits for replicas to catch up. Each move makes a new replica that is
// behind, so the cluster as a whole may never be at rest. A fault therefore waits only for the replicas that
// the layout had when its wait began, and for each of them only until it has caught up once.

// Settle waits until the whole cluster is at rest, and records whether that came about. It is for when all faults have ended.
func (c *Cluster) Settle() bool { return c.expect("every replica catches up", c.wait) }

// catchUp waits for the replicas that the cluster has now, and records whether they caught up.
func (c *Cluster) catchUp() bool {
	return c.expect("every replica catches up, whatever moves or splits meanwhile", func() error { return c.AwaitReplicas("") })
}

// rebuild waits for the replicas of a node whose disk was spoiled, and records whether they caught up.
func (c *Cluster) rebuild(n *node) bool {
	return c.expect("a spoiled disk is rebuilt, whatever moves or splits meanwhile", func() error { return c.AwaitReplicas(n.addr) })
}

// mend is rebuild for a node that has just started with damage. Each of its replicas must also have passed a scrub.
func (c *Cluster) mend(n *node) bool {
	return c.expect("damage is found and mended without help", func() error { return c.await(replicaWait{addr: n.addr, scrubbed: true}) })
}

func (c *Cluster) expect(what string, wait func() error) bool {
	return c.Log.Expect(what, func() error {
		err := wait()
		if err != nil {
			status, _ := c.run(settleTime, "cluster", "status") // it only explains the failure
			err = fmt.Errorf("%w\n%s", err, status)
		}
		return err
	})
}

// AwaitReplicas returns once each replica that the layout now has at addr, or anywhere if addr is empty,
// has caught up or has been moved away. It fails if that takes longer than settleTime.
func (c *Cluster) AwaitReplicas(addr string) error { return c.await(replicaWait{addr: addr}) }

func (c *Cluster) await(w replicaWait) error {
	for deadline := time.Now().Add(settleTime); ; time.Sleep(100 * time.Millisecond) {
		status, err := c.status()
		if err == nil {
			err = w.look(status)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *Cluster) status() (*api.ClusterStatus, error) {
	text, err := c.run(settleTime, "cluster", "status", "--json")
	if err != nil {
		return nil, err
	}
	status := new(api.ClusterStatus)
	return status, protojson.Unmarshal(text, status)
}

type replicaID struct{ partition, node uint32 }

// replicaWait is what AwaitReplicas remembers from one look at the cluster to the next.
type replicaWait struct {
	addr string
	// scrubbed also waits for each to pass a scrub.
	scrubbed bool
	// done has each replica that is waited for, and says whether it has been seen to catch up.
	done   map[replicaID]bool
	before *api.ClusterStatus
}

// look says which replicas have yet to catch up.
func (w *replicaWait) look(now *api.ClusterStatus) (amiss error) {
	if w.before != nil && now.Layout.Version < w.before.Layout.Version {
		return errors.New("the node that answered has an old layout")
	}
	w.enlist(now.Layout)
	for id, done := range w.done {
		if done || !now.Layout.Partition(id.partition).IsOn(id.node) {
			w.done[id] = true
			continue
		}
		r, earlier := replicaIn(now, id), leaderIn(w.before, id.partition)
		led := earlier != nil && leaderIn(now, id.partition) != nil
		well := r.TakesPart() && r.Problem == "" && (!w.scrubbed || r.ScrubAgeMs != nil)
		if w.done[id] = led && well && r.AppliedIndex >= earlier.CommitIndex; !w.done[id] {
			amiss = errors.Join(amiss, fmt.Errorf("the replica of partition %d on node %d has not caught up", id.partition, id.node))
		}
	}
	w.before = now
	return amiss
}

// enlist chooses the replicas to wait for: those of the first layout, and then the new half of each that
// splits, since a replica that is being rebuilt has no state to give to its new half.
func (w *replicaWait) enlist(layout *api.Layout) {
	first := w.done == nil
	if first {
		w.done = map[replicaID]bool{}
	}
	for _, p := range layout.Partitions {
		isNew := !first && w.before.Layout.Partition(p.Id) == nil
		for _, node := range p.Hosts() {
			_, inherited := w.done[replicaID{p.Parent, node}]
			if first && (w.addr == "" || layout.Addr(node) == w.addr) || isNew && inherited {
				w.done[replicaID{p.Id, node}] = false
			}
		}
	}
}

// replicaIn gives nil if the replica's node is down or stopping.
func replicaIn(status *api.ClusterStatus, id replicaID) *api.ReplicaStatus {
	for _, n := range status.GetNodes() {
		i := slices.IndexFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == id.partition })
		if n.Node.GetId() == id.node && !n.Stopping && i >= 0 {
			return n.Replicas[i]
		}
	}
	return nil
}

func leaderIn(status *api.ClusterStatus, partition uint32) (leader *api.ReplicaStatus) {
	for _, n := range status.GetNodes() {
		if r := replicaIn(status, replicaID{partition, n.Node.GetId()}); r.Leads() && r.Term > leader.GetTerm() {
			leader = r
		}
	}
	return leader
}
