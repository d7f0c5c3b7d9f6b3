package state_test

import (
	"testing"

	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

func TestObjectsMakeRoomForListingsUntilThoseAreForgotten(t *testing.T) {
	tx := statetest.New(t)
	tx.Watches = new(state.Watches)
	all := tx.ObjectLimit()
	tx.Watch(state.Meta, "a", true)
	s := tx.NextStretch(1, 100, 100, "a")
	s.See(1, make([]byte, 1000), false)
	tx.EndStretch(&s, 100)
	if tx.End(); all-tx.ObjectLimit() < 1000 {
		t.Errorf("beside a listing, objects may take %d of %d bytes", tx.ObjectLimit(), all)
	}
	tx.Watches.KeepOnly(func(state.Topic) bool { return false })
	if tx.End(); tx.ObjectLimit() != all {
		t.Errorf("after it, objects may take %d of %d bytes", tx.ObjectLimit(), all)
	}
}
