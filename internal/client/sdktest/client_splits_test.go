package sdktest_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// splitting is a cluster of one partition, with a client.
type splitting struct {
	*nodetest.Cluster
	t      *testing.T
	client *keelson.Client
}

func newSplitting(t *testing.T) *splitting {
	t.Parallel()
	s := &splitting{Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3}), t: t}
	var err error
	s.client, err = keelson.Connect(t.Context(), keelson.Options{Addr: s.Addrs[1]})
	s.check(err)
	t.Cleanup(func() { s.client.Close() })
	return s
}

func (s *splitting) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

const spreadNames = 16 // enough for some to lie in every part

func TestWritersReadersAndWatchersSeeNothingOfASplit(t *testing.T) {
	s := newSplitting(t)
	counts, ctx := keelson.NewCounters("count/"), t.Context()
	watch, err := counts.Watch(ctx, s.client, keelson.WatchOptions{})
	s.check(err)

	var enough atomic.Bool
	var all errgroup.Group
	for i := range spreadNames {
		all.Go(func() error {
			name := fmt.Sprint(i)
			for want := int64(1); !enough.Load(); want++ {
				added, err := counts.Add(ctx, s.client, name, 1)
				if err != nil {
					return err
				}
				if read, err := counts.Get(ctx, s.client, name, keelson.GetOptions{Stale: true}); added != want || read != want || err != nil {
					return fmt.Errorf("add %d to key %s gave %d, and a stale read %d: %w", want, name, added, read, err)
				}
			}
			return counts.Delete(ctx, s.client, name)
		})
	}
	all.Go(func() error {
		seen, deleted := map[string]int64{}, 0
		for change, err := range watch.Changes(ctx) {
			seen[change.Key]++
			if err != nil || !change.Deleted && change.Value != seen[change.Key] {
				return fmt.Errorf("change %d of key %s is %+v: %w", seen[change.Key], change.Key, change, err)
			}
			if change.Deleted {
				deleted++
				if deleted == spreadNames {
					break
				}
			}
		}
		return nil
	})
	s.Split(1)
	s.Split(2)
	enough.Store(true)
	s.check(all.Wait())
}

// A lease that only the old half went on renewing would lapse in the new one, and its calls be made again.
func TestCallsInProgressOutlastASplitAndALease(t *testing.T) {
	s := newSplitting(t)
	calling := keelson.NewWorkflow[bool, int64]("calling")
	var calls atomic.Int64
	release := make(chan struct{})
	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	worker := keelson.NewWorker(s.client, keelson.WorkerOptions{})
	calling.Handle(worker, func(run *keelson.Run, makesCall bool) (int64, error) {
		if !makesCall {
			return 0, keelson.Sleep(run, "outlast", 2*leaseLength)
		}
		return keelson.Call(run, "call", func(ctx context.Context, _ string) (int64, error) {
			calls.Add(1)
			select {
			case <-release:
			case <-ctx.Done():
			}
			return 0, ctx.Err()
		})
	})
	working.Go(func() { _ = worker.Run(ctx) })
	execute := func(prefix string, input bool) *errgroup.Group {
		all := new(errgroup.Group)
		for i := range spreadNames {
			all.Go(func() error {
				_, err := calling.Execute(ctx, s.client, fmt.Sprint(prefix, i), input)
				return err
			})
		}
		return all
	}

	callers := execute("call-", true)
	s.Await("every call to begin", func() bool { return calls.Load() >= spreadNames })
	s.Split(1)
	s.check(execute("sleep-", false).Wait()) // new runs are claimed in both halves meanwhile
	close(release)
	s.check(callers.Wait())
	if n := calls.Load(); n != spreadNames {
		t.Fatalf("%d runs made %d calls", spreadNames, n)
	}
}

// leaseLength is that of a worker's lease.
const leaseLength = 3 * time.Second
