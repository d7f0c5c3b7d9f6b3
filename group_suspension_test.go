package keelson

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/kit/suspend"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAGroupMemberCountsTheTimeOfASuspension(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Configure: nodetest.InMemory})
	client, err := Connect(t.Context(), Options{Addr: cluster.Addrs[0]})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	m := &member[int]{
		streams: NewStreams[int](""), client: client, group: "g", name: "m", opts: GroupOptions{Lease: time.Minute},
		handle: func(context.Context, Record[int]) error { return errors.New("a record was handled") },
	}
	if _, err := m.streams.Append(t.Context(), client, "s", []int{1}); err != nil {
		t.Fatal(err)
	}
	m.leaseEnd.Store(new(suspend.Before(t, time.Hour).Add(m.opts.Lease)))

	r := &reader{saved: make(chan struct{})}
	close(r.saved)
	if err := m.read(t.Context(), t.Context(), "s", r); !errors.Is(err, errLapsed) {
		t.Errorf("after a suspension of an hour, a reader with a lease of a minute ends with: %v", err)
	}
	if _, err := m.renew(t.Context(), &api.SyncGroup{AddStreams: []string{"s"}}); !errors.Is(err, errLapsed) {
		t.Errorf("a renewal of that lease ends with: %v", err)
	}
}
