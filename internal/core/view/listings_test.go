package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

func TestListingsKeepToHalfOfTheObjectsRoomAndHideNoChange(t *testing.T) {
	const keys, room = 300, 4000
	p, watches := newPartition(t), new(state.Watches)
	p.store.LimitOverlay(room)
	key := func(i int) string { return fmt.Sprintf("key%03d", i) }
	for i := range keys {
		p.do(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: key(i)}}})
	}
	p.UseWatches(watches)
	changesOf := func(prefix string) int {
		changes := &api.Query_Changes{Changes: &api.Changes{Key: prefix, Prefix: true, After: new(uint64)}}
		reply, _ := p.ask(&api.Query{Kind: changes})
		return len(reply.GetChanges().Changes)
	}
	if n := changesOf("quiet"); n != 0 {
		t.Errorf("a quiet prefix has %d changes", n)
	}
	for i := range keys {
		if n := changesOf(key(i)); n != 1 {
			t.Errorf("%s has %d changes", key(i), n)
		}
	}
	if listed := watches.ListedBytes(); listed < room/4 || listed > room/2 {
		t.Errorf("the listings take %d bytes of %d", listed, room)
	}
}
