package trials

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/cluster"
)

// The stream is in partition 2, which loses its last records. The group is in partition 1, which loses nothing. Records
// that are appended after the recovery are none of those that it may lose. The group must handle them.
func TestAGroupSkipsNoRecordThatIsAppendedAfterARecovery(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 6, Partitions: 2})
	events, hosts := keelson.NewStreams[string](""), t.Hosts(2)
	stream, group := clients.KeyIn(t.Layout.Partition(2), "events"), clients.KeyIn(t.Layout.Partition(1), "billing")
	client := t.connect(t.Hosts(1)[0])
	write := func(what string, n int) (written []string) {
		for i := range n {
			written = append(written, fmt.Sprint(what, "-", i))
			_, err := events.Append(t.ctx, client, stream, written[i:])
			t.check(err)
		}
		return written
	}
	consumeUpTo := func(last string) (handled []string, err error) {
		ctx, stop := context.WithCancel(t.ctx)
		defer stop()
		var mu sync.Mutex
		err = events.Consume(ctx, client, group, keelson.GroupOptions{Streams: []string{stream}}, func(_ context.Context, r keelson.Record[string]) error {
			mu.Lock()
			defer mu.Unlock()
			if handled = append(handled, r.Value); r.Value == last {
				stop()
			}
			return nil
		})
		return handled, err
	}

	write("kept", 2)
	t.check(t.AwaitCaughtUp(t.ctx), hosts[0].Kill())
	write("lost", 5)
	_, err := consumeUpTo("lost-4")
	t.check(err)
	t.await("the group has saved its position", func() bool {
		positions, err := events.DescribeGroup(t.ctx, client, group)
		return err == nil && positions[0].Next == 7
	})
	t.check(hosts[1].Kill(), hosts[2].Kill(), hosts[0].Start(t.ctx))
	t.recoverWithout(hosts[1], hosts[2])

	fresh := write("new", 8)
	handled, err := consumeUpTo("new-7")
	if err != nil || !slices.Equal(fresh, handled) {
		t.Errorf("after the recovery %q were acknowledged, and the group has handled %q: %v", fresh, handled, err)
	}
}
