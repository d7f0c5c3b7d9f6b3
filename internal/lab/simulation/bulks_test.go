package simulation

import "testing"

func TestABulkActionTreatsEachRunOnceAmidFaultsAndSplits(t *testing.T) {
	t.Parallel()
	splits, completed := 0, 0
	for seed := uint64(firstBulkSeed); seed < firstBulkSeed+3; seed++ {
		result, err := playApart(t, seed)
		if err != nil {
			t.Fatalf("seed %d broke %v\nreplay it with: make sim-replay SIM_SEED=%[1]d", seed, err)
		}
		splits += result.Counts["splits during a bulk action"]
		completed += result.Counts["bulk actions with STATUS_COMPLETED"]
	}
	if min(splits, completed) == 0 {
		t.Error("no bulk action has met a split, or none has completed")
	}
}
