package replica_test

import "testing"

func TestFollowersThatMayNotApplyStillCommitAndElect(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	leader := g.awaitLeader(g.running()...)
	followers, before, room := g.others(leader), len(g.history), false
	for _, id := range followers {
		p := g.procs[id]
		p.Do(func() { p.r.AdmitAppliesWith(func() bool { return room }) })
	}
	g.padding = 100 << 10
	g.write(5)
	for _, id := range followers {
		if applied := g.procs[id].count; applied != before {
			t.Fatalf("node %d has applied %d large entries without room", id, applied-before)
		}
	}
	g.kill(leader)
	g.write(1)
	room = true
	g.start(leader)
	g.settle()
}

// A leader needs no turn for commands of 64 KiB, to which the entry's framing adds.
func TestFollowersNeedNoRoomForAnEntryThatNeededNoneOnTheLeader(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	for _, id := range g.others(g.awaitLeader(g.running()...)) {
		p := g.procs[id]
		p.Do(func() { p.r.AdmitAppliesWith(func() bool { return false }) })
	}
	g.padding = 72 << 10
	g.write(5)
	g.settle()
}

// A leader puts all that has gathered into one entry, so a follower that got one entry for each turn would never catch up.
func TestOneTurnLetsAFollowerApplyManyEntriesOfItsBacklog(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.settle()
	p := g.procs[g.others(g.awaitLeader(g.running()...))[0]]
	admitted, turns := false, 0
	p.Do(func() {
		p.r.AdmitAppliesWith(func() bool {
			if admitted {
				turns++
			}
			return admitted
		})
	})
	g.padding = 128 << 10
	for range 8 {
		g.write(1)
	}
	p.Do(func() { admitted = true })
	g.settle()
	if turns != 1 {
		t.Errorf("1 MiB of entries took %d turns", turns)
	}
	g.write(16)
	g.settle()
	if turns != 2 {
		t.Errorf("3 MiB of entries took %d turns", turns)
	}
}
