package replica_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// Raft reports no change if it forgets its leader and hears from it again between two Readys.
func TestAFollowerKnowsALeaderThatItForgotForAMoment(t *testing.T) {
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("together=", together), func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.write(1)
			g.load(50 * time.Millisecond)
			// The follower has had appends but no heartbeat for long, as just after a slow election.
			var heartbeat *replicapb.Message
			late := true
			g.watch(func(from, to uint32, m *replicapb.Message) bool {
				if late && to == 3 && raftType(m) == raftpb.MsgHeartbeat {
					heartbeat = m
					return true
				}
				return false
			})
			g.Run(2 * time.Second)
			late = false
			p := g.procs[3]
			p.Do(func() {
				p.Unreachable(1)
				if together {
					p.r.Receive(1, heartbeat)
				}
			})
			g.Run(90 * time.Second)
			if s := g.status(3); s.Leader != 1 {
				t.Fatalf("the follower has applied %d of %d, and says: %s", s.Applied, g.status(1).Applied, s.Waiting)
			}
		})
	}
}
