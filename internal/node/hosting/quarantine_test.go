package hosting

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/witness"
)

func TestAnEntryThatWasAppliedBeforeTakesMoreDeathsToQuarantine(t *testing.T) {
	for index, want := range map[uint64]int{7: deathsOnAppliedEntry, 8: deathsBeforeQuarantine} {
		h, progress := new(Hosted), new(witness.Progress)
		h.cfg.Progress, h.cfg.Replica.FS = progress, vfs.NewMem()
		h.layout.Store(new(api.Layout))
		progress.NoteBoot(0)
		progress.Begin(1, 7)
		progress.End()
		for deaths := 1; deaths <= want; deaths++ {
			progress.Begin(1, index)
			if q, err := h.findQuarantine(); err != nil || (q != nil) != (deaths == want) {
				t.Errorf("after %d deaths on entry %d, the quarantine is %v, with the error %v", deaths, index, q, err)
			}
		}
	}
}

// A reboot erases the record of what was applied, so any entry of the replay may have been.
func TestAnEntryThatIsReplayedAfterARebootTakesMoreDeathsToQuarantine(t *testing.T) {
	for name, hasServed := range map[string]bool{"before the replica has served": false, "afterwards": true} {
		h, progress := new(Hosted), new(witness.Progress)
		h.cfg.Progress, h.cfg.Replica.FS = progress, vfs.NewMem()
		h.layout.Store(new(api.Layout))
		if hasServed {
			progress.NoteBoot(7)
		}
		for deaths := 1; deaths <= deathsOnAppliedEntry; deaths++ {
			progress.Begin(1, 7)
			if q, err := h.findQuarantine(); err != nil || (q != nil) != (deaths == deathsOnAppliedEntry) {
				t.Errorf("%s: after %d deaths, the quarantine is %v, with the error %v", name, deaths, q, err)
			}
		}
	}
}

func TestAGroupIsTriedEarlyOnlyOnceAndOnlyAfterAKill(t *testing.T) {
	afterKills := []time.Duration{5 * time.Second}
	for _, minutes := range []time.Duration{5, 10, 20, 40, 80, 160, 320, 640, 1280, 1280} {
		afterKills = append(afterKills, minutes*time.Minute)
	}
	for wasKilled, want := range map[bool][]time.Duration{true: afterKills, false: {5 * time.Minute}} {
		var waits []time.Duration
		for times := range 11 {
			if wait, again := waitToReopen(3, times, wasKilled); again {
				waits = append(waits, wait)
			}
		}
		if !slices.Equal(waits, want) {
			t.Errorf("killed: %t; it waits %v", wasKilled, waits)
		}
	}
}

func TestAQuarantineGoesByTheDeathThatBeganIt(t *testing.T) {
	for _, wasKilled := range []bool{true, false} {
		h, progress := new(Hosted), new(witness.Progress)
		h.cfg.Progress, h.cfg.Replica.FS, h.cfg.WasKilled = progress, vfs.NewMem(), wasKilled
		h.layout.Store(new(api.Layout))
		progress.NoteBoot(0)
		for range deathsBeforeQuarantine {
			progress.Begin(1, 7)
			_, _ = h.findQuarantine()
		}
		progress.Abandon()
		h.cfg.WasKilled = !wasKilled
		if q, err := h.findQuarantine(); q == nil || h.beganWithAKill(q) != wasKilled {
			t.Errorf("killed: %t; the quarantine is %v, with the error %v", wasKilled, q, err)
		}
	}
}

type keptMark struct {
	replica.Witness
	mark witness.Mark
}

func (w *keptMark) Load() witness.Mark { return w.mark }

// On another machine the node may have applied the entry, and acknowledged it.
func TestAQuarantineHasNoBoundFromAWitnessOfAnotherLife(t *testing.T) {
	for name, change := range map[string]func(*witness.Mark){
		"":                    func(*witness.Mark) {},
		"another incarnation": func(m *witness.Mark) { m.Incarnation++ },
		"another member":      func(m *witness.Mark) { m.Disk++ },
	} {
		h, progress, seen := new(Hosted), new(witness.Progress), &keptMark{mark: witness.Mark{Disk: 0xd}}
		h.cfg.Progress, h.cfg.Replica = progress, replica.Config{FS: vfs.NewMem(), Dir: "p", Witness: seen}
		if err := h.cfg.Replica.FS.MkdirAll("p/member-0000000000000001-000000000000000d", 0o700); err != nil {
			t.Fatal(err)
		}
		h.layout.Store(new(api.Layout))
		progress.NoteBoot(6)
		change(&seen.mark)
		wantDeaths, wantBound := deathsOnAppliedEntry, uint64(math.MaxUint64)
		if name == "" {
			wantDeaths, wantBound = deathsBeforeQuarantine, 6
		}
		for deaths := 1; deaths <= wantDeaths; deaths++ {
			progress.Begin(1, 7)
			if q, err := h.findQuarantine(); err != nil || (q != nil) != (deaths == wantDeaths) || q != nil && q.Applied.AtMost != wantBound {
				t.Errorf("%s: after %d deaths, the quarantine is %v, with the error %v", name, deaths, q, err)
			}
		}
	}
}
