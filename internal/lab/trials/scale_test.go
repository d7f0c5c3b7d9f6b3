package trials

import (
	"strconv"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/scale"
)

// This is `tidewell scale` in small. It checks the answers, and not the figures.
func TestEveryPartitionServesAndOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	const nodes = 12
	port, _ := strconv.Atoi(freePorts(t, nodes))
	_, err := scale.Run(t.Context(), scale.Options{
		Nodes: nodes, Partitions: 4, Kill: 3, Workers: 2, Port: port,
		Settle: time.Second, Watch: time.Second, Bookings: time.Second, Dir: t.TempDir(), Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
}
