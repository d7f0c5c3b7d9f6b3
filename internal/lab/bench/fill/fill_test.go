package fill

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/bench/part"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/storage/store"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func schedule(fields string) *workload.Schedule {
	return must(workload.Parse([]byte(`{"trucks": 20, "second_leg_share": 0.3, "phases": [{"seconds": 1}], ` + fields + `}`))).Schedule()
}

func TestANodeCountsWakesAndFinishesClonedRuns(t *testing.T) {
	t.Parallel()
	const sleepers, ended = 1000, 2000
	ctx, s := t.Context(), schedule(`"sleeping": {"count": 1000, "cloned": true}, "ended": 2000`)
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	must(Cluster(ctx, c, s, t.Logf))
	client := must(keelson.Connect(ctx, keelson.Options{Addr: c.Nodes[0].Addr}))
	defer client.Close()
	asker := must(driver.Connect(ctx, driver.Options{Addrs: c.Addrs()}))
	defer asker.Close()

	expectRuns := func(asleep int) {
		t.Helper()
		for want, filter := range map[*int]keelson.RunFilter{
			new(sleepers + ended): {}, new(asleep): {Unfinished: true}, new(asleep): {AwaitedSignal: workload.AcceptedSignal},
			new(sleepers + ended - asleep): {Status: keelson.RunCompleted}, new(ended): {Workflow: part.ErrandWorkflow},
		} {
			if got := must(client.CountRuns(ctx, filter)); got != *want {
				t.Errorf("%d runs match %+v, and not %d", got, filter, *want)
			}
		}
		var counted uint64
		for _, p := range c.Layout.DataPartitions() {
			query := &api.Query{Namespace: api.DefaultNamespace, Slot: p.Slot, SlotEnd: p.SlotEnd, Kind: &api.Query_CountRuns{CountRuns: &api.CountRuns{}}}
			for _, w := range must(asker.Ask(ctx, query)).GetCountRuns().Workflows {
				counted += w.Waiting
			}
		}
		if counted != uint64(asleep) {
			t.Errorf("the census has %d waiting runs, and not %d", counted, asleep)
		}
	}
	expectRuns(sleepers)
	for _, replica := range must(c.Nodes[0].Status(ctx)).Replicas {
		if replica.Partition != 0 && replica.HistoryBytes == 0 {
			t.Errorf("the ended runs of partition %d are in no segment", replica.Partition)
		}
	}
	// A copy's key is taken, by a request that differs from this one.
	_, err := part.Errands.Push(ctx, client, 1, keelson.PushOptions{IdempotencyKey: workload.EndedName(ended - 1), RunID: part.EndedID(s, ended-1)})
	if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || !strings.Contains(err.Error(), "idempotency") {
		t.Errorf("pushing under a copy's key gave %v", err)
	}

	var keys sync.Map
	service := part.NewService(s.Workload, "")
	service.Pay = func(run *keelson.Run, o tidewell.Order) error {
		booking, _ := workload.ParseBooking(o.ID)
		if !strings.HasSuffix(run.ID(), o.ID) || !bytes.Equal(o.Manifest, s.Cargo(booking)) {
			t.Errorf("the run %s has the order %+v", run.ID(), o)
		}
		_, err := keelson.Call(run, "charge", func(_ context.Context, key string) (int, error) {
			if other, taken := keys.LoadOrStore(key, o.ID); taken && other != o.ID {
				t.Errorf("%s and %s pay with one key", o.ID, other)
			}
			return 0, nil
		})
		return err
	}
	worker := keelson.NewWorker(client)
	service.Register(worker)
	working, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { _ = worker.Run(working) })
	defer workers.Wait()
	defer stop()
	wake := func(from, to int) {
		must(0, parallel.Count(to-from, width, func(i int) error {
			order := part.OrderOf(s, time.Time{}, from+i)
			id := tidewell.RunID(order.Trucks[0], order.ID)
			must(0, tidewell.Accept(ctx, client, id, part.Carrier))
			receipt, err := tidewell.Booking.Await(ctx, client, id)
			if want := (tidewell.Receipt{Status: tidewell.Paid, Reserved: uint8(len(order.Trucks)), Carrier: part.Carrier}); receipt != want {
				t.Errorf("%s ended as %+v", id, receipt)
			}
			return err
		}))
	}
	wake(0, sleepers/2) // which takes all patterns away
	expectRuns(sleepers / 2)
	wake(sleepers/2, sleepers)
	expectRuns(0)
}

func TestWhatCannotBeClonedIsRefused(t *testing.T) {
	t.Parallel()
	for fields, want := range map[string]string{`"truck_pallets": 5`: "truck_pallets is 5", `"job_bytes": [100000, 100000]`: "lower job_bytes"} {
		c := clustertest.Start(t, cluster.Options{Nodes: 1})
		_, err := Cluster(t.Context(), c, schedule(`"sleeping": {"count": 100, "cloned": true}, `+fields), t.Logf)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s: got %v, want an error with %q", fields, err, want)
		}
	}
}

func TestCloningLeavesTheDigestAlone(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), schedule(`"sleeping": {"count": 1000, "cloned": true}`)
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	must(0, prepare(ctx, c, s))
	p := c.Layout.DataPartitions()[0]
	dir := must(stateIn(c.Nodes[0].Dir, p.Id))
	digest := func() uint64 {
		survey := must(openSurvey(dir))
		defer survey.Close()
		return must(survey.Digest())
	}
	before := digest()
	must(clone(ctx, dir, s, p))
	if after := digest(); after != before {
		t.Errorf("the digest has changed from %x to %x", before, after)
	}
}

func TestTwoClonesOfOneStateHaveTheSameRows(t *testing.T) {
	t.Parallel()
	const runs = 2000
	ctx, s := t.Context(), schedule(`"sleeping": {"count": 1000, "cloned": true}, "ended": 1000`)
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	must(0, prepare(ctx, c, s))
	p := c.Layout.DataPartitions()[0]
	var sums [2]store.Sums
	for i := range sums {
		dir := t.TempDir()
		must(0, os.CopyFS(dir, os.DirFS(must(stateIn(c.Nodes[0].Dir, p.Id)))))
		must(clone(ctx, dir, s, p))
		survey := must(openSurvey(dir))
		sums[i] = must(survey.Sums(ctx))
		must(0, survey.Close())
	}
	if !slices.Equal(sums[0], sums[1]) || !slices.ContainsFunc(sums[0], func(table store.TableSum) bool { return table.Rows >= runs }) {
		t.Errorf("the clones of %d runs have the tables %v and %v", runs, sums[0], sums[1])
	}
}
