package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func TestHistoryGoesToSegmentsAndASleepingRunDoesNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	w := c.worker(home, longLease)
	var before uint64
	wantGrowth := func(after string, grown bool) {
		t.Helper()
		s := c.partitions[home].store
		flush(t, s)
		flush(t, s) // A flush measures what the one before it has left.
		want(t, "whether segments have grown after "+after, s.HistoryBytes() > before, grown)
		before = s.HistoryBytes()
	}
	w.begin("asleep").step("0", yielding(sleep(minute)))
	wantGrowth("a run has gone to sleep", false)
	w.begin("ended").finish("result")
	wantGrowth("a run has ended", true)
	w.begin("long").step("0", call("large", strings.Repeat("x", 4<<10)))
	wantGrowth("a history has outgrown its row", true)
	c.do(&api.Append{Stream: in(home, "events"), Records: [][]byte{[]byte("event")}})
	wantGrowth("an append", true)
	c.do(&api.Put{Key: in(home, "key")})
	wantGrowth("a change of a key", true)
	c.wantStatus(in(home, "ended"), api.RunStatus_RUN_STATUS_COMPLETED)
}
