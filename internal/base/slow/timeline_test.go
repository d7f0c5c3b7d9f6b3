package slow

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func explain(t *Timeline, e Entry) (times Times) {
	t.Applied(e)
	t.Explain(func(_ Entry, explained Times) { times = explained })
	return times
}

func expect(t *testing.T, got, want Times) {
	t.Helper()
	if got != want {
		t.Errorf("the times are %v, and should be %v", got, want)
	}
}

func TestAQuickEntryIsNotCountedAndAllocatesNothing(t *testing.T) {
	var timeline Timeline
	quick := Entry{Arrived: ms, Proposed: 2 * ms, Commit: Commit{Committed: 3 * ms}, Applied: Threshold}
	if n := testing.AllocsPerRun(10, func() { explain(&timeline, quick) }); n != 0 || timeline.Totals() != (Totals{}) {
		t.Errorf("%v allocations, and the totals %v", n, timeline.Totals())
	}
}

func TestAnEntrysTimeIsDividedAmongItsStages(t *testing.T) {
	commit := Commit{Committed: 40 * ms, Peer: 2, Held: Held{Syncing: 4 * ms, Stalled: 3 * ms}}
	var timeline Timeline
	got := explain(&timeline, Entry{Arrived: 10 * ms, Proposed: 31 * ms, Commit: commit, Applied: 41 * ms})
	expect(t, got, Times{Queue: 21 * ms, Network: 2 * ms, Follower: 3 * ms, FollowerDisk: 4 * ms, Apply: ms})
	if total := timeline.Totals()[Queue]; total.Entries != 1 || total.Time != 31*ms {
		t.Errorf("the totals are %v", timeline.Totals())
	}
}

func TestAStallIsBlamedForASyncThatItMadeLookSlow(t *testing.T) {
	var timeline Timeline
	timeline.Stall(100*ms, Times{Scheduler: 60 * ms, Collector: 20 * ms})
	got := explain(&timeline, Entry{Arrived: 19 * ms, Proposed: 19 * ms, Commit: Commit{Committed: 100 * ms}, Applied: 100 * ms})
	expect(t, got, Times{Disk: ms, Scheduler: 60 * ms, Collector: 20 * ms})
}

func TestARequestThatWaitedUnreadCountsFromTheStartOfTheStall(t *testing.T) {
	var timeline Timeline
	timeline.Stall(100*ms, Times{Reads: 50 * ms})
	got := explain(&timeline, Entry{Arrived: 100 * ms, Proposed: 100 * ms, Commit: Commit{Committed: 101 * ms}, Applied: 101 * ms})
	expect(t, got, Times{Disk: ms, Reads: 50 * ms})
	if held := timeline.Held(100*ms, 103*ms); held != (Held{Syncing: 3 * ms, Stalled: 50 * ms}) {
		t.Errorf("a follower would report %v", held)
	}
}

func TestTimeInTheQueueGoesToWhatTheEntryInFrontWaitedFor(t *testing.T) {
	var timeline Timeline
	explain(&timeline, Entry{Arrived: ms, Proposed: ms, Commit: Commit{Committed: 90 * ms}, Applied: 90 * ms})
	got := explain(&timeline, Entry{Arrived: 10 * ms, Proposed: 91 * ms, Commit: Commit{Committed: 92 * ms}, Applied: 95 * ms, WriteStall: true})
	expect(t, got, Times{Disk: 81 * ms, Queue: ms, Compaction: 3 * ms})
}

func TestATimelineThatNobodyReadsIsBounded(t *testing.T) {
	var timeline Timeline
	for at := time.Second; at < time.Hour; at += time.Second {
		timeline.Stall(at, Times{Loop: Threshold})
		timeline.Applied(Entry{Arrived: at, Proposed: at, Applied: at})
	}
	if len(timeline.stalls) != remembered || len(timeline.pending) != remembered {
		t.Errorf("it holds %d stalls and %d entries", len(timeline.stalls), len(timeline.pending))
	}
}
