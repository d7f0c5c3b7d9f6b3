package audit

import (
	"context"
	"sync"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestRunsAreListedDuringASplit(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	ctx := stalling{t.Context(), sync.OnceFunc(func() { cluster.Split(1) })}
	if err := New(newStory(t, 0).Schedule).readRuns(ctx, Source{Driver: d}, 0, api.Consistency_CONSISTENCY_LINEARIZABLE); err != nil {
		t.Fatal(err)
	}
	if n := len(d.Layout().DataPartitions()); n != 2 {
		t.Errorf("the list has ended with %d partitions", n)
	}
}

// stalling is a context that holds up its user, who has looked at the layout by then.
type stalling struct {
	context.Context
	stall func()
}

func (s stalling) Value(key any) any {
	s.stall()
	return s.Context.Value(key)
}
