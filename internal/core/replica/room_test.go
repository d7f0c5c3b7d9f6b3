package replica

import "testing"

func TestALeaderGoesByTheShortageThatNoMajorityIsWithout(t *testing.T) {
	for disks, want := range map[[3]Shortage]Shortage{
		{3, 0, 0}: 0, {0, 0, 3}: 0, {0, 1, 3}: 1, {3, 2, 1}: 2, {1, 3, 3}: 3, {255, 255, 255}: 255,
	} {
		r := &Replica{disk: DiskLimits{Shortage: disks[0]}, cfg: Config{Node: 1}}
		for i, shortage := range disks[1:] {
			r.peers = append(r.peers, &peer{id: uint64(i + 2), shortage: shortage})
		}
		if got, _ := r.Shortage(); got != want {
			t.Errorf("disks with %v give %d, and not %d", disks, got, want)
		}
	}
}
