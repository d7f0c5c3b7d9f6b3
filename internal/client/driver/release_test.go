package driver_test

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Each partition counts by itself, so the number of one must not stand for the losses of another.
func TestAReleaseCoversNoLossOfAPartitionThatHasNotAnswered(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 3})
	missed := cluster.Layout.Owner(api.Slots / 2)
	told := make(chan []*api.ReleaseRunsResult, 100)
	c := connect(t, &tap{onCall: func(r *request) *api.Error {
		for _, effect := range r.command.GetEffects() {
			if r.command.Slot == missed.Slot {
				return api.Errorf(api.Code_CODE_INVALID, "not here")
			}
			if covers := effect.GetReleaseRuns().GetCovers(); covers != nil {
				told <- covers
			}
		}
		return nil
	}}, cluster.Addrs...)
	release := must(c.ReleaseRuns(c.ctx, "", "", time.Minute))(t)
	if !slices.Equal(release.Missed, []uint32{missed.Id}) || len(told) < 2 {
		t.Fatalf("it has missed %v, and told %d partitions of the others", release.Missed, len(told))
	}
	if covers := <-told; len(covers) != 3 || covers[1].SlotEnd != missed.SlotEnd || covers[1].UpTo != 0 || covers[2].UpTo == 0 {
		t.Errorf("it covers %v", covers)
	}
}
