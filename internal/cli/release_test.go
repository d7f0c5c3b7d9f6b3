package cli

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"keelson.dev/keelson/api"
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

func TestTheResumesOfAReleaseShareCommits(t *testing.T) {
	t.Parallel()
	const runs = 50
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: c.Addrs})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	c.Stop(0)
	c.Stop(1)

	// No resume can be answered now, so the whole list is read only if none waits for another.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	listed, doubt := 0, &api.Failure{Causes: []*api.Cause{{Code: api.KeyInDoubtCode}}}
	s := &session{globals: &globals{timeout: time.Hour, namespace: api.DefaultNamespace}, Driver: d, ctx: ctx}
	resumed, err := s.resumeDoubted(func(yield func(*api.RunInfo, error) bool) {
		defer cancel()
		for listed < runs && yield(&api.RunInfo{RunId: fmt.Sprint(listed), Status: api.RunStatus_RUN_STATUS_PAUSED, Failure: doubt}, nil) {
			listed++
		}
	})
	if listed != runs || resumed != 0 || err == nil {
		t.Errorf("%d runs were listed and %d resumed, with the error %v", listed, resumed, err)
	}
}
