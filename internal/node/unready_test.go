package node_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestANodeWhoseReplicaStaysStoppedIsUnreadyWhileItsGroupIsLed(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	c := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	}})}
	await := func(what, want string) {
		c.Await(what, func() bool { return fetch(t, c.Addrs[2], "/readyz") == want })
	}
	c.Stop(2)
	check(t, os.WriteFile(filepath.Join(c.Dir(2), "partition-1", "quarantine.json"), []byte(`{"item": {"index": 1000000}, "applied": {}}`), 0o600))
	c.Stop(1) // A node starts as ready beside a quarantine only while the group has no leader.
	c.Restart(2)
	await("it to be ready", yes)
	c.Restart(1)
	connect(t, c.Addrs[0]).put("key", "value")
	c.Await("it to find that it leaves the group short, though nobody probes it", func() bool {
		ahead.Add(int64(100 * time.Millisecond))
		return c.Node(2).LeavesAGroupShort()
	})
	if answer := fetch(t, c.Addrs[2], "/readyz"); answer != notReady {
		t.Errorf("the first probe gets %q", answer)
	}
	c.Stop(1)
	await("it to be ready, as one of the last", yes)
	c.Restart(1)
	await("it to be unready again", notReady)
	sure(admin(c.Addrs[0]).Reopen(t.Context(), &api.Reopen{Partition: 1}))
	await("it to be ready with all of its replicas", yes)
}
