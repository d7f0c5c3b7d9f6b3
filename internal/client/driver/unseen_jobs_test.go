package driver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

func (r *request) isPop() bool {
	return len(r.command.Effects) == 1 && r.command.Effects[0].GetPop() != nil
}

func (c client) awaitJobs(cluster *nodetest.Cluster, ready, dead uint64) {
	cluster.Await("the queue's counts", func() bool {
		info, _ := c.DescribeQueue(c.ctx, api.DefaultNamespace, "q")
		return info.GetReady() == ready && info.GetDead() == dead
	})
}

func TestAJobWhoseLeaseRunsOutOnItsWayKeepsItsAttempt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	other, held := connect(t, nil, cluster.Addrs...), make(chan func(), 1)
	c := connect(t, &tap{onAnswer: func(r *request, a *api.Answer) bool {
		if r.isPop() && held != nil {
			held <- func() { r.tell(a) }
			held = nil
			return false
		}
		return true
	}}, cluster.Addrs...)
	other.do(push(&api.Push{Queue: "q", Route: "r", MaxAttempts: 1}))
	answer, popped := held, make(chan error)
	go func() {
		_, err := c.Transact(c.ctx, command(&api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q", Route: "r", LeaseMs: 1}}}), nil)
		popped <- err
	}()
	letPass := <-answer
	other.awaitJobs(cluster, 0, 1)
	letPass()
	if err := <-popped; err != nil {
		t.Fatal(err)
	}
	other.awaitJobs(cluster, 1, 0)
}

func TestAPopIsStillAbandonedAfterAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 6 * time.Second
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	popping, giveUp := context.WithCancel(other.ctx)
	var down atomic.Bool
	c := connect(t, &tap{
		onCall: func(r *request) *api.Error {
			if r.isPop() && down.Load() {
				return api.Errorf(api.Code_CODE_UNAVAILABLE, "no leader")
			}
			return nil
		},
		onAnswer: func(r *request, _ *api.Answer) bool {
			if r.isPop() && !r.command.Abandoned {
				down.Store(true)
				giveUp()
				return false
			}
			return true
		},
	}, cluster.Addrs...)
	other.do(push(&api.Push{Queue: "q", Route: "r", MaxAttempts: 1}))
	if jobs, err := c.Pop(popping, "", &api.Pop{Queue: "q", Route: "r", LeaseMs: 1}, 0); err == nil {
		t.Fatalf("the pop gave %v", jobs)
	}
	over := time.After(outage)
	other.awaitJobs(cluster, 0, 1)
	<-over
	down.Store(false)
	other.awaitJobs(cluster, 1, 0)
}
