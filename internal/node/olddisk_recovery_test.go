package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// One node of three is dead for good, and another has come back with a disk that is known to be old. So fewer than
// a majority of the disks are there and may be current, which docs/recovery.md says needs a recovery.
func TestAGroupWithADeadNodeAndAnOldDiskCanBeRecovered(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	client, old := connect(t, c.Addrs[0]), filepath.Join(t.TempDir(), "old")
	client.put("key", "early")
	c.Stop(1)
	if err := os.CopyFS(old, os.DirFS(c.Dir(1))); err != nil {
		t.Fatal(err)
	}
	c.Restart(1)
	c.Stop(2) // From here on, node 2 acknowledges every write.
	for i := range 10 {
		client.put("key", fmt.Sprint("late", i))
	}
	c.Stop(1)
	if err := errors.Join(os.RemoveAll(c.Dir(1)), os.Rename(old, c.Dir(1))); err != nil {
		t.Fatal(err)
	}
	c.Restart(1)

	var notRecovered, notVouched error
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(250 * time.Millisecond) {
		if _, notRecovered = admin.Recover(t.Context(), &api.Recover{GiveUp: []uint32{3}, Confirm: true, OperatorTimeMs: nowMs()}); notRecovered == nil {
			client.expect(linearizable, "key", "late9")
			return
		}
		_, notVouched = admin.VouchAll(t.Context(), &api.VouchAll{Without: []uint32{3}, OperatorTimeMs: nowMs()})
	}
	status, _ := admin.Status(t.Context(), &api.Empty{})
	for _, n := range status.GetNodes() {
		for _, r := range n.Replicas {
			if r.Partition == 1 && r.Leads() {
				client.expect(linearizable, "key", "late9")
				return
			}
			t.Logf("partition %d on node %d is a %s: %s", r.Partition, n.Node.Id, r.Role, r.Problem)
		}
	}
	t.Fatalf("partition 1 has no leader, and both commands are refused:\nrecover: %v\nvouch --all: %v", notRecovered, notVouched)
}
