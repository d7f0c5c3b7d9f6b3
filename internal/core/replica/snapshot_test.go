package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// leaveBehind stops node 3, and writes until the leader's log no longer reaches it.
func (g *group) leaveBehind(writes int) {
	g.t.Helper()
	g.write(1)
	last := g.status(1).LastIndex
	g.kill(3)
	g.Run(11 * time.Second)
	g.write(writes)
	if g.status(1).FirstIndex <= last+1 {
		g.t.Fatal("the log was not truncated")
	}
}

func TestShortAbsenceNeedsNoSnapshot(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog, func(cfg *replica.Config) { cfg.KeepLogBytes = 4 << 20 })
	g.write(1)
	g.kill(3)
	g.Run(time.Minute)
	g.write(300)
	g.start(3)
	g.settle()
	if g.procs[3].loads != 1 {
		t.Fatal("it was sent a snapshot")
	}
}

// The controller takes a replica for stalled unless a status says that it is being made.
func TestTheStatusShowsEachStageOfASnapshot(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(2000)
	g.procs[1].holdFlushes = true
	g.start(3)
	g.await("the preparation", func() bool { return slices.Equal(g.status(1).PreparingSnapshotsFor, []uint32{3}) })
	g.procs[1].holdFlushes = false
	g.await("the fetch", func() bool { return g.status(3).SnapshotFilesLeft > 0 })
	if nodes := g.status(1).PreparingSnapshotsFor; len(nodes) > 0 {
		t.Errorf("after the offer, the leader still prepares for %v", nodes)
	}
	g.await("the install", func() bool { s := g.status(3); return s.ReceivingSnapshot && s.SnapshotFilesLeft == 0 })
	g.settle()
	if g.status(3).ReceivingSnapshot {
		t.Error("it still receives the snapshot that it has installed")
	}
}

func TestLogAndScratchStayBounded(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(2000)
	g.start(3)
	g.settle()
	g.Run(time.Second)
	for _, id := range g.ids {
		if s := g.status(id); s.LastIndex > s.FirstIndex+200 || len(g.files(id, "scratch")) > 0 {
			t.Errorf("node %d keeps entries %d to %d, and %v", id, s.FirstIndex, s.LastIndex, g.files(id, "scratch"))
		}
	}
}

// The leader writes far more than it keeps while the snapshot is on its way.
func TestSlowSnapshotUnderLoadIsSentOnce(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.padding = 4 << 10
	g.leaveBehind(400)
	g.padding = 200
	g.Node(3).WorkTime = virtual.Span{Min: 100 * time.Millisecond, Max: 200 * time.Millisecond}
	stop := g.load(5 * time.Millisecond)
	g.start(3)
	g.await("the snapshot", func() bool { return g.procs[3].loads > 1 })
	target := g.acked
	g.await("node 3 to catch up", func() bool { return g.procs[3].count > target+200 })
	stop()
	g.settle()
	if g.procs[3].loads != 2 {
		t.Fatalf("it took %d snapshots", g.procs[3].loads-1)
	}
}

// spaceChunks makes the link carry one chunk at a time, however many are asked for.
func (g *group) spaceChunks(each time.Duration) {
	queued := 0
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		if m.Chunk != nil {
			queued++
			g.After(time.Duration(queued)*each, func() {
				queued--
				g.deliver(from, to, m)
			})
		}
		return m.Chunk != nil
	})
}

// While a large state is on its way, the leader writes more than the log that it keeps for a small one.
func TestLargeSnapshotUnderLoadIsSentOnce(t *testing.T) {
	const extra = 64 << 10
	g := newGroup(t, 1, 3, smallLog, repeatable, func(cfg *replica.Config) { cfg.ExtraLogBytes = extra })
	g.padding = 4 << 10
	g.leaveBehind(400)
	g.padding = 200
	g.Node(3).WorkTime = virtual.Span{Min: 40 * time.Millisecond, Max: 80 * time.Millisecond}
	g.spaceChunks(20 * time.Millisecond)
	stop := g.load(5 * time.Millisecond)
	g.start(3)
	before := g.acked
	g.await("the snapshot", func() bool { return g.procs[3].loads > 1 })
	if written := (g.acked - before) * g.padding; written < 2*extra {
		t.Fatalf("only %d bytes were written meanwhile", written)
	}
	target := g.acked
	g.await("node 3 to catch up", func() bool { return g.procs[3].count > target+200 })
	stop()
	g.settle()
	if strings.Count(g.trace.String(), "fetching a snapshot") != 1 {
		t.Fatal("it fetched more than one snapshot")
	}
}

func TestSnapshotSurvivesAKillOfEitherEnd(t *testing.T) {
	for _, victim := range []uint32{1, 3} {
		g := newGroup(t, 1, 3, smallLog)
		g.leaveBehind(300)
		chunks := 0
		g.watch(func(_, _ uint32, m *replicapb.Message) bool {
			if m.Chunk != nil {
				chunks++
			}
			return false
		})
		g.start(3)
		g.await("the second chunk", func() bool { return chunks == 2 })
		g.kill(victim)
		g.start(victim)
		g.settle()
		g.requireFounder(g.ids...)
	}
}

