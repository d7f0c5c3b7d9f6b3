package node_test

import (
	"errors"
	"fmt"
	"strings"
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
