package bench

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/figures"
)

func TestANodesLogGivesEventsByMessageOrCause(t *testing.T) {
	const log = `time=2027-01-10T03:00:01.500Z level=INFO msg=leading group=1 term=2
goroutine 1 [running]:
time=2027-01-10T04:00:02.000+01:00 level=WARN msg="a slow entry" ms=120 cause=follower_disk peer=2
time=2027-01-10T03:00:03.000Z level=INFO msg="no longer leading"
`
	want := []figures.Event{{At: 1500 * time.Millisecond, What: "leading"}, {At: 2 * time.Second, What: "slow follower_disk"}, {At: 3 * time.Second, What: "no longer leading"}}
	if got := eventsIn(log, time.Date(2027, 1, 10, 3, 0, 0, 0, time.UTC)); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
