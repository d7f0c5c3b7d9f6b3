package replica_test

import (
	"math"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// rowsGroup has three replicas that ask for rows and give them to all, under load.
func rowsGroup(t *testing.T, tune ...func(*replica.Config)) (g *group, leader uint32, followers []uint32, stop func()) {
	g = newGroup(t, 1, 3, append([]func(*replica.Config){func(cfg *replica.Config) { cfg.Rows.Build = 1 }}, tune...)...)
	leader = g.awaitLeader(g.ids...)
	for _, p := range g.procs {
		p.r.SetRows(replica.RowsWish{Ask: true, Give: replica.GiveAll, Unchecked: true})
	}
	return g, leader, g.others(leader), g.load(2 * time.Millisecond)
}

func TestFollowersTakeMostStretchesAndCheckTheRest(t *testing.T) {
	g, leader, followers, stop := rowsGroup(t)
	g.Run(10 * time.Second)
	stop()
	g.settle()
	for _, id := range followers {
		if s := g.status(id); s.Rows.Taken < 80 || s.Rows.Checked < 2 || s.Rows.Executed > 6 || s.Mismatches > 0 || s.Digest != g.status(leader).Digest {
			t.Errorf("node %d: %+v", id, s)
		}
		if executed := g.procs[id].executed; executed > len(g.history)/10 {
			t.Errorf("node %d has executed %d of %d entries", id, executed, len(g.history))
		}
	}
}

func TestOnlyThoseWhoAskWithTheSameBuildGetRows(t *testing.T) {
	for name, change := range map[string]func(g *group, leader, id uint32){
		"it does not ask": func(g *group, _, id uint32) { g.procs[id].r.SetRows(replica.RowsWish{}) },
		"another build": func(g *group, _, id uint32) {
			g.kill(id)
			g.tune = func(cfg *replica.Config) { cfg.Rows.Build = 2 }
			g.start(id)
			g.procs[id].r.SetRows(replica.RowsWish{Ask: true})
		},
		"it has no memory": func(g *group, _, id uint32) {
			g.procs[id].r.LimitBuffers(replica.BufferLimits{FlushAt: math.MaxInt, HoldAt: math.MaxInt, Log: math.MaxInt})
		},
		"the leader spares itself": func(g *group, leader, _ uint32) {
			g.procs[leader].r.SetRows(replica.RowsWish{Give: replica.GiveLaggards})
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, followers, stop := rowsGroup(t)
			g.Run(time.Second)
			change(g, leader, followers[0])
			g.Run(time.Second)
			g.watch(func(_, to uint32, m *replicapb.Message) bool {
				if to == followers[0] && m.Stretch != nil {
					t.Fatal("it was sent a stretch")
				}
				return false
			})
			g.Run(time.Second)
			stop()
			g.settle()
		})
	}
}

// lagOf runs for a while, and gives the most time by which a node's state has trailed the leader's.
func (g *group) lagOf(id uint32, d time.Duration) (worst time.Duration) {
	g.RunUntil(d, func() bool {
		if p := g.procs[id]; p.count < len(g.history) {
			worst = max(worst, g.Now()-g.proposed[g.history[p.count].number])
		}
		return false
	})
	return worst
}

