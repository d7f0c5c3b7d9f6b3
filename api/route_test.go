package api

import (
	"math"
	"testing"
)

func TestRoute(t *testing.T) {
	for name, want := range map[string]string{
		"plain": "plain", "{t}/a": "t", "a/{t}/{u}": "t", "{}/a": "{}/a", "{open": "{open", "}{t}": "t", "{{t}}": "{t", "": "",
	} {
		if got := Route(name); got != want {
			t.Errorf("the route of %q is %q, want %q", name, got, want)
		}
	}
}

// Slots are on disk and in other languages' clients, so the function must never change.
func TestSlotsAreTheCRCOfNamespaceAndRoute(t *testing.T) {
	const checkValue = 0xCBF43926 // the CRC-32 of "123456789"
	if got := NameSlot("1234", "a/{56789}"); got != checkValue%Slots {
		t.Errorf("got slot %d", got)
	}
	if NameSlot("{one}", "a") != NameSlot("{one}", "b") || NameSlot(DirectoryNamespace, "a") != DirectorySlot {
		t.Error("a namespace with one route has several slots")
	}
}

func TestLeasesAndJobIDsComeApart(t *testing.T) {
	token, job, route, ok := ParseLease(Lease(math.MaxUint64, JobID(7, "a@b:c")))
	if !ok || token != math.MaxUint64 || job != 7 || route != "a@b:c" {
		t.Errorf("got %d, %d, %q, %v", token, job, route, ok)
	}
	for _, bad := range []string{"", "1", "1:2", "1:2@", "2@r", "-1:2@r", "1:x@r", "18446744073709551616:2@r"} {
		if _, _, _, ok := ParseLease(bad); ok {
			t.Errorf("%q passed as a lease", bad)
		}
	}
}

func TestOwner(t *testing.T) {
	layout := &Layout{Partitions: []*Partition{{Id: 1, SlotEnd: 10}, {Id: 2, Slot: 10, SlotEnd: Slots}, {Id: 3, Slot: Slots, SlotEnd: Slots + 1}}}
	for slot, want := range map[uint32]uint32{0: 1, 9: 1, 10: 2, Slots - 1: 2, DirectorySlot: 3, DirectorySlot + 1: 0} {
		if got := layout.Owner(slot).GetId(); got != want {
			t.Errorf("slot %d is in partition %d, want %d", slot, got, want)
		}
	}
	if none := (*Layout)(nil); len(layout.DataPartitions()) != 2 || none.Owner(0) != nil || len(none.DataPartitions()) != 0 {
		t.Error("the data partitions are wrong, or a missing layout has some")
	}
}
