package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/storage/witness"
)

// memoryWitness is used by one goroutine at a time, and remembers no founding, since nothing restarts here.
type memoryWitness struct{ mark witness.Mark }

func (w *memoryWitness) Load() witness.Mark      { return w.mark }
func (w *memoryWitness) Store(mark witness.Mark) { w.mark = mark }
func (*memoryWitness) Founded() uint64           { return 0 }
func (*memoryWitness) NoteFounded(uint64)        {}

// The clock is synctest's, on which only syncs and the replicas' own timers take time. So this counts syncs
// that come one after the other, however fast the machine is.
func TestAChildLeadsAfterFewSyncsInARow(t *testing.T) {
	const syncTime = 400 * time.Millisecond
	for _, tables := range []int{1, 20} {
		root := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			var slow atomic.Bool
			cfg := replica.Config{Dir: root + "/parent", FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(syncTime)
				}
				return nil
			}))}
			parent, child := forkingRealGroups(t, cfg, root+"/child")
			leader := parent.awaitLeader()
			writeTables := func(l *loop) {
				for table := range byte(tables) {
					l.store.Put([]byte{10 + table, 0xff, 0xff}, make([]byte, 1000))
				}
			}

			// The fork finds a flush under way, and more rows that wait for the next.
			slow.Store(true)
			defer slow.Store(false)
			forked := make(chan time.Time, 1)
			leader.inbox <- func() {
				writeTables(leader)
				leader.r.ExpectFork(true)
			}
			leader.propose(payload(0, 100), func() {
				leader.inbox <- func() {
					writeTables(leader)
					index, err := leader.r.ProposeFork(childGroup, payload(0, 100))
					if err != nil {
						t.Error(err)
					}
					leader.applied[index] = func() { forked <- time.Now() }
				}
			})
			began := <-forked
			child.awaitLeader()
			// Two are for the folder and one for the term's first entry. The parent's manifest may be busy for another.
			syncs := int(time.Since(began) / syncTime)
			if t.Logf("with %d tables, the child waited for %d syncs in a row", tables, syncs); syncs > 4 {
				t.Fail()
			}
		})
	}
}

// forkingRealGroups gives a group, and another whose replicas start when that forks.
func forkingRealGroups(t *testing.T, cfg replica.Config, childDir string) (parent, child *realGroup) {
	repeatable(&cfg)
	parent, child = &realGroup{tb: t, cfg: cfg, began: time.Now()}, &realGroup{tb: t, began: time.Now()}
	var configs [4]replica.Config // the child's, by node
	child.tune = func(cfg *replica.Config) { *cfg = configs[cfg.Node] }
	parent.tune = func(parentCfg *replica.Config) {
		childCfg := *parentCfg
		childCfg.Group, childCfg.Dir, childCfg.Witness = childGroup, fmt.Sprint(childDir, "/", childCfg.Node), new(memoryWitness)
		parentCfg.Deliver = func(o *replica.Offspring) (err error) {
			if childCfg.Newborn, err = o.Settle(childCfg); err == nil {
				configs[childCfg.Node] = childCfg
				child.start(childCfg.Node, childCfg.Dir)
			}
			return err
		}
	}
	parent.found()
	return parent, child
}

func (g *realGroup) awaitLeader() *loop {
	for leads := make(chan bool); ; time.Sleep(replica.TickInterval) {
		for _, id := range trio {
			if l := g.loops[id].Load(); l != nil {
				if l.inbox <- func() { leads <- l.leading }; <-leads {
					return l
				}
			}
		}
	}
}

// An election needs two syncs in a row, which here take longer than the longest time-out.
func TestAnElectionOutwaitsSlowDisks(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(1)
	leader := g.awaitLeader(g.ids...)
	term := g.status(leader).Term
	for _, id := range g.ids {
		g.Node(id).WorkTime = virtual.Span{Min: 400 * time.Millisecond, Max: 450 * time.Millisecond} // twice for each write
	}
	g.kill(leader)
	if next := g.status(g.awaitLeader(g.others(leader)...)).Term; next != term+1 {
		t.Errorf("it took %d elections", next-term)
	}
}

// As above, only syncs and timers take time. The recovery finds a routine flush under way, and more rows that wait for the next.
func TestAnHeirLeadsAfterFewSyncsInARow(t *testing.T) {
	const syncTime, tables = 400 * time.Millisecond, 40
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		cfg := replica.Config{Dir: root, FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(syncTime)
			}
			return nil
		}))}
		repeatable(&cfg)
		cfg.FlushBytes = 100_000
		g := newRealGroup(t, cfg)
		heir := g.awaitLeader()
		for _, id := range trio {
			if id != heir.id {
				g.loops[id].Load().stop()
			}
		}
		writeTables := func(bytes int) {
			for table := range byte(tables) {
				heir.store.Put([]byte{10 + table, 0xff, 0xff}, make([]byte, bytes/tables))
			}
		}
		slow.Store(true)
		defer slow.Store(false)
		heir.inbox <- func() { writeTables(cfg.FlushBytes * 3 / 2) }
		time.Sleep(2 * syncTime)

		began := time.Now()
		heir.inbox <- func() {
			if flushing, _ := heir.r.Background(); !flushing {
				t.Error("no flush is under way")
			}
			writeTables(cfg.FlushBytes / 2)
			heir.r.Place(&replica.Placement{Version: 1, Nodes: []uint32{heir.id}, Recoveries: 1})
			heir.r.Refound(1, false)
		}
		heir.await(func() bool { return heir.leading && heir.r.Applied() > replica.LeapSize })
		syncs := int(time.Since(began) / syncTime)
		if t.Logf("the heir waited for %d syncs in a row", syncs); syncs > tables/2 {
			t.Fail()
		}
	})
}

func TestAnEntryWaitsForTheRowsThatItWantsWhenItsTurnComes(t *testing.T) {
	g := newGroup(t, 1, 3, repeatable)
	g.write(1)
	g.settle()
	follower := g.procs[g.others(g.awaitLeader(g.ids...))[0]]
	follower.holdReads, follower.wantsLate = true, true
	before := follower.r.Applied()
	g.write(5)
	g.await("the commit", func() bool { return follower.r.Status().Commit == before+5 && follower.next != nil })
	if applied := follower.r.Applied(); applied != before {
		t.Errorf("it has applied up to %d from %d", applied, before)
	}
	follower.holdReads = false
	g.settle()
}

// Its log is written as ever, and its loop is free for heartbeats.
func TestAStuckFetchCostsTheLead(t *testing.T) {
	g := newGroup(t, 1, 3, repeatable)
	g.write(1)
	leader := g.procs[g.awaitLeader(g.ids...)]
	leader.holdReads = true
	leader.Do(leader.propose)
	if took := g.await("a new leader", func() bool { return g.leading(g.others(leader.id)...) != 0 }); took > 5*time.Second {
		t.Fatalf("took %v", took)
	}
	g.write(5)
	leader.holdReads = false
	g.settle()
}
