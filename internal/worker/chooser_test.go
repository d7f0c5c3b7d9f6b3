package worker_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson"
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
	runs int
}

func newWideSite(t *testing.T) *wideSite {
	s := site{Cluster: nodetest.Start(t, nodetest.Options{Partitions: wide, Configure: nodetest.InMemory})}.in(t, "default")
	ctx, cancel := context.WithTimeout(t.Context(), lessThanARound)
	t.Cleanup(cancel)
	return &wideSite{site: s, ctx: ctx}
}

func (s *wideSite) hire(name string) (stop func()) {
	return s.serve(keelson.WorkerOptions{}, func(*keelson.Run, string) (string, error) { return name, nil })
}

// runIn has n runs done in a partition, one after the other, and counts them by worker.
func (s *wideSite) runIn(partition, n int) map[string]int {
	by := map[string]int{}
	for range n {
		s.runs++
		id := s.name(fmt.Sprint("run", s.runs), partition)
		s.start(id, "")
		name, err := flow.Await(s.ctx, s.client, id)
		check(s.t, err)
		by[name]++
	}
	return by
}

func TestWorkersShareOutPartitionsAndTheLastTakesAll(t *testing.T) {
	s := newWideSite(t)
	stops := []func(){s.hire("first")}
	for p := range wide {
		s.runIn(p, 1)
	}
	stops = append(stops, s.hire("second"), s.hire("third"))
	for p := range wide {
		for by := s.runIn(p, 6); by["second"] == 0 || by["third"] == 0; {
			by = s.runIn(p, 6)
		}
	}

	// Waiting claims take turns, so a worker that gets none of twelve runs has left.
	s.hire("last")
	for p := 0; s.runIn(p, 12)["first"] > 0; {
		p = (p + 1) % wide
	}

	for _, stop := range stops {
		stop()
	}
	for p := range wide {
		if by := s.runIn(p, 1); by["last"] != 1 {
			t.Fatalf("partition %d is served by %v", p, by)
		}
	}
}
