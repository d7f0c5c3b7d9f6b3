package fuzz

import (
	"testing"

	core "keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/storage/store"
)

// runsPrograms tells whether a seed's workers follow programs, and do not take steps at random.
func runsPrograms(seed uint64) bool { return seed%10 == 0 || seed%10 > 6 }

func TestProgramsFindTheBugsOfFormat12(t *testing.T) {
	t.Parallel()
	open := func(s *store.Store) view.StateMachine { return core.OpenViews(12, s, nil) }
	// A refund overtakes a call of its own run, of a child, or of a fork's source. A call that waits for room counts as begun.
	// A deploy leads a failed parent onto another path.
	found := map[string]bool{overtookOwnCall: false, overtookChildsCall: false, overtookSourcesCall: false, countedAsBegun: false, leftPathOfFailure: false}
	unset := runFields(func(name string) bool { return name == onlyInFormat12 })
	missing := func() []string {
		names := unset.names()
		for check, is := range found {
			if !is {
				names = append(names, check)
			}
		}
		return names
	}
	for seed := uint64(1); seed <= 200 && missing() != nil; seed++ {
		if w := newTrial(seed, open, open); runsPrograms(seed) && !w.losesEntries {
			w.commands.Format, w.commands.Hoards, w.judgesOrder, w.expected, w.unset = 12, false, true, found, unset
			if other := play(w); other != "" {
				t.Logf("seed %d has found another: %.300s", seed, other)
			}
			t.Logf("seed %d leaves %q", seed, missing())
		}
	}
	if names := missing(); names != nil {
		t.Errorf("no seed has shown %q", names)
	}
}
