package replica_test

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// An heir asks only about later terms than its own. That is enough since no log has a proposal while it lacks an entry
// of an earlier term that can still be committed. journal/bugs/K16-a-deposed-heir-applies-a-step-twice.md has the argument.
func TestALeaderLogsNoProposalWhileAnEarlierLeadersEntryCanStillBeCommitted(t *testing.T) {
	for name, firstEntryArrives := range map[string]bool{"its first entry is lost": false, "its first entry is committed": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.write(5)
			g.settle()
			first := g.awaitLeader(g.ids...)
			g.watch(func(from, to uint32, m *replicapb.Message) bool {
				return from == first || to == first || !firstEntryArrives && raftType(m) == raftpb.MsgApp
			})
			g.procs[first].Do(g.procs[first].propose)
			earlier := uint64(len(g.proposed) - 1)

			var next uint32
			g.await("another to be elected", func() bool {
				i := slices.IndexFunc(g.others(first), func(id uint32) bool { return g.status(id).Role == replica.RoleLeader })
				if i >= 0 {
					next = g.others(first)[i]
				}
				return i >= 0
			})
			g.Run(4 * replica.TickInterval)
			g.watch(func(from, to uint32, _ *replicapb.Message) bool { return from == next || to == next })
			before := g.status(next).LastIndex
			g.procs[next].Do(g.procs[next].propose)
			g.Run(replica.TickInterval)
			logged := g.status(next).LastIndex > before

			g.kill(next)
			g.write(1)
			committed := slices.ContainsFunc(g.history, func(a applied) bool { return a.number == earlier })
			if logged != firstEntryArrives || committed == firstEntryArrives {
				t.Errorf("the next leader has logged a proposal: %v, and the earlier one's is committed: %v", logged, committed)
			}
		})
	}
}
