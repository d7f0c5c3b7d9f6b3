package replica

import "testing"

func TestTheSurvivorsShareTheLeadsOfADeadNode(t *testing.T) {
	const leads = 12
	for _, nodes := range []uint32{3, 6, 9, 12, 15} {
		for dead := range nodes {
			won := 0
			for i := range uint32(leads) {
				if standsBefore(1+dead+i*nodes, 1, 2) {
					won++
				}
			}
			if won < leads/3 || won > leads*2/3 {
				t.Errorf("of %d nodes, one gets %d of the %d leads of node %d", nodes, won, leads, dead+1)
			}
		}
	}
}
