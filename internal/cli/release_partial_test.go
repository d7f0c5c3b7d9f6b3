package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

// PP3: the partition with the first slots is down, and a run of another is held after a restore.
func TestAReleaseResumesTheRunsOfThePartitionsThatAnswer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	operate := func(addr string, args ...string) error {
		root := newRoot()
		root.SetArgs(append(args, "--addr", addr))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		return root.ExecuteContext(ctx)
	}
	old, c := nodetest.Start(t, nodetest.Options{Partitions: 2}), nodetest.Start(t, nodetest.Options{Nodes: 6, Empty: true})
	id, backup := "run", filepath.Join(t.TempDir(), "backup")
	for old.Layout.Owner(api.NameSlot(api.DefaultNamespace, id)).Slot == 0 {
		id += "n"
	}
	check(operate(old.Addrs[0], "workflow", "start", "w", id, "0"))
	check(operate(old.Addrs[0], "backup", backup))
	check(operate(strings.Join(c.Addrs, ","), "restore", backup))

	layout := c.Node(0).Layout()
	down, addr := layout.Owner(0), layout.Addr(layout.Owner(api.NameSlot(api.DefaultNamespace, id)).Nodes[0])
	client, err := keelson.Connect(ctx, keelson.Options{Addr: addr})
	check(err)
	defer client.Close()
	worker, called := keelson.NewWorker(client), make(chan struct{}, 1)
	keelson.NewWorkflow[int, int]("w").Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		err := run.Call("first", func(context.Context, string) error { return nil })
		return 0, errors.Join(err, run.Call("second", func(context.Context, string) error {
			select {
			case called <- struct{}{}:
			default:
			}
			return nil
		}))
	})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = worker.Run(ctx) // It ends with the test.
	}()
	defer func() { cancel(); <-stopped }()
	d, err := driver.Connect(ctx, driver.Options{Addrs: []string{addr}})
	check(err)
	defer d.Close()
	c.Await("the run to be held", func() bool {
		reply, _ := d.Ask(ctx, &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id}}})
		return reply.GetRun() != nil && reply.GetRun().HasKeyInDoubt()
	})

	for _, id := range down.Nodes {
		c.Stop(int(id) - 1)
	}
	err = operate(addr, "workflow", "release", "--timeout", "5s")
	if want := fmt.Sprintf("released 1 run in the partitions that answered, but partitions [%d] did not", down.Id); err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v", err)
	}
	select {
	case <-called:
	case <-ctx.Done():
		t.Fatal("the run has not gone on")
	}
}
