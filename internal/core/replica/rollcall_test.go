package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// Node 3 forgets an acknowledgment that the leader has yet to count. Node 2
// reports just before it gets the entry; the leader reports only after it has
// committed it and died without syncing it. Neither report shows the entry.
func TestReportsFromBeforeAPeersRestartDoNotCount(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	backup := g.Node(3).CopyDisk()
	g.Node(1).StallDisk(time.Minute)
	g.watch(func(_, to uint32, m *replicapb.Message) bool { return to == 2 && len(m.Raft.GetEntries()) > 0 })
	g.procs[1].Do(g.procs[1].propose)
	g.Run(100 * time.Millisecond)

	g.Node(3).SwapDisk(backup)
	g.Net.Cut(3, 1)
	g.start(3)
	g.Run(100 * time.Millisecond)
	g.requireWaiting(3, "nodes [1]")
	g.Net.Cut(2, 3)
	g.Net.Drop = nil
	g.await("node 2 to apply the entry", func() bool { return g.procs[2].count == 6 })

	g.kill(1)
	g.Node(1).StallDisk(0)
	g.Net.Heal()
	g.Net.Isolate(2)
	g.start(1)
	g.noProgress()
	g.Net.Heal()
	g.settle()
}

func TestVouchOverridesALeaderThatIsGone(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	backup := g.Node(3).CopyDisk()
	g.write(5)
	g.settle()
	g.Node(3).SwapDisk(backup)
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.RollCall.GetTicket() != 0 })
	g.start(3)
	g.Run(time.Second)
	g.kill(1)
	g.noProgress()
	g.Net.Drop = nil
	g.procs[3].Do(g.procs[3].r.Vouch)
	g.write(1)
}