// Node 3 is killed when it has every file but one.
func TestSnapshotGoesOnFromTheFilesThatArrived(t *testing.T) {
	eachFormat(t, func(t *testing.T, inFormat func(*group) *group) {
		for _, damaged := range []bool{false, true} {
			g := inFormat(newGroup(t, 1, 3, smallLog, repeatable))
			g.leaveBehind(300)
			g.Node(3).SwapDisk(nil) // so that each start gets a new snapshot
			var offer *replicapb.Offer
			fetched, hold := map[string]int{}, true
			g.watch(func(_, _ uint32, m *replicapb.Message) bool {
				offer = cmp.Or(m.Offer, offer)
				if m.Chunk == nil {
					return false
				}
				if name := offer.Files[m.Chunk.Fetch.File].Name; strings.HasSuffix(name, ".sst") && len(m.Chunk.Data) > 0 {
					fetched[name]++
				}
				return hold && int(m.Chunk.Fetch.File) == len(offer.Files)-1
			})
			g.start(3)
			g.await("all files but one", func() bool { return strings.Contains(g.status(3).Waiting, ": 1 of") })
			g.kill(3)
			want := 0
			if damaged {
				if err := g.Node(3).FlipBit(g.files(3, ".sst")[0], 0); err != nil {
					t.Fatal(err)
				}
				want = 1
			}
			hold = false
			g.start(3)
			g.settle()
			twice := 0
			for _, times := range fetched {
				twice += times - 1
			}
			if twice != want || len(fetched) < 3 {
				t.Errorf("with %d damaged, files were fetched this often: %v", want, fetched)
			}
		}
	})
}

func TestASnapshotThatNeverEndsIsRemoved(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(300)
	g.start(3)
	g.await("a file", func() bool { return len(g.files(3, "incoming/")) > 0 })
	g.Net.Isolate(3)
	g.await("it to go", func() bool { return len(g.files(3, "incoming")) == 0 })
	g.Net.Heal()
	g.settle()
}

func TestASnapshotThatFillsTheDiskIsRemovedAtOnce(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(300)
	g.start(3)
	g.await("a file", func() bool { return len(g.files(3, "incoming/")) > 0 })
	g.procs[3].OnDisk(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})
	g.await("it to stop", func() bool { return g.procs[3].r == nil })
	if len(g.files(3, "incoming")) > 0 {
		t.Errorf("it keeps %v", g.files(3, "incoming"))
	}
	g.procs[3].OnDisk(nil)
	g.settle()
}

// The disk is full for as long as it holds what a killed transfer left. Either the replica cannot
// open, or it opens and stops at its next write, and in both cases it never lives long.
func TestWhatATransferLeftDoesNotKeepADiskFull(t *testing.T) {
	for _, opens := range []bool{false, true} {
		g := newGroup(t, 1, 3, smallLog)
		g.leaveBehind(300)
		g.start(3)
		g.await("a file", func() bool { return len(g.files(3, "incoming/")) > 0 })
		g.kill(3)
		g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Offer != nil })
		g.Node(3).Start(func(p *virtual.Process) virtual.Program {
			p.OnDisk(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && !opens && len(g.files(3, "incoming/")) > 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			program := newProc(g, 3, p)
			p.Every(time.Second, func() {
				if program.r != nil && len(g.files(3, "incoming/")) > 0 {
					program.r.Fail(syscall.ENOSPC)
				}
			})
			return program
		})
		g.await("the space to come back", func() bool { return len(g.files(3, "incoming/")) == 0 })
		g.Net.Drop = nil
		g.settle()
	}
}

func TestAnOfferOutlastsALongLookAtTheFilesThatAreThere(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.leaveBehind(300)
	g.start(3)
	usual, offers := g.Node(3).WorkTime, map[uint64]bool{}
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		if m.Offer != nil && len(offers) == 0 {
			g.Node(3).WorkTime = virtual.Span{Min: 15 * time.Second, Max: 16 * time.Second}
			g.After(time.Second, func() { g.Node(3).WorkTime = usual })
		}
		if m.Offer != nil {
			offers[m.Offer.Id] = true
		}
		return false
	})
	g.settle()
	if len(offers) != 1 {
		t.Errorf("it took %d offers", len(offers))
	}
}

