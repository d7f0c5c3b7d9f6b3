package worker_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/transport"
	"keelson.dev/keelson/internal/worker"
)

// connectAhead has heard that the cluster's one partition is split, as from a node that has since failed.
func connectAhead(t *testing.T, cluster *nodetest.Cluster) *driver.Driver {
	ahead := proto.CloneOf(cluster.Layout)
	ahead.Version += 1000
	ahead.Partitions[0].SlotEnd = api.Slots / 2
	ahead.Partitions = slices.Insert(ahead.Partitions, 1, &api.Partition{Id: 2, Parent: 1, Slot: api.Slots / 2, SlotEnd: api.Slots})
	dial := func(ctx context.Context, addr string) (*transport.Conn, error) {
		node, err := transport.Dial(ctx, addr, api.CallsPath, nil)
		if err != nil {
			return nil, err
		}
		near, far := transport.Pipe()
		err = far.Send(&api.Answer{Layout: ahead})
		go pump(far, node)
		go pump(node, far)
		return near, err
	}
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs, Dial: dial})
	check(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

type encoded []byte

func (e encoded) SizeVT() int                                  { return len(e) }
func (e encoded) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, e), nil }

func pump(from, to *transport.Conn) {
	defer to.Close()
	for messages, err := from.Receive(); err == nil; messages, err = from.Receive() {
		for _, message := range messages {
			_ = to.Send(encoded(message)) // the other pump finds it closed
		}
	}
}

// The worker means such a lease for the new half. But it takes runs of both, and must be renewed in both.
func TestALeaseThatIsOpenedAheadOfASplitKeepsTheRunsOfBothHalves(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	d := connectAhead(t, cluster)
	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()

	var begun atomic.Int64
	hold := func(*worker.Branch, []byte) *api.Finish {
		begun.Add(1)
		<-ctx.Done()
		return &api.Finish{Outcome: &api.Finish_Result{}}
	}
	end := func(*worker.Branch, []byte) *api.Finish { return &api.Finish{Outcome: &api.Finish_Result{}} }
	working.Go(func() {
		_ = worker.Run(ctx, worker.Config{
			Driver: d, Namespace: api.DefaultNamespace, MaxRuns: 256, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Handlers: map[string]worker.Handler{"hold": hold, "end": end}, Sources: []*api.Claim_Source{{Workflow: "hold"}, {Workflow: "end"}},
		})
	})
	start := func(start *api.Start) {
		_, err := d.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Start{Start: start}}}})
		check(t, err)
	}

	const runs = 32 // Waiting claims take turns, so each lease gets some of each half.
	for i := range int64(runs) {
		start(&api.Start{RunId: fmt.Sprint(i), Workflow: "hold"})
		cluster.Await("the run to begin", func() bool { return begun.Load() > i })
	}
	cluster.Split(1)
	const twoLeasesMs = 6000
	start(&api.Start{RunId: "later", Workflow: "end", DelayMs: twoLeasesMs})
	_, err := d.AwaitRun(ctx, api.DefaultNamespace, "later")
	check(t, err)
	want(t, "runs that were begun", begun.Load(), runs)
}
