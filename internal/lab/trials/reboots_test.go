//go:build open

package trials

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/cluster"
)

// One node of five is dead. Two others are rebooted in turn, each while a leader is at work with a majority of proven
// disks. Never more than two are down, no disk is harmed, and in the end four are up.
func TestAGroupOfFiveWithOneDeadNodeOutlivesRebootsOneAtATime(tt *testing.T) {
	t := newTrialOf(tt, cluster.Options{Nodes: 5, Replicas: 5})
	client := t.connect(t.Nodes[4])
	t.check(texts.Put(t.ctx, client, "key", "first"), t.AwaitCaughtUp(t.ctx), t.Nodes[0].Kill())
	for _, n := range t.Nodes[1:3] {
		t.check(texts.Put(t.ctx, client, "key", "before the reboot of "+n.Name), n.Kill(), n.Reboot(), n.Start(t.ctx))
		for until := time.Now().Add(15 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
			if r := t.replica(n); r.GetLeader() != 0 && r.GetProblem() == "" {
				break
			}
		}
	}
	patient, cancel := context.WithTimeout(t.ctx, 20*time.Second)
	defer cancel()
	if err := texts.Put(patient, client, "key", "last"); err != nil {
		t.Errorf("four nodes of five are up with all their data, and a write fails: %v\n%s says: %s", err, t.Nodes[1].Name, t.replica(t.Nodes[1]).GetProblem())
	}
}
