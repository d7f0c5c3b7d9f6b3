package trials

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
)

func TestAFollowerCatchesUpAfterTheLogWasTruncated(tt *testing.T) {
	t := newTrial(tt)
	leader, follower, _ := t.roles()
	client := t.connect(leader)
	t.check(follower.Kill(), texts.Put(t.ctx, client, "missed", "by the follower"))
	missed, filler := t.replica(leader).GetCommitIndex(), 0
	t.await("no log has the write any more", func() bool {
		for range 16 {
			filler++
			t.check(texts.Put(t.ctx, client, fmt.Sprint("filler-", filler%100), strings.Repeat("x", 64<<10)))
		}
		replicas := t.Replicas(t.ctx, 1)
		for _, r := range replicas {
			if r.FirstIndex <= missed {
				return false
			}
		}
		return len(replicas) == 2
	})
	t.check(follower.Start(t.ctx))
	t.await("the follower has caught up", func() bool { return t.replica(follower).GetAppliedIndex() > missed })
	t.isolate(follower) // so that it answers from its own state
	if got := t.ask(follower, "missed", true); got != "by the follower" {
		t.Errorf("the follower has %q, and its status is %v", got, t.replica(follower))
	}
}

func TestASessionNeverGoesBackOnALaggingFollower(tt *testing.T) {
	t := newTrial(tt)
	leader, lagging, other := t.roles()
	session := t.connect(leader)
	t.check(texts.Put(t.ctx, session, "key", "old"))
	t.await("the follower has the old value", func() bool { return t.ask(lagging, "key", true) == "old" })
	heal := t.isolate(lagging)
	t.check(texts.Put(t.ctx, session, "key", "new"), leader.Kill(), other.Kill())

	if got, err := texts.Get(t.ctx, t.connect(lagging), "key", keelson.GetOptions{Stale: true}); got != "old" {
		t.Fatalf("the follower does not lag, or does not serve: a new session read %q, %v", got, err)
	}
	brief, cancel := context.WithTimeout(t.ctx, chance)
	defer cancel()
	if got, err := texts.Get(brief, session, "key", keelson.GetOptions{Stale: true}); err == nil {
		t.Fatalf("with only the lagging follower left, the session read %q", got)
	}
	t.check(heal(t.ctx), other.Start(t.ctx))
	if got, err := texts.Get(t.ctx, session, "key", keelson.GetOptions{Stale: true}); got != "new" {
		t.Errorf("the session read %q, %v", got, err)
	}
}

// The node with the lost disk and the one that missed the write are a majority that has never heard of it.
func TestALostDiskWaitsForTheOnlyPeerWithTheNewestWrites(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(n *cluster.Node, backup string) error{
		"empty": func(n *cluster.Node, _ string) error { return n.Wipe() },
		"old":   (*cluster.Node).Rewind,
		"old, on a machine that has rebooted": func(n *cluster.Node, backup string) error {
			if err := n.Reboot(); err != nil {
				return err
			}
			return n.Rewind(backup)
		},
	} {
		t.Run(name, func(tt *testing.T) {
			t := newTrial(tt)
			witness, loser, behind := t.roles()
			client := t.connect(witness)
			t.check(texts.Put(t.ctx, client, "key", "only on the old disk"))
			backup, err := loser.Backup()
			t.check(err, texts.Put(t.ctx, client, "key", "old"))
			t.await("the third node has the old value", func() bool { return t.ask(behind, "key", true) == "old" })
			heal := t.isolate(behind)
			t.check(texts.Put(t.ctx, client, "key", "new"))
			t.check(witness.Kill(), loser.Kill(), lose(loser, backup), heal(t.ctx), loser.Start(t.ctx))

			t.await("status says why the node waits", func() bool { return t.replica(loser).GetProblem() != "" })
			for _, n := range []*cluster.Node{loser, behind} {
				if got := t.ask(n, "key", false); got != "" {
					t.Fatalf("%s answered %q without the newest writes", n.Name, got)
				}
			}
			// It may pass a stale read on, but not answer one itself.
			if got := t.ask(loser, "key", true); got != "" && got != "old" {
				t.Errorf("a stale read through the lost disk got %q", got)
			}
			for n, r := range t.Replicas(t.ctx, 1) {
				t.Logf("%s: %s; %s", n.Name, r.Role, r.Problem)
				if r.Role == "leader" {
					t.Errorf("%s leads", n.Name)
				}
			}
			t.check(witness.Start(t.ctx), t.AwaitHealthy(t.ctx), witness.Kill())
			if got, err := texts.Get(t.ctx, client, "key"); got != "new" {
				t.Errorf("once all had met, the two read %q, %v", got, err)
			}
		})
	}
}
