package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/replica"
)

const oldFormat, newFormat = format.Oldest, format.Oldest + 1

// builds is a group whose nodes know the oldest format, or else the next too, from their next start.
type builds struct {
	*group
	old map[uint32]bool
}

func newBuilds(t *testing.T, old ...uint32) builds {
	b := builds{old: map[uint32]bool{}}
	for _, id := range old {
		b.old[id] = true
	}
	b.group = newGroup(t, 1, 3, func(cfg *replica.Config) {
		cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 256<<10
		cfg.Knows = newFormat
		if b.old[cfg.Node] {
			cfg.Knows = oldFormat
		}
	})
	b.write(5)
	return b
}

func (b builds) restart(id uint32, old bool) {
	b.old[id] = old
	b.kill(id)
	b.start(id)
}

// raise tells every node that is up, and gives the leader time.
func (b builds) raise() {
	for _, id := range b.running() {
		if p := b.procs[id]; p.r != nil {
			p.Do(func() { p.r.Raise(newFormat) })
		}
	}
	b.Run(3 * time.Second)
	b.write(5)
}

func (b builds) requireFormat(want uint32) {
	b.t.Helper()
	if got := b.procs[b.awaitLeader(b.running()...)].r.Format(); got != want {
		b.t.Fatalf("the group has format %d, not %d", got, want)
	}
}

func TestARaiseWaitsForEveryVoterAndOutlivesARestart(t *testing.T) {
	b := newBuilds(t, 3)
	b.raise()
	b.requireFormat(oldFormat)
	b.settle()
	b.restart(3, false)
	b.raise()
	b.requireFormat(newFormat)
	b.write(200)
	b.powerCut(b.ids...)
	b.start(b.ids...)
	b.write(1)
	b.requireFormat(newFormat)
}

func TestARaiseWaitsForALearner(t *testing.T) {
	b := newBuilds(t, 4)
	b.place(1, 2, 3, 4, 5)
	b.kill(5) // so that node 4 gets no seat
	b.await("node 4 to be a learner", func() bool { return b.status(4).Role == replica.RoleLearner })
	b.raise()
	b.requireFormat(oldFormat)
	b.restart(4, false)
	b.raise()
	b.requireFormat(newFormat)
}

func TestARaiseDoesNotWaitLongForADeadMember(t *testing.T) {
	b := newBuilds(t, 3)
	b.kill(3)
	b.raise()
	b.requireFormat(oldFormat)
	b.Run(15 * time.Second)
	b.requireFormat(newFormat)
}

func TestAnOlderProgramStopsAtANewerFormatAndHarmsNothing(t *testing.T) {
	for what, meet := range map[string]func(builds){
		"the state":            func(b builds) { b.raise(); b.write(300) },
		"the entry":            func(b builds) { b.kill(3); b.raise(); b.Run(15 * time.Second) },
		"the offered snapshot": func(b builds) { b.kill(3); b.raise(); b.Run(15 * time.Second); b.write(500) },
	} {
		t.Run(what, func(t *testing.T) {
			b := newBuilds(t)
			if what != "the state" {
				b.restart(3, true)
				b.write(5)
			}
			meet(b)
			b.restart(3, true)
			b.await("node 3 to stop", func() bool { return b.status(3).Role == replica.RoleStopped })
			b.requireWaiting(3, fmt.Sprintf("%s has format %d, and this build knows only up to %d", what, newFormat, oldFormat))
			b.restart(3, false)
			b.settle()
			b.requireFounder(3)
		})
	}
}

func TestAnOlderProgramIsNotAdmitted(t *testing.T) {
	b := newBuilds(t, 4)
	b.raise()
	b.place(1, 2, 4)
	b.Run(5 * time.Second)
	if slices.ContainsFunc(b.status(b.awaitLeader(1, 2, 3)).Members, func(m replica.Member) bool { return m.Node == 4 }) {
		t.Fatal("node 4 is a member")
	}
	b.restart(4, false)
	b.arrive()
}
