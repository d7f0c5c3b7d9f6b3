package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

// The second vouch is for the same old disk, and so gives up the first too.
func TestStaleReadsGoOnAndNeverBackAfterAVouchForAnOldDisk(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	keys := apiconnect.NewKeysClient(c.Client.At(c.Addrs[0]))
	client, old := connect(t, c.Addrs[0]), filepath.Join(t.TempDir(), "old")
	// shown is the index that a new session gets from a read.
	shown := func() (index uint64) {
		ctx, info := connectrpc.NewClientContext(t.Context())
		info.RequestHeader().Set(rpc.SessionHeader, "new")
		_, err := keys.Get(ctx, &api.Get{Key: "key"})
		if err == nil {
			_, err = fmt.Sscanf(info.ResponseHeader().Get(rpc.SessionHeader), "1:%d", &index)
		}
		if err != nil {
			t.Fatal(err)
		}
		return index
	}
	client.put("key", "early")
	c.Stop(0)
	if err := os.CopyFS(old, os.DirFS(c.Dir(0))); err != nil {
		t.Fatal(err)
	}
	c.Restart(0)
	for range 2 {
		for range 30 {
			client.put("key", "lost")
		}
		lost := shown()
		c.Stop(0)
		if err := errors.Join(os.RemoveAll(c.Dir(0)), os.CopyFS(c.Dir(0), os.DirFS(old))); err != nil {
			t.Fatal(err)
		}
		c.Restart(0)
		c.Await("a leader after a vouch", func() bool {
			_, _ = admin.Vouch(t.Context(), &api.Vouch{OperatorTimeMs: nowMs()})
			status, _ := admin.LocalStatus(t.Context(), &api.Empty{})
			return slices.ContainsFunc(status.GetReplicas(), func(r *api.ReplicaStatus) bool { return r.Partition == 1 && r.Leads() })
		})
		client.expect(linearizable, "key", "early")
		if index := shown(); index <= lost {
			t.Fatalf("an answer has the index %d, so a replica of the lost history, which is at %d, could give the next", index, lost)
		}
		client.expect(stale, "key", "early")
	}
}
