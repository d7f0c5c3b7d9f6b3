package trials

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

func TestKeysStayLinearizableThroughLeaderKillsPausesAndPartitions(tt *testing.T) {
	t := newTrial(tt)
	load := t.startLoad(clients.Keys)
	for _, harm := range []func(*cluster.Node) cluster.Heal{
		func(n *cluster.Node) cluster.Heal {
			t.check(n.Kill())
			return n.Start
		},
		func(n *cluster.Node) cluster.Heal {
			t.check(n.Pause())
			return func(context.Context) error { return n.Resume() }
		},
		t.isolate,
	} {
		leader, _, _ := t.roles()
		heal := harm(leader)
		t.awaitSuccessor(leader)
		t.progress(load)
		t.check(heal(t.ctx), t.AwaitHealthy(t.ctx))
		t.progress(load)
	}
	t.judge(load, history.Durable, history.Linearizable, history.Sessions, history.Watches)
}

func TestAMinorityRefusesWritesWhileTheMajorityGoesOn(tt *testing.T) {
	t := newTrial(tt)
	load := t.startLoad(clients.Counters)
	leader, _, _ := t.roles()
	heal := t.isolate(leader)
	load.ProbeIsolated(t.ctx, leader, chance)
	t.awaitSuccessor(leader)
	t.progress(load)
	load.ProbeIsolated(t.ctx, leader, chance)
	t.check(heal(t.ctx))
	t.judge(load, history.Minority, history.Durable)
}

func TestLostRepliesCauseNoDoubleEffect(tt *testing.T) {
	t := newTrial(tt)
	for round := 1; !t.addWithoutReplies(fmt.Sprint("count-", round)); round++ {
		t.Logf("no add got through in round %d, so the leader was not killed", round)
	}
}

// addWithoutReplies adds to a counter while all replies are lost, kills the leader once an add has applied, and checks
// that each add counts once.
//
// The fault also drops pings and greetings, so the client soon hangs up, and cannot connect again while it lasts. On a slow
// machine that may happen before any add has reached the leader. The adds are then checked all the same, but it reports
// false, since nothing has been shown about lost replies.
func (t *trial) addWithoutReplies(key string) (applied bool) {
	const adds = 100
	counter := keelson.NewCounters("")
	leader, _, _ := t.roles()
	client := t.connect(leader)
	var heals []cluster.Heal
	for _, n := range t.Nodes {
		heal, err := n.Impose(t.ctx, fault.Conditions{DropReplies: true})
		t.check(err)
		heals = append(heals, heal)
	}
	sums := make([]int64, adds)
	failures := make([]error, adds)
	var adders sync.WaitGroup
	for i := range sums {
		adders.Go(func() { sums[i], failures[i] = counter.Add(t.ctx, client, key, 1) })
	}
	began := time.Now()
	t.await("adds have applied without an answer", func() bool {
		leader, _, _ = t.roles()
		applied = !slices.Contains([]string{"", "absent"}, t.ask(leader, key, true))
		return applied || time.Since(began) > chance
	})
	if applied {
		// The retries then meet a leader that knows of the first attempts only from its log.
		t.check(leader.Kill())
	}
	missed := 0
	for _, heal := range heals {
		if err := heal(t.ctx); errors.Is(err, cluster.ErrMissed) {
			missed++
		} else {
			t.check(err)
		}
	}
	adders.Wait()
	total, err := counter.Get(t.ctx, client, key)
	t.check(append(failures, err)...)
	slices.Sort(sums)
	if missed == len(heals) || total != adds || sums[adds-1] != adds || len(slices.Compact(sums)) != adds {
		t.Errorf("%d nodes dropped no reply, and %d adds left %d with the answers %v", missed, adds, total, sums)
	}
	return applied
}

func TestTwoOfThreeAreKilledAndOneReturns(tt *testing.T) {
	t := newTrial(tt)
	load := t.startLoad(clients.Counters, clients.Streams)
	leader, follower, _ := t.roles()
	t.check(parallel.Each([]*cluster.Node{leader, follower}, (*cluster.Node).Kill), follower.Start(t.ctx))
	t.progress(load)
	t.check(leader.Start(t.ctx))
	t.judge(load, history.Durable, history.Ordered)
}

func TestALeaderWithABadDiskGivesWayAndRecoversWithTheDisk(t *testing.T) {
	t.Parallel()
	for name, bad := range map[string]fault.Conditions{"full": {DiskFull: true}, "stalled": {SyncDelay: time.Hour}} {
		t.Run(name, func(tt *testing.T) {
			t := newTrial(tt)
			load := t.startLoad(clients.Counters, clients.Streams)
			leader, follower, _ := t.roles()
			heal, err := leader.Impose(t.ctx, bad)
			t.check(err)
			t.awaitSuccessor(leader)
			t.progress(load)
			t.check(heal(t.ctx), t.AwaitHealthy(t.ctx))
			// Now nothing commits without the disk that was bad.
			t.check(follower.Kill())
			t.progress(load)
			t.check(follower.Start(t.ctx))
			t.judge(load, history.Durable, history.Ordered)
		})
	}
}
