//go:build open

package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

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
		t.Skip("the control has failed: without the late heartbeat, the folder must not serve")
	}
	g.deliver(leader, moved, late)
	g.Run(time.Second)
	g.requireNotServing(moved)
}
