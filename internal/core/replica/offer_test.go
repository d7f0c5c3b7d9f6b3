package replica_test

import (
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/storage/store"
)

// fetchWithSlowChecks has node 3 begin to fetch from node 1, which takes so long to check each file. It gives node 1's offers, as they come.
func (g *group) fetchWithSlowChecks(each time.Duration) (offers map[uint64]*replicapb.Offer) {
	offers = map[uint64]*replicapb.Offer{}
	asked := map[*replicapb.File]bool{}
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		if from == 1 && m.Offer != nil && offers[m.Offer.Id] == nil {
			offers[m.Offer.Id] = m.Offer
		}
		if to != 1 || m.Fetch == nil {
			return false
		}
		file := offers[m.Fetch.Offer].Files[m.Fetch.File]
		if asked[file] || !store.HoldsRows(file.Name) {
			return false
		}
		asked[file] = true
		g.procs[1].After(0, func() {
			usual := g.Node(1).WorkTime
			g.Node(1).WorkTime = virtual.Span{Min: each, Max: each + time.Second}
			g.procs[1].r.Receive(from, m)
			g.Node(1).WorkTime = usual
		})
		return true
	})
	g.start(3)
	g.await("the first check", func() bool { return len(asked) > 0 })
	return offers
}

// Each check takes longer than either end waits for a silent one, and the checks take up all of the sender's streams.
func TestAnOfferOutlastsSlowChecksOfItsFiles(t *testing.T) {
	g := raised(newGroup(t, 1, 3, smallLog, repeatable))
	g.leaveBehind(300)
	offers := g.fetchWithSlowChecks(15 * time.Second)
	g.RunUntil(3*time.Minute, func() bool { return !strings.Contains(g.status(3).Waiting, " of ") })
	if !g.RunUntil(time.Second, func() bool { return g.procs[3].loads > 1 }) || len(offers) != 1 {
		t.Errorf("the transfer broke off, with %d offers made", len(offers))
	}
}

func TestACheckThatHangsGivesWayToTheNextLeadersOffer(t *testing.T) {
	g := raised(newGroup(t, 1, 3, smallLog, repeatable))
	g.leaveBehind(300)
	g.fetchWithSlowChecks(time.Hour)
	g.procs[1].Do(func() { g.procs[1].r.HandOverTo(2) })
	g.await("node 3 to catch up", func() bool { return g.procs[3].count == len(g.history) })
}

func TestSmallFilesAreSyncedSideBySideAndNotOfferedMeanwhile(t *testing.T) {
	const sync = 200 * time.Millisecond
	g := newGroup(t, 1, 3, smallLog, repeatable)
	g.padding = 4 << 10
	g.leaveBehind(400)
	g.Node(3).WorkTime = virtual.Span{Min: sync, Max: sync + time.Millisecond}
	var syncing, needless int
	var last time.Duration
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		if m.Fetch != nil {
			syncing, last = max(syncing, g.procs[3].working), g.Now()
		} else if m.Offer != nil {
			if since := g.Now() - last; 10*time.Millisecond < since && since < 80*time.Millisecond {
				needless++
			}
		}
		return false
	})
	g.start(3)
	g.await("the snapshot", func() bool { return g.procs[3].loads > 1 })
	if syncing < 32 || needless > 0 {
		t.Errorf("%d files were synced at once, and %d offers came during the transfer", syncing, needless)
	}
}

func TestASnapshotWithMoreFilesThanFitInAMessageComesInPages(t *testing.T) {
	const most = 8
	g := newGroup(t, 1, 3, smallLog, repeatable, func(cfg *replica.Config) { cfg.OfferFiles = most })
	g.padding = 4 << 10
	g.leaveBehind(400)
	pages := 0
	g.watch(func(_, _ uint32, m *replicapb.Message) (lost bool) {
		if m.Offer.GetPage() != nil || m.Fetch.GetPage() {
			pages++
			lost = pages%15 == 0
		}
		return lost || len(m.Offer.GetFiles())+len(m.Offer.GetPage().GetFiles()) > most
	})
	g.start(3)
	if !g.RunUntil(time.Minute, func() bool { return g.procs[3].count == len(g.history) }) || pages < 30 {
		t.Fatalf("node 3 has %d of %d entries, after %d messages about pages", g.procs[3].count, len(g.history), pages)
	}
}

func TestATransferGoesOnUnderANewLeader(t *testing.T) {
	g := raised(newGroup(t, 1, 3, smallLog, repeatable))
	g.leaveBehind(300)
	g.Node(3).WorkTime = virtual.Span{Min: time.Second, Max: time.Second + time.Millisecond}
	begun := false
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		begun = begun || len(m.Chunk.GetData()) > 0
		return false
	})
	g.start(3)
	g.await("the first chunk", func() bool { return begun })
	g.procs[1].Do(func() { g.procs[1].r.HandOverTo(2) })
	if g.awaitLeader(2); !strings.Contains(g.status(3).Waiting, " of ") {
		t.Fatal("the transfer has ended already")
	}
	g.watch(func(_, to uint32, m *replicapb.Message) bool { return to == 2 && m.Fetch != nil })
	if !g.RunUntil(3*time.Minute, func() bool { return g.procs[3].count == len(g.history) }) {
		t.Fatal("the transfer from the old leader was given up")
	}
}
