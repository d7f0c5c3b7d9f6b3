package state_test

import (
	"testing"

	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

func TestObjectsMakeRoomForWhatIsKnownOfWatchesUntilThoseAreForgotten(t *testing.T) {
	tx := statetest.New(t)
	tx.Watches = new(state.Watches)
	all := tx.ObjectLimit()
	tx.Watch(state.Meta, "a", true, 0)
	for i := range uint64(100) {
		tx.Watches.Note(tx.Namespace, "a", 100*(i+1))
	}
	if tx.End(); all-tx.ObjectLimit() < 1000 {
		t.Errorf("beside a hundred unseen changes, objects may take %d of %d bytes", tx.ObjectLimit(), all)
	}
	tx.Watches.KeepOnly(func(state.Topic) bool { return false })
	if tx.End(); tx.ObjectLimit() != all {
		t.Errorf("after them, objects may take %d of %d bytes", tx.ObjectLimit(), all)
	}
}
