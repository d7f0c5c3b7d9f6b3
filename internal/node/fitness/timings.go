package fitness

import (
	"slices"
	"time"

	"keelson.dev/keelson/internal/base/latency"
)

const (
	// SampleEvery is how often a replica should call Watch.Sample.
	SampleEvery = 250 * time.Millisecond
	// A disk is judged by its last keptSyncs samples that had a sync, so one hiccup is not held against it.
	keptSyncs = 3
	// staleAfter is how long samples count once a replica has fallen idle.
	staleAfter = 10 * time.Second
	// never is longer than any commit.
	never = time.Hour
)

// timings is what a replica's own histograms say of its recent past.
type timings struct {
	lastSyncs, lastCommits latency.Histogram

	// syncs are the means of the last samples, and syncedAt is the time of the newest.
	syncs    [keptSyncs]time.Duration
	syncedAt time.Time
	// All commits of the last sample took longer than commitFloor. usualCommit is the lowest mean of any sample, or never.
	commitFloor, usualCommit time.Duration
	// commitMean is of the last sample, and lateCommit of the last that had a commit.
	commitMean, lateCommit time.Duration
}

// add takes histograms that count from the opening of the replica, and reports whether anything has happened.
func (t *timings) add(syncs, commits *latency.Histogram) bool {
	syncMean, _ := rise(&t.lastSyncs, syncs)
	commitMean, floor := rise(&t.lastCommits, commits)
	t.lastSyncs, t.lastCommits, t.commitFloor, t.commitMean = *syncs, *commits, floor, commitMean
	if syncMean > 0 {
		copy(t.syncs[1:], t.syncs[:])
		t.syncs[0], t.syncedAt = syncMean, time.Now()
	}
	if commitMean > 0 {
		t.usualCommit, t.lateCommit = min(t.usualCommit, commitMean), commitMean
	}
	return syncMean > 0 || commitMean > 0
}

// syncRange is zero if the replica has not synced lately.
func (t *timings) syncRange() (best, worst time.Duration) {
	if time.Since(t.syncedAt) > staleAfter {
		return 0, 0
	}
	return slices.Min(t.syncs[:]), slices.Max(t.syncs[:])
}

// rise gives the mean of what a histogram has gained, and a time that all of that exceeds. Both are
// zero if it has gained nothing, or if the replica has been opened again in between.
func rise(before, now *latency.Histogram) (mean, floor time.Duration) {
	var count uint64
	for i, n := range slices.Backward(now.Counts[:]) {
		switch {
		case n < before.Counts[i] || now.Sum < before.Sum:
			return 0, 0
		case n > before.Counts[i]:
			count, floor = count+n-before.Counts[i], 0
			if i > 0 {
				floor = latency.Bounds[i-1]
			}
		}
	}
	if count == 0 {
		return 0, 0
	}
	return (now.Sum - before.Sum) / time.Duration(count), floor
}
