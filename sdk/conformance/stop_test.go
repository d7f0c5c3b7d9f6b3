package conformance

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestAConsumerStopsThoughItsLastReportGetsNoAnswer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 1})
	var plays all
	defer plays.Wait()
	for sdk := range sdks {
		plays.run(t, sdk, func(t *testing.T) {
			p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
			p.withhold.Store(new(func(cmd *api.Command) bool {
				return slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool { return e.GetAck() != nil || e.GetSyncGroup().GetLeave() })
			}))
			own := client{startSubject(t, sdk), t, with(newPlace(c), "addr", p.addr)}
			began := time.Now()
			play(t, "testdata/unanswered", own, own)
			// Each of the two consumers waits a second for its answer. A slow machine can only add to that.
			if time.Since(began) < 1900*time.Millisecond {
				t.Error("a consumer did not wait for its report")
			}
		})
	}
}
