package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// follow has so many reads wait for records that never come, until stop is called.
func (c client) follow(streams int) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var readers sync.WaitGroup
	for i := range streams {
		readers.Go(func() {
			for ctx.Err() == nil {
				read := &api.Query_Read{Read: &api.Read{Stream: fmt.Sprint("quiet", i), From: &api.Read_Offset{}}}
				_, _ = c.Ask(ctx, &api.Query{Kind: read, WaitMs: uint32(api.MaxWait.Milliseconds())})
			}
		})
	}
	return func() { cancel(); readers.Wait() }
}

func TestWaitsThatAClientHasGivenUpDoNotStayParked(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Partitions: 1})
	awaitParked := func(count int) {
		c.Await(fmt.Sprint(count, " parked requests"), func() bool {
			return strings.Contains(fetch(t, c.Addrs[0], "/metrics"), fmt.Sprintf("\nkeelson_parked_requests{partition=\"1\"} %d\n", count))
		})
	}
	user := connect(t, c.Addrs...)
	user.put("key", "value")
	began, stop := time.Now(), user.follow(1024)
	defer stop()
	awaitParked(1024)
	stop()
	if awaitParked(0); time.Since(began) >= api.MaxWait {
		t.Error("they stayed for the whole of their wait")
	}
}
