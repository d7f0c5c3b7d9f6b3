package cli

import (
	"context"
	"io"
	"testing"
	"time"

	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAReleaseEndsWithItsTimeOutWhileAPartitionIsDown(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	c.Stop(0)
	c.Stop(1)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	root := newRoot()
	root.SetArgs([]string{"workflow", "release", "--addr", c.Addrs[2], "--timeout", "1s"})
	root.SetOut(io.Discard)
	if err := root.ExecuteContext(ctx); driver.Refusal(err) == nil || ctx.Err() != nil {
		t.Errorf("got %v, and the test's own time-out says %v", err, ctx.Err())
	}
}
