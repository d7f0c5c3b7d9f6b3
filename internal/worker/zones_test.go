package worker_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// newSiteInZone is a cluster of one node, which is in zone a.
func newSiteInZone(t *testing.T) site {
	opts := nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.Zone = "a" }}
	return site{Cluster: nodetest.Start(t, opts)}.in(t, "default")
}

// from has a client of its own in a zone.
func (s site) from(zone string) site {
	client, err := keelson.Connect(s.t.Context(), keelson.Options{Addr: s.Addrs[0], Zone: zone})
	check(s.t, err)
	s.t.Cleanup(func() { client.Close() })
	s.client = client
	return s
}

// awaitStreak has runs done one after the other, until one worker has had so many in a row.
func (s site) awaitStreak(worker string, length int) {
	for i, streak := 0, 0; streak < length; i++ {
		if i == 100*length {
			s.t.Fatalf("the %s worker never got %d runs in a row", worker, length)
		}
		id := fmt.Sprint(worker, i)
		s.start(id, "")
		if streak++; s.await(id) != worker {
			streak = 0
		}
	}
}

func TestTheWorkerInTheLeadersZoneGetsTheRunsUntilItStops(t *testing.T) {
	t.Parallel()
	s := newSiteInZone(t)
	s.from("b").serve(keelson.WorkerOptions{}, func(*keelson.Run, string) (string, error) { return "far", nil })
	s.start("first", "")
	s.await("first")
	stop := s.from("a").serve(keelson.WorkerOptions{}, func(*keelson.Run, string) (string, error) { return "near", nil })
	s.awaitStreak("near", 20)
	stop()
	s.awaitStreak("far", 20)
}

// The near worker's one call never ends, and it claims as promptly as ever.
func TestANearWorkerWithoutRoomForCallsLeavesRunsToOthers(t *testing.T) {
	t.Parallel()
	s := newSiteInZone(t)
	var hung atomic.Bool
	hanging := make(chan struct{})
	s.from("a").serve(keelson.WorkerOptions{MaxCalls: 2}, func(run *keelson.Run, _ string) (string, error) {
		if hung.Swap(true) {
			return "near", nil
		}
		return keelson.Call(run, "hang", func(context.Context, string) (string, error) {
			close(hanging)
			<-t.Context().Done()
			return "", nil
		})
	})
	s.start("first", "")
	<-hanging
	s.from("b").serve(keelson.WorkerOptions{}, func(*keelson.Run, string) (string, error) { return "far", nil })
	// Claims that take turns give the far worker a fifth at least, once it has joined.
	for i, far := 0, 0; far < 100; i++ {
		if i == 2000 {
			t.Fatalf("the far worker got %d of %d runs", far, i)
		}
		s.start(fmt.Sprint(i), "")
		if s.await(fmt.Sprint(i)) == "far" {
			far++
		}
	}
}
