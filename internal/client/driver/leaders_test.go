package driver_test

import (
	"bytes"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// directRig is a client whose main link goes to a follower of the only partition, and whose calls go straight to the leader.
type directRig struct {
	client
	cluster *nodetest.Cluster
	tap     *tap
	// leader is an index of cluster.Addrs.
	leader int
	// sum is what the key "n" should hold.
	sum int64
	// These are under the tap's lock. last is the last call that was answered, and lose may drop an answer.
	last *request
	lose func(*request) bool
}

func newDirectRig(t *testing.T) *directRig {
	t.Parallel()
	r := &directRig{cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: nodetest.InMemory}), tap: new(tap)}
	r.tap.onAnswer = func(call *request, a *api.Answer) bool {
		if r.last = call; a.Leader != 0 {
			r.leader = int(a.Leader) - 1
		}
		return r.lose == nil || !r.lose(call)
	}
	r.client = connect(t, r.tap, r.cluster.Addrs[0])
	r.awaitDirect()
	return r
}

func (r *directRig) add() {
	r.t.Helper()
	if r.sum++; r.do(increment("n")).GetAdd().GetNumber() != r.sum {
		r.t.Fatalf("add %d was lost, or one was applied twice", r.sum)
	}
}

// awaitDirect moves the lead away from the main link's node whenever it is there.
func (r *directRig) awaitDirect() {
	r.t.Helper()
	r.cluster.Await("a call to go straight to the leader", func() (direct bool) {
		r.add()
		var leader int
		r.tap.locked(func() { direct, leader = r.last.direct, r.leader })
		if r.cluster.Addrs[leader] == r.Addr() {
			r.handOver(leader)
		}
		return direct
	})
}

// handOver gives the lead to a node that has neither the lead nor the main link. It may fail, as to a node that is behind.
func (r *directRig) handOver(leader int) {
	addrs := r.cluster.Addrs
	to := slices.IndexFunc(addrs, func(addr string) bool { return addr != addrs[leader] && addr != r.Addr() })
	admin := apiconnect.NewClusterClient(r.cluster.Client.At(addrs[leader]))
	_, _ = admin.HandOver(r.ctx, &api.HandOver{Partition: 1, ToNode: uint32(to + 1)})
}

func (r *directRig) lastLeader() (leader int) {
	r.tap.locked(func() { leader = r.leader })
	return leader
}

func TestCallsGoStraightToWhicheverNodeLeads(t *testing.T) {
	r := newDirectRig(t)
	first := r.lastLeader()
	r.cluster.Await("the lead to move", func() bool {
		r.handOver(first)
		r.add()
		return r.lastLeader() != first
	})
	r.awaitDirect()
	r.cluster.Stop(r.lastLeader())
	r.add()
}

func TestACommandWhoseDirectLinkBreaksIsAppliedOnce(t *testing.T) {
	r := newDirectRig(t)
	broken := false
	r.tap.locked(func() {
		r.lose = func(call *request) bool {
			if call.direct && !broken {
				broken = true
				call.hangUp()
				return true
			}
			return false
		}
	})
	r.cluster.Await("an answer to be lost", func() (lost bool) {
		r.add()
		r.tap.locked(func() { lost = broken })
		return lost
	})
	r.awaitDirect()
}

// A leader that is cut off from its peers can still be reached by clients. It must send them away, parked calls and all.
func TestANodeThatCeasesToLeadRefusesItsDirectCalls(t *testing.T) {
	r := newDirectRig(t)
	parked, refused := make(chan struct{}, 100), false
	r.tap.locked(func() {
		r.tap.onCall = func(call *request) *api.Error {
			if call.command.WaitMs > 0 && call.direct {
				parked <- struct{}{}
			}
			return nil
		}
		r.tap.onAnswer = func(call *request, a *api.Answer) bool {
			refused = refused || call.direct && bytes.Contains(a.Reply, []byte("does not lead"))
			return true
		}
	})
	popped := make(chan struct{})
	go func() {
		defer close(popped)
		_, _ = r.Pop(r.ctx, "", &api.Pop{Queue: "q"}, api.MaxWait)
	}()
	select {
	case <-parked:
	case <-popped:
		t.Fatal("the pop did not go straight to the leader")
	}
	for i := range r.cluster.Addrs {
		if i != r.lastLeader() {
			r.cluster.Stop(i)
		}
	}
	r.cluster.Await("the refusal", func() (done bool) {
		r.tap.locked(func() { done = refused })
		return done
	})
	r.Close()
	<-popped
}

func TestALeaderThatLosesItsPeersWarnsItsClients(t *testing.T) {
	r := newDirectRig(t)
	for i := range r.cluster.Addrs {
		if i != r.lastLeader() {
			r.cluster.Stop(i)
		}
	}
	r.cluster.Await("the warning", func() (warned bool) {
		r.tap.locked(func() { warned = r.tap.warned })
		return warned
	})
}
