package cli

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func TestTheStatusSaysWhenWritesAreRefusedForRoom(t *testing.T) {
	t.Parallel()
	for full := range uint32(3) {
		status := &api.ClusterStatus{Layout: &api.Layout{Partitions: []*api.Partition{
			{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1, 2, 3}}, {Slot: api.DirectorySlot, SlotEnd: api.DirectorySlot + 1},
		}}}
		for i := range uint32(3) {
			status.Nodes = append(status.Nodes, &api.NodeStatus{Node: &api.Node{Id: i + 1}, DiskSpareBytes: new(int64(i) - int64(full))})
		}
		var out strings.Builder
		if err := (&session{globals: new(globals), out: &out}).printStatus(status, false); err != nil {
			t.Fatal(err)
		}
		text := out.String()
		if strings.Count(text, "its disk is nearly full") != int(full) || strings.Contains(text, "take no data") != (full == 2) {
			t.Errorf("with %d full disks of three, the status is:\n%s", full, text)
		}
	}
}
