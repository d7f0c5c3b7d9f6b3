package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestNearlyFullDisksDeleteRunsAndEraseRecordsInEveryPartition(t *testing.T) {
	t.Parallel()
	var taken atomic.Uint64
	c := nodetest.Start(t, nodetest.Options{Partitions: 4, Configure: func(_ int, cfg *node.Config) { cfg.FS = smallDisk{vfs.Default, &taken} }})
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const runs = 20
	ctx, events := t.Context(), keelson.NewStreams[int]("events/")
	sdk, err := keelson.Connect(ctx, keelson.Options{Addr: strings.Join(c.Addrs, ",")})
	check(nil, err)
	defer sdk.Close()
	for i := range runs {
		check(keelson.NewWorkflow[int, int]("booking").Start(ctx, sdk, fmt.Sprint("ended/", i), i))
		check(nil, sdk.TerminateRun(ctx, fmt.Sprint("ended/", i), "a test"))
	}
	check(events.Append(ctx, sdk, "acme", []int{1, 2, 3}))
	user := connect(t, c.Addrs...)
	taken.Store(smallDiskBytes * 3 / 4)
	c.Await("a refusal", user.isRefusedForRoom)

	check(sdk.DeleteRuns(ctx, "make-room", keelson.RunFilter{IDPrefix: "ended/"}))
	if info, err := sdk.AwaitBulk(ctx, "make-room"); err != nil || info.Treated != runs {
		t.Errorf("the deletion of %d runs has come to %+v, %v", runs, info, err)
	}
	for i := range runs {
		if _, err := sdk.DescribeRun(ctx, fmt.Sprint("ended/", i)); !errors.Is(err, keelson.ErrNotFound) {
			t.Errorf("run %d is still there: %v", i, err)
		}
	}
	check(nil, events.Erase(ctx, sdk, "acme", 3, 0))
	if info, err := events.Describe(ctx, sdk, "acme"); err != nil || info.First != 3 {
		t.Errorf("the erased stream is %+v, %v", info, err)
	}
	if !user.isRefusedForRoom() {
		t.Error("the disk has not stayed full")
	}
}

func TestARunsDescriptionAndItsWorkersLogTellOfAFullDisk(t *testing.T) {
	t.Parallel()
	var taken atomic.Uint64
	c := nodetest.Start(t, nodetest.Options{Partitions: 1, Configure: func(_ int, cfg *node.Config) { cfg.FS = smallDisk{vfs.Default, &taken} }})
	ctx, stop := context.WithCancel(t.Context())
	sdk, err := keelson.Connect(ctx, keelson.Options{Addr: strings.Join(c.Addrs, ",")})
	if err != nil {
		t.Fatal(err)
	}
	defer sdk.Close()
	lines, booking := make(logLines, 100), keelson.NewWorkflow[int, int]("booking")
	worker := keelson.NewWorker(sdk, keelson.WorkerOptions{Logger: slog.New(slog.NewTextHandler(lines, nil))})
	begun, begin := context.WithCancel(ctx)
	defer begin()
	filled := make(chan struct{})
	booking.Handle(worker, func(run *keelson.Run, n int) (int, error) {
		return n, run.Call("work", func(context.Context, string) error {
			begin()
			<-filled
			return nil
		})
	})
	if _, err := booking.Start(ctx, sdk, "b", 7); err != nil {
		t.Fatal(err)
	}
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	working.Go(func() { _ = worker.Run(ctx) })
	<-begun.Done()
	taken.Store(smallDiskBytes * 3 / 4)
	c.Await("a refusal", connect(t, c.Addrs...).isRefusedForRoom)
	close(filled)

	const cause = "the disk of node 1 is nearly full"
	c.Await("the worker's warning", func() bool { return len(lines) > 0 && strings.Contains(<-lines, cause) })
	if info, err := sdk.DescribeRun(ctx, "b"); err != nil || !strings.Contains(info.DiskFull, cause) {
		t.Errorf("the run is described as %+v, %v", info, err)
	}
	taken.Store(0)
	if result, err := booking.Await(ctx, sdk, "b"); result != 7 || err != nil {
		t.Errorf("with room, the run ends with %d, %v", result, err)
	}
}
