//go:build open

package driver_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAnUnseenJobKeepsItsAttemptIfItsClientClosesInAnOutage(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{})
	other := connect(t, nil, cluster.Addrs...)
	popping, giveUp := context.WithCancel(other.ctx)
	var down atomic.Bool
	c := connect(t, &tap{
		onCall: func(*request) *api.Error {
			if down.Load() {
				return api.Errorf(api.Code_CODE_UNAVAILABLE, "no leader")
			}
			return nil
		},
		onAnswer: func(r *request, _ *api.Answer) bool {
			if r.isPop() {
				down.Store(true)
				giveUp()
			}
			return !r.isPop()
		},
	}, cluster.Addrs...)
	other.do(push(&api.Push{Queue: "q", Route: "r", MaxAttempts: 1}))
	if jobs, err := c.Pop(popping, "", &api.Pop{Queue: "q", Route: "r", LeaseMs: 1}, 0); err == nil {
		t.Fatalf("the pop gave %v", jobs)
	}
	c.Close()
	var info *api.QueueInfo
	cluster.Await("the end of the lease", func() bool {
		info, _ = other.DescribeQueue(other.ctx, api.DefaultNamespace, "q")
		return info.GetReady()+info.GetDead() == 1
	})
	if info.Dead > 0 {
		t.Error("a job that nobody has seen is a dead letter")
	}
}

// A pop draws its partition by lot, so the test has many rounds.
func TestAHigherPriorityGoesFirstAcrossPartitions(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 2})
	c := connect(t, nil, cluster.Addrs...)
	for round := range uint32(64) {
		queue := fmt.Sprint("q", round)
		for priority := range uint32(2) {
			route := routeIn(c.Layout(), 1+(round+priority)%2)
			c.do(push(&api.Push{Queue: queue, Route: route, Priority: priority, Payload: fmt.Append(nil, priority)}))
		}
		jobs, err := c.Pop(c.ctx, "", &api.Pop{Queue: queue, Limit: 1}, 0)
		if err != nil || len(jobs) != 1 {
			t.Fatalf("the pop gave %v and %v", jobs, err)
		}
		if string(jobs[0].Payload) != "1" {
			t.Fatal("a job of priority 0 went ahead of one of priority 1")
		}
	}
}
