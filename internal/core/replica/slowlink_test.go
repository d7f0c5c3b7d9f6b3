package replica_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

func (g *group) setRoundTrip(d time.Duration) { g.Net.Delay = virtual.Span{Min: d / 2, Max: d / 2} }

// Raft keeps such a leader, and each answer about a clock comes when the next round has begun.
func TestALeaderWithALongRoundTripServes(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	g.setRoundTrip(560 * time.Millisecond)
	g.kill(1)
	g.write(1)
	stop := g.load(100 * time.Millisecond)
	g.Run(30 * time.Second)
	stop()
	at, made := g.stamp()
	if now := virtual.Epoch.Add(made).UnixMicro(); at.Time+at.Lag < now || at.Ceiling < now || at.Ceiling-at.Time > 570_000 {
		t.Fatalf("at %d, the stamp is %+v", now, at)
	}
}

// Only one clock is wrong at any time. Every stamp is checked against the true time.
func TestALateAnswerMakesNoMajorityOfClocksThatWereWrongInTurn(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	defer g.load(20 * time.Millisecond)()
	var round uint64
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if from == 1 && m.Clock != nil {
			round = m.Clock.Round
		}
		return m.Clock != nil
	})
	awaitRound := func() uint64 {
		last := round
		g.await("a round", func() bool { return round != last })
		return round
	}
	g.Node(1).Skew = time.Hour
	late := awaitRound()
	g.Node(1).Skew = 0
	awaitRound()
	fast := virtual.Epoch.Add(g.Now() + time.Hour).UnixMicro()
	g.deliver(2, 1, &replicapb.Message{Clock: &replicapb.Clock{Round: late, Wall: &fast}})
	g.Run(time.Second)
}

func TestASlowLearnerGetsItsVoteUnderLoad(t *testing.T) {
	for name, slowDown := range map[string]func(*group){
		"link": func(g *group) { g.setRoundTrip(300 * time.Millisecond) },
		"disk": func(g *group) { g.procs[3].slowLog = 400 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.write(5)
			g.Node(3).SwapDisk(nil)
			g.start(3)
			g.Run(time.Millisecond)
			slowDown(g)
			defer g.load(10 * time.Millisecond)()
			g.await("a learner", func() bool { return g.status(3).Role == replica.RoleLearner })
			g.await("its vote", func() bool { return g.status(3).Role == replica.RoleFollower && len(g.status(3).Members) == 3 })
			g.kill(2)
			g.write(5)
		})
	}
}

// The lead has to go to a member that is never level with the leader while that takes writes.
func TestAGroupMovesOntoASlowDiskUnderLoad(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.place(2)
	g.Run(time.Millisecond)
	g.procs[2].slowLog = 500 * time.Millisecond
	defer g.load(10 * time.Millisecond)()
	g.arrive()
	g.write(5)
}

func TestALearnerThatTrailsByManySecondsGetsNoVote(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.place(1, 2, 4)
	g.Run(time.Millisecond)
	g.procs[4].slowLog = 3 * time.Second
	defer g.load(20 * time.Millisecond)()
	g.await("a learner", func() bool { return g.status(4).Role == replica.RoleLearner })
	if g.RunUntil(30*time.Second, func() bool { return slices.Contains(g.voters(1), 4) }) {
		t.Fatal("it has taken the seat of a sound voter")
	}
}

// A follower that returns is probed. It answers each heartbeat at once, and the append only when that is synced.
func TestALargeAppendIsRepeatedOnlyIfItIsLost(t *testing.T) {
	for lost := range 3 {
		g := newGroup(t, 1, 3)
		g.write(1)
		g.settle()
		g.kill(3)
		g.padding = 1 << 20
		g.write(1)
		g.Run(time.Second) // What was on its way to node 3 is lost.
		sent := 0
		g.watch(func(_, to uint32, m *replicapb.Message) bool {
			if to != 3 || m.SizeVT() < 1<<20 {
				return false
			}
			sent++
			return sent <= lost
		})
		g.start(3)
		g.Run(time.Millisecond)
		g.procs[3].slowLog = 300 * time.Millisecond
		g.await("node 3 to catch up", func() bool { return g.procs[3].count == g.procs[1].count })
		if sent != lost+1 {
			t.Errorf("the entry was sent %d times, of which %d were lost", sent, lost)
		}
	}
}