// Node 3 crashes before its nth sync or rename, for every n, until it gets through unharmed.
func TestCrashAtEveryStepOfAnInstall(t *testing.T) {
	steps := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpRemoveAll}
	for _, c := range []struct{ powerCut, empty bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			for n, crashed := 1, true; crashed; n++ {
				g := newGroup(t, 1, 3, smallLog)
				g.leaveBehind(150)
				if c.empty {
					g.Node(3).SwapDisk(nil)
				}
				g.start(3)
				left := n
				g.procs[3].CrashAt(c.powerCut, func(op errorfs.Op) bool {
					if slices.Contains(steps, op.Kind) {
						left--
					}
					return left == 0
				})
				g.await("a crash or the end", func() bool { return g.procs[3] == nil || g.procs[3].count == g.acked && g.status(3).Serving })
				crashed = g.procs[3] == nil
				if !crashed {
					t.Logf("%d steps", n-1)
				}
				g.start(3)
				g.procs[3].OnDisk(nil)
				g.settle()
				if strings.Contains(g.trace.String(), "damaged") || !c.empty && !g.isFounder(3) {
					t.Fatalf("a crash at step %d cost the disk", n)
				}
				g.kill(g.ids...)
			}
		})
	}
}

// The link loses nothing, and carries one chunk after the other. Each file is one chunk here.
// Until the first has come, each of at most 16 streams may ask a few times.
func TestASlowLinkIsNotFloodedWithCopiesOfChunks(t *testing.T) {
	for _, each := range []time.Duration{250 * time.Millisecond, time.Second, 6 * time.Second} {
		g := newGroup(t, 1, 3, smallLog, repeatable)
		g.leaveBehind(300)
		files, chunks, busyUntil := 0, 0, time.Duration(0)
		g.watch(func(from, _ uint32, m *replicapb.Message) bool {
			files = max(files, len(m.Offer.GetFiles()))
			if len(m.Chunk.GetData()) == 0 {
				return false
			}
			chunks++
			busyUntil = max(busyUntil, g.Now()) + each
			g.After(busyUntil-g.Now(), func() { g.deliver(from, 3, m) })
			return true
		})
		g.start(3)
		if !g.RunUntil(200*each, func() bool { return g.procs[3].loads > 1 }) || chunks > files+8*16 {
			t.Fatalf("at %v for each, %d chunks were sent for %d files, and the node has loaded %d states", each, chunks, files, g.procs[3].loads)
		}
		t.Logf("at %v for each, %d chunks were sent for %d files", each, chunks, files)
		g.kill(g.ids...)
	}
}

func TestDamagedChunkIsFetchedAgain(t *testing.T) {
	eachFormat(t, func(t *testing.T, inFormat func(*group) *group) {
		g := inFormat(newGroup(t, 1, 3, smallLog))
		g.leaveBehind(300)
		spoiled := 0
		g.watch(func(from, _ uint32, m *replicapb.Message) bool {
			if len(m.Chunk.GetData()) == 0 || g.Chance(0.5) {
				return false
			}
			spoiled++
			m.Chunk.Data[0]++
			g.After(0, func() { g.deliver(from, 3, m) })
			return true
		})
		g.start(3)
		g.settle()
		g.requireFounder(3)
		if spoiled == 0 {
			t.Fatal("no chunk was damaged")
		}
	})
}

func TestADamagedFileIsNeverSent(t *testing.T) {
	g := raised(newGroup(t, 1, 3, smallLog, repeatable))
	g.leaveBehind(300)
	g.damageRows(1)
	offered, sent := 0, map[uint32]bool{}
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if from == 1 && g.isFounder(1) {
			offered = max(offered, len(m.Offer.GetFiles()))
			if m.Chunk != nil {
				sent[m.Chunk.Fetch.File] = true
			}
		}
		return false
	})
	g.start(3)
	g.settle()
	g.requireFounder(2, 3)
	if len(sent) >= offered || g.isFounder(1) {
		t.Errorf("node 1 has sent %d of %d files, and kept its state: %v", len(sent), offered, g.isFounder(1))
	}
}

// Later formats check each file as it is sent: see TestADamagedFileIsNeverSent.
func TestDamagedStateIsNeverOffered(t *testing.T) {
	g := newGroupIn(format.Oldest, t, 1, 3, smallLog, repeatable)
	g.leaveBehind(300)
	g.damageRows(1)
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		if m.Offer != nil && from == 1 && g.isFounder(1) {
			t.Fatal("node 1 offered its damaged state")
		}
		return false
	})
	g.start(3)
	g.settle()
	g.requireFounder(2, 3)
}

// Raft hears that entries are applied only at the end of their batch, and reads them again to campaign.
func TestCampaignWhileALongBacklogIsFlushedAndTruncated(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog, func(cfg *replica.Config) {
		if cfg.Node != 3 {
			cfg.KeepLogBytes = 64 << 20
		}
	})
	g.padding = 2 << 10
	g.write(1)
	g.kill(3)
	g.write(400)
	g.Node(3).WorkTime = virtual.Span{Min: 100 * time.Millisecond, Max: 200 * time.Millisecond}
	g.start(3)
	g.await("a part of the backlog to be applied", func() bool { return g.procs[3].count > 100 })
	g.kill(1, 2)
	g.Run(10 * time.Second)
	g.start(1, 2)
	g.settle()
}
