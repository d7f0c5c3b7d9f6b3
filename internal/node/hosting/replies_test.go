package hosting

import (
	"testing"

	"keelson.dev/keelson/internal/node/resources"
)

func TestLargeRepliesShareTheNodesRoom(t *testing.T) {
	room := &NewWaitingBudget(resources.MinMemory, 1).replies
	all := resources.MinMemory.Scale(nodeReplyBytes)
	if !room.Take(all-1) || !room.Take(2*all) {
		t.Fatal("a reply was refused while room was left")
	}
	if room.Take(1) {
		t.Fatal("a reply was let into a full room")
	}
	if room.Give(2 * all); !room.Take(1) || room.Take(1) {
		t.Error("the room is not as it was before the largest reply")
	}
}