func TestAFollowerExecutesWhateverRowsDoNotBring(t *testing.T) {
	for name, harm := range map[string]func(g *group, from, to uint32, s *replicapb.Stretch){
		"lost": func(*group, uint32, uint32, *replicapb.Stretch) {},
		"damaged": func(g *group, from, to uint32, s *replicapb.Stretch) {
			if s.HasRows {
				s.Rows[len(s.Rows)-1] ^= 1
			}
			g.After(0, func() { g.deliver(from, to, &replicapb.Message{Stretch: s}) })
		},
		"late": func(g *group, from, to uint32, s *replicapb.Stretch) {
			g.After(time.Second, func() { g.deliver(from, to, &replicapb.Message{Stretch: s}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, _, followers, stop := rowsGroup(t)
			g.Run(time.Second)
			sent := 0
			g.watch(func(from, to uint32, m *replicapb.Message) bool {
				if m.Stretch == nil || to != followers[0] {
					return false
				}
				sent++
				harm(g, from, to, m.Stretch)
				return true
			})
			if lag := g.lagOf(followers[0], 8*time.Second); lag > 400*time.Millisecond {
				t.Errorf("it has trailed by %v", lag)
			}
			if name == "late" && sent > 30 {
				t.Errorf("%d stretches were sent to a follower that they reach too late", sent)
			}
			stop()
			g.settle()
		})
	}
}

func TestALaggingFollowerLeapsOnceItComesToItsRows(t *testing.T) {
	g, _, followers, stop := rowsGroup(t, smallLog)
	p := g.procs[followers[0]]
	g.Run(time.Second)
	p.holdFlushes = true
	g.Run(2 * time.Second)
	behind, executed := len(g.history)-p.count, p.executed
	p.holdFlushes = false
	stop()
	g.settle()
	if behind < 500 || p.executed-executed > behind/4 {
		t.Errorf("it was %d entries behind, and has executed %d", behind, p.executed-executed)
	}
}

// Its followers copy what it gets wrong, but for the stretches that they check.
func TestAWrongReplicaIsFoundThoughRowsAreTaken(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			g, wrong, followers, stop := rowsGroup(t)
			if role == "follower" {
				wrong = followers[0]
			}
			g.Run(time.Second)
			p := g.procs[wrong]
			p.skewed = true
			if took := g.await("it to stop", func() bool { return p.err != nil }); took > 9*time.Second || !replica.IsDamage(p.err) {
				t.Errorf("after %v it has stopped with %v", took, p.err)
			}
			p.skewed = false
			g.Run(5 * time.Second)
			stop()
			g.settle()
			g.requireFounder(g.others(wrong)...)
		})
	}
}

func TestANewLeaderDoesNotWaitForRows(t *testing.T) {
	g, leader, followers, stop := rowsGroup(t)
	g.Run(time.Second + 50*time.Millisecond)
	g.procs[leader].Do(func() { g.procs[leader].r.HandOver() })
	if took := g.await("a successor", func() bool { return g.leading(followers...) != 0 }); took > 60*time.Millisecond {
		t.Errorf("the hand-over took %v", took)
	}
	before := g.status(leader).Rows.Taken
	g.Run(2 * time.Second)
	if g.status(leader).Rows.Taken < before+10 {
		t.Error("the old leader takes no rows from the new")
	}
	stop()
	g.settle()
}

// It is one against one, so nobody can tell who is wrong. That stays so once the load is over, and after a restart.
func TestAReplicaThatOnlyCopiesOutvotesNobody(t *testing.T) {
	g, leader, followers, stop := rowsGroup(t, smallLog)
	copier, sound := followers[0], followers[1]
	g.procs[sound].r.SetRows(replica.RowsWish{})
	g.Run(time.Second)
	g.procs[leader].skewed = true
	g.Run(200 * time.Millisecond)
	g.procs[leader].skewed = false
	g.await("the alarm", func() bool { return g.status(sound).Mismatch != "" })
	stop()
	for _, event := range []func(){func() {}, func() { g.kill(copier); g.start(copier) }} {
		event()
		for range 3 {
			g.write(1)
			g.Run(6 * time.Second)
		}
		g.requireFounder(g.ids...)
		if s := g.status(sound); !s.Serving || s.Mismatch == "" {
			t.Fatalf("the sound replica: %+v", s)
		}
	}
}

func TestAReplicaThatHasCopiedVotesAgainOnceAllHaveAgreed(t *testing.T) {
	g, leader, followers, stop := rowsGroup(t)
	g.Run(time.Second)
	g.procs[leader].r.SetRows(replica.RowsWish{})
	g.Run(6 * time.Second)
	p := g.procs[followers[0]]
	p.skewed = true
	g.await("it to stop", func() bool { return replica.IsDamage(p.err) })
	p.skewed = false
	stop()
	g.settle()
	g.requireFounder(g.others(followers[0])...)
}

// Such a link loses or delays some stretches, and delays the log too. Each one that does come ends the count of vain waits.
func TestRowsLeaveALinkThatBringsOnlyHalfOfThem(t *testing.T) {
	g, _, followers, stop := rowsGroup(t)
	defer stop()
	sent := 0
	g.watch(func(_, to uint32, m *replicapb.Message) bool {
		if m.Stretch == nil || to != followers[0] {
			return false
		}
		sent++
		return sent/8%2 == 1
	})
	if g.Run(20 * time.Second); sent > 100 {
		t.Errorf("%d of 200 stretches were sent", sent)
	}
}
