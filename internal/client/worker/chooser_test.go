package worker_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/node/nodetest"
)

const (
	// wide is far more partitions than a worker serves unasked.
	wide = 64
	// lessThanARound is far longer than these tests need, but too short for a worker to come by every partition.
	lessThanARound = wide * time.Second * 5 / 8
)

// wideSite has workers that answer with their names.
type wideSite struct {
	site
	ctx  context.Context
	runs atomic.Int64
}

func newWideSite(t *testing.T) *wideSite {
	s := site{Cluster: nodetest.Start(t, nodetest.Options{Partitions: wide})}.in(t, "default")
	ctx, cancel := context.WithTimeout(t.Context(), lessThanARound)
	t.Cleanup(cancel)
	return &wideSite{site: s, ctx: ctx}
}

func (s *wideSite) hire(name string) (stop func()) {
	return s.serve(keelson.WorkerOptions{}, func(*keelson.Run, string) (string, error) { return name, nil })
}

// runIn has up to n runs done in a partition, one after the other, and counts them by worker. It stops early
// once all of the awaited workers have had one.
func (s *wideSite) runIn(partition, n int, awaited ...string) (by map[string]int, err error) {
	by = map[string]int{}
	for range n {
		id := s.name(fmt.Sprint("run", s.runs.Add(1)), partition)
		if _, err := flow.Start(s.ctx, s.client, id, "", keelson.StartOptions{}); err != nil {
			return nil, err
		}
		name, err := flow.Await(s.ctx, s.client, id)
		if err != nil {
			return nil, err
		}
		by[name]++
		if len(awaited) > 0 && !slices.ContainsFunc(awaited, func(name string) bool { return by[name] == 0 }) {
			break
		}
	}
	return by, nil
}

// inEach looks at all partitions side by side. A run takes two syncs, so one after the other they would
// measure the disk, and not how soon workers come.
func (s *wideSite) inEach(look func(partition int) error) {
	s.t.Helper()
	var all errgroup.Group
	for p := range wide {
		all.Go(func() error { return look(p) })
	}
	check(s.t, all.Wait())
}

func TestWorkersShareOutPartitionsAndTheLastTakesAll(t *testing.T) {
	worker.KeepCold(t) // It tells who serves a partition by who gets its runs.
	s := newWideSite(t)
	stops := []func(){s.hire("first")}
	s.inEach(func(p int) error { return errorOf(s.runIn(p, 1)) })
	stops = append(stops, s.hire("second"), s.hire("third"))
	s.inEach(func(p int) error {
		for {
			if by, err := s.runIn(p, 6, "second", "third"); err != nil || by["second"] > 0 && by["third"] > 0 {
				return err
			}
		}
	})

	// Waiting claims take turns, so a worker that gets none of twelve runs has left. It leaves only a quiet
	// partition, so the rounds are paced, and each gives it one run there at most.
	s.hire("last")
	var left atomic.Bool
	for rounds := time.Tick(time.Second / 4); !left.Load(); <-rounds {
		s.inEach(func(p int) error {
			by, err := s.runIn(p, 12, "first")
			if by["first"] == 0 {
				left.Store(true)
			}
			return err
		})
	}

	s.requireLastTakesAll(stops...)
}

// The last worker is cold beside warm ones, and has had hardly any runs when they stop.
func TestTheLastWorkerTakesAllFromWarmOnes(t *testing.T) {
	worker.WarmAtOnce(t)
	s := newWideSite(t)
	stops := []func(){s.hire("first"), s.hire("second"), s.hire("third")}
	s.inEach(func(p int) error { return errorOf(s.runIn(p, 4)) })
	s.hire("last")
	for met := new(atomic.Bool); !met.Load(); {
		s.inEach(func(p int) error {
			by, err := s.runIn(p, 2, "last")
			met.CompareAndSwap(false, by["last"] > 0)
			return err
		})
	}
	s.requireLastTakesAll(stops...)
}

func (s *wideSite) requireLastTakesAll(others ...func()) {
	s.t.Helper()
	for _, stop := range others {
		stop()
	}
	s.inEach(func(p int) error {
		by, err := s.runIn(p, 1)
		if err == nil && by["last"] != 1 {
			return fmt.Errorf("partition %d is served by %v", p, by)
		}
		return err
	})
}

// hireCrowd starts workers with clients of their own. They vanish without a word, and leave their leases behind.
func (s *wideSite) hireCrowd(workers int) (vanish func()) {
	var clients []*keelson.Client
	for range workers {
		client := s.in(s.t, s.namespace).client
		member := keelson.NewWorker(client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		flow.HandleQueue(member, jobs, func(*keelson.Run, string) (string, error) { return "crowd", nil })
		var running sync.WaitGroup
		running.Go(func() { _ = member.Run(s.t.Context()) }) // It fails once its client is closed.
		s.t.Cleanup(running.Wait)
		clients = append(clients, client)
	}
	return func() {
		for _, client := range clients {
			_ = client.Close()
		}
	}
}

// The crowd's leases outlast the test's patience, and so does the survivor's next renewal, by which it might have heard.
func TestNoRunWaitsForACrowdThatHasVanishedOrOfWhichANewPartitionKnowsNothing(t *testing.T) {
	s := newWideSite(t)
	vanish := s.hireCrowd(wide * 3 / 2)
	s.inEach(func(p int) error { return errorOf(s.runIn(p, 1)) })
	s.Split(s.Layout.Partitions[0].Id)
	s.Layout = s.Node(0).Layout()
	for _, p := range []int{0, 1, wide} { // The new one is among these.
		check(t, errorOf(s.runIn(p, 1)))
	}

	s.hire("survivor")
	for p, met := 0, false; !met; p = (p + 1) % wide { // It has settled among the crowd, with its few partitions.
		by, err := s.runIn(p, 4, "survivor")
		check(t, err)
		met = by["survivor"] > 0
	}
	vanish()
	ctx, cancel := context.WithTimeout(t.Context(), api.MaxWait/2)
	defer cancel()
	s.ctx = ctx
	s.inEach(func(p int) error { return errorOf(s.runIn(p, 1)) })
}
