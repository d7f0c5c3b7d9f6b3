package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

func TestAHeartbeatFromBeforeAMoveLetsNoLeftBehindFolderServe(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	leader := g.awaitLeader(g.running()...)
	moved := g.others(leader)[0]
	var late *replicapb.Message
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if late == nil && to == moved && raftType(m) == raftpb.MsgHeartbeat {
			late = m
		}
		return false
	})
	goBack := g.leaveFolderBehind(moved)
	g.write(5)
	g.settle()
	g.kill(g.others(moved)...)
	goBack()
	g.start(moved)
	g.Run(time.Second)
	if late == nil || g.status(moved).Serving {
		t.Fatal("the control has failed: without the late heartbeat, the folder must not serve")
	}
	g.deliver(leader, moved, late)
	g.Run(time.Second)
	g.requireNotServing(moved)
}

// The others readmit the node on its second machine without the leader, which is frozen. That wakes beside the first folder, and has nobody else.
func TestADeposedLeaderLetsNoLeftBehindFolderServe(t *testing.T) {
	for name, missed := range map[string]int{"by heartbeats": 0, "by a snapshot": 400} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 5, smallLog)
			g.write(5)
			g.settle()
			deposed := g.awaitLeader(g.ids...)
			moved := g.others(deposed)[0]
			g.kill(moved)
			if missed > 0 {
				g.Run(11 * time.Second) // until no log is kept for it
				g.write(missed)
			}
			frozen := g.procs[deposed]
			goBack := g.Node(moved).Relocate()
			// It goes on believing that it leads, since the answers of its last followers are repeated to it.
			answers := map[uint32]*replicapb.Message{}
			g.watch(func(from, to uint32, m *replicapb.Message) bool {
				if to == deposed && raftType(m) == raftpb.MsgHeartbeatResp && len(m.Raft.Context) == 0 {
					answers[from] = m
				}
				return false
			})
			g.Run(200 * time.Millisecond)
			frozen.Pause()
			g.Net.Isolate(deposed)
			g.start(moved)
			g.await("it to serve on its second machine", func() bool { return g.status(moved).Serving })
			goBack()
			g.Net.Heal()
			g.Net.Isolate(deposed, moved)
			g.start(moved)
			frozen.Resume()
			for range 100 {
				for _, id := range g.others(deposed, moved) {
					g.deliver(id, deposed, answers[id])
				}
				g.Run(50 * time.Millisecond)
				g.requireNotServing(moved)
			}
			if s := g.status(moved); s.Leader != deposed || (s.Snapshots > 0) != (missed > 0) {
				t.Fatalf("it should have followed the deposed leader: %+v", s)
			}
			g.Net.Heal()
			g.write(1)
			g.settle()
		})
	}
}

// The node's new member has a vote and serves, and the group has yet to do without the old one.
func TestAFolderWhoseMemberIsBeingRelievedDoesNotServe(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	moved := g.others(g.awaitLeader(g.ids...))[0]
	goBack := g.Node(moved).Relocate()
	g.Node(moved).SwapDisk(nil)
	g.write(5)
	g.start(moved)
	g.await("the new member to serve", func() bool { return g.status(moved).Serving })
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return raftType(m) == raftpb.MsgApp })
	goBack()
	g.start(moved)
	g.Run(time.Second)
	if s := g.status(moved); s.Role != replica.RoleFollower || s.Leader == 0 || s.Serving {
		t.Fatalf("the old member should follow, and not serve: %+v", s)
	}
}

// A leader of format 5 or 9 reports alike whether or not it has been deposed.
func TestAFollowerAnswersNoReadWhileItsLeaderMayGiveNoProof(t *testing.T) {
	for _, founding := range format.Served {
		g := newGroupIn(founding, t, 1, 3)
		g.write(5)
		g.settle()
		leader := g.awaitLeader(g.ids...)
		follower := g.others(leader)[0]
		g.start(follower)
		g.await("it to have caught up", func() bool { return g.status(follower).Serving })
		if answers := g.procs[follower].r.AnswersReads(); answers != (founding >= 12) || !g.procs[leader].r.AnswersReads() {
			t.Errorf("in format %d, the follower answers: %v, and the leader: %v", founding, answers, g.procs[leader].r.AnswersReads())
		}
		g.kill(g.ids...)
	}
}
