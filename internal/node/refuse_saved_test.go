package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A replica that is reopened before its node has saved the refusal would start without it after a power cut.
func TestARefusalReopensNoReplicaUntilItIsOnTheDisks(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Partitions: 1})
	c.Stop(0)
	const quarantine = `{"item": {"term": 2, "index": 1000, "kind": "KIND_COMMAND", "number": 1}, "applied": {}}`
	if err := os.WriteFile(filepath.Join(c.Dir(0), "partition-1", "quarantine.json"), []byte(quarantine), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Restart(0)
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	draft := filepath.Join(c.Dir(0), "identity.new") // No layout can be saved while a folder is in the way.
	c.Await("the way to be blocked", func() bool { return os.MkdirAll(filepath.Join(draft, "full"), 0o700) == nil })
	partition := func() *api.Partition { return c.Node(0).Layout().Partition(1) }
	refuse := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := admin.Refuse(ctx, &api.Refuse{Partition: 1, Index: 1000, Force: true})
		return err
	}
	c.Await("the refusal", func() bool { return refuse(2*time.Second) == nil || len(partition().Refused) > 0 })
	if partition().Reopenings > 0 {
		t.Fatal("the replica was reopened, and the refusal is only in memory")
	}
	if err := os.RemoveAll(draft); err != nil {
		t.Fatal(err)
	}
	c.Restart(0)
	c.Await("the repeated command", func() bool { return refuse(time.Minute) == nil })
	if p := partition(); len(p.Refused) != 1 || p.Reopenings != 1 {
		t.Errorf("the partition is %v", p)
	}
}

func TestAQuarantineEndsOnceByItselfIfAPeerHasAppliedTheEntry(t *testing.T) {
	t.Parallel()
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1})}
	connect(t, b.Addrs[0]).put("key", "sound")
	b.Await("an applied entry", func() bool { return b.replica(2, 1).GetAppliedIndex() > 1 })
	quarantine := fmt.Sprintf(`{"item": {"index": %d}, "applied": {}}`, b.replica(2, 1).AppliedIndex)
	dieTwice := func() {
		b.Stop(2)
		check(t, os.WriteFile(filepath.Join(b.Dir(2), "partition-1", "quarantine.json"), []byte(quarantine), 0o600))
		b.Restart(2)
	}
	dieTwice()
	b.Await("the replica to take part", func() bool { return b.replica(2, 1).GetLeader() != 0 })
	dieTwice()
	b.Await("it to stay closed", func() bool { return b.replica(2, 1).GetQuarantine() != nil })
}

func TestARefusalThatComesTooEarlyDoesNotBlameTheDirectory(t *testing.T) {
	t.Parallel()
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1})}
	b.Stop(2)
	check(t, os.WriteFile(filepath.Join(b.Dir(2), "partition-1", "quarantine.json"),
		[]byte(`{"item": {"term": 2, "index": 1000, "kind": "KIND_COMMAND", "number": 1}, "applied": {}}`), 0o600))
	b.Restart(2)
	b.Await("the true reason", func() bool {
		_, err := b.admin(0).Refuse(t.Context(), &api.Refuse{Partition: 1, Index: 1000})
		return strings.Contains(fmt.Sprint(err), "apply entry 1000")
	})
}

func TestALoneReplicasQuarantineEndsByItselfAfterWaitsThatDouble(t *testing.T) {
	t.Parallel()
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1})}
	client, file := connect(t, b.Addrs[0]), filepath.Join(b.Dir(0), "partition-1", "quarantine.json")
	client.put("key", "sound")
	dieTwice := func(reopenings int, ago time.Duration) {
		b.Stop(0)
		check(t, os.WriteFile(file, fmt.Appendf(nil, `{"item": {"index": 3}, "applied": {}, "reopenings": %d}`, reopenings), 0o600))
		check(t, os.Chtimes(file, time.Time{}, time.Now().Add(-ago)))
		b.Restart(0)
	}
	for reopenings := range 6 {
		dieTwice(reopenings, 5*time.Second<<reopenings)
		client.expect(linearizable, "key", "sound")
	}
	dieTwice(6, time.Hour)
	b.Await("it to be closed", func() bool { return b.replica(0, 1).GetQuarantine() != nil })
	b.Await("the directory", func() bool {
		_, err := b.admin(0).Configure(t.Context(), &api.Configure{BalanceAfterMs: new(int64(12_000))})
		if err == nil && b.Node(0).Layout().Partition(1).Reopenings != 6 {
			t.Error("it was reopened again")
		}
		return err == nil
	})
}

func TestAQuarantinedDirectoryOpensAgainByItself(t *testing.T) {
	t.Parallel()
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1})}
	b.Stop(0)
	file := filepath.Join(b.Dir(0), "partition-0", "quarantine.json")
	check(t, os.WriteFile(file, []byte(`{"item": {"index": 3}, "applied": {}}`), 0o600))
	check(t, os.Chtimes(file, time.Time{}, time.Now().Add(-5*time.Second)))
	b.Restart(0)
	b.Await("a change of the layout", func() bool {
		_, err := b.admin(0).Configure(t.Context(), &api.Configure{BalanceAfterMs: new(int64(12_000))})
		return err == nil
	})
}
