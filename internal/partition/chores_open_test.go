//go:build open

package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// No setting of the cluster could bring this record back, so its removal need not wait for the directory.
func TestAStreamWithItsOwnLimitIsTrimmedWhileTheDirectoryIsAway(t *testing.T) {
	d := newRetainingDesk(t)
	d.do(&api.Effect{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "s", MaxAgeMs: 1000}}})
	d.pass(10 * time.Minute)
	d.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}})
	if overdue := d.p.Backlog().Chores; overdue > time.Minute {
		t.Fatalf("its trim is overdue by %v", overdue)
	}
}
