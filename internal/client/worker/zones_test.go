package worker_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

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

// awaitStreak has runs done one after the other, until one worker has had more in a row than it can have claims parked.
// On a crowded machine that may take a while, since a near worker that stalls is passed over.
func (s site) awaitStreak(worker string) {
	const length = 10
	for i, streak, began := 0, 0, time.Now(); streak < length; i++ {
		if time.Since(began) > 2*time.Minute {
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
	s.awaitStreak("near")
	stop()
	s.awaitStreak("far")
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

// A worker that chose at random would serve two far partitions for each near one.
func TestAWorkerAmongManyPartitionsBeginsWithNearOnes(t *testing.T) {
	opts := nodetest.Options{Nodes: 3, Replicas: 1, Partitions: wide, Configure: func(i int, cfg *node.Config) {
		cfg.Zone = []string{"a", "b", "c"}[i]
		nodetest.InMemory(i, cfg)
	}}
	s := &wideSite{site: site{Cluster: nodetest.Start(t, opts)}.in(t, "default"), ctx: t.Context()}
	hire := func(name, zone string) {
		s.from(zone).serve(keelson.WorkerOptions{}, func(*keelson.Run, string) (string, error) { return name, nil })
	}
	// With a full crew in each partition, none is short-handed and takes the new worker unasked.
	for _, name := range []string{"first", "second", "third"} {
		hire(name, "elsewhere")
		s.inEach(func(p int) error {
			for {
				if by, err := s.runIn(p, 6, name); err != nil || by[name] > 0 {
					return err
				}
			}
		})
	}
	hire("new", "a")
	// Its tour adds one partition a second at random, so the near ones keep their lead for a long while. The first of those is among its eight.
	var seen [wide]bool
	var near, far atomic.Int64
	for near.Load() < max(7, far.Load()+2) {
		if far.Load() > wide/3 {
			t.Fatalf("it has served %d near partitions and %d far ones", near.Load(), far.Load())
		}
		s.inEach(func(p int) error {
			by, err := s.runIn(p, 12, "new")
			switch {
			case seen[p] || by["new"] == 0:
				return err
			case s.Layout.Zone(s.Layout.Partitions[p].Nodes[0]) == "a":
				near.Add(1)
			default:
				far.Add(1)
			}
			seen[p] = true
			return err
		})
	}
}
