package replica_test

import (
	"testing"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

// The sender has checked its snapshot, and its disk then gives other bytes. Only that one disk is at fault.
func TestDamageAfterASnapshotWasCheckedDoesNotSpread(t *testing.T) {
	eachFormat(t, func(t *testing.T, inFormat func(*group) *group) {
		g := inFormat(newGroup(t, 1, 3, smallLog, repeatable))
		g.leaveBehind(300)
		damaged := false
		g.watch(func(from, _ uint32, m *replicapb.Message) bool {
			if m.Offer != nil && !damaged {
				damaged = true
				g.damageRows(from)
			}
			return false
		})
		g.start(3)
		g.await("node 3 to catch up", func() bool { return g.status(3).Serving && g.procs[3].count == len(g.history) })
		read := func() (err error) {
			defer func() { err = store.Recovered(recover()) }()
			for range g.procs[3].store.Scan([]byte{2}, []byte{3}) {
			}
			return nil
		}
		if err := read(); err != nil {
			t.Fatalf("node 3 has a sound disk, and was given node 1's damage: %.120s", err.Error())
		}
		g.requireFounder(2, 3)
	})
}
