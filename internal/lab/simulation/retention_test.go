package simulation

import (
	"io"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// Node 2's clock is slow, and node 3's is not heard for a while. A leader cannot then tell how much time
// has passed unseen, in an outage or between a fork and the start of the new half, so log time trails by that.
func TestRecordsKeepTheirAgeWhenLogTimeCatchesUp(t *testing.T) {
	for name, loseTime := range map[string]func(*nemesis){
		"after an outage": func(n *nemesis) {
			n.Node(1).Kill()
			n.Node(2).Kill()
			n.Node(1).ForgetArrivals() // or their witnesses would show how long it lasted
			n.Node(2).ForgetArrivals()
			n.Run(5 * time.Second)
			n.start(1, 2)
		},
		"after a split": func(n *nemesis) {
			usual, slow := n.Node(1).WorkTime, virtual.Span{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}
			n.Node(1).WorkTime, n.Node(2).WorkTime = slow, slow // so that the new half takes a while to start
			for len(n.groups) == 1 {
				n.split()
			}
			n.RunUntil(patience, func() bool { return n.layout.Partition(2) != nil && n.leader(2) != nil })
			n.Node(1).WorkTime, n.Node(2).WorkTime = usual, usual
		},
	} {
		t.Run(name, func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, 1)
			c := newCluster(newWorld(1), shape{nodes: 3, partitions: 1, replicas: 3, sizes: []int{3}}, io.Discard)
			err := c.play(func() {
				c.Node(2).Skew = -time.Hour
				c.runWhile(c.unwell)
				c.Run(time.Second)
				c.Node(3).Kill()
				loseTime(newNemesis(c))
				s := &briefStream{name: within(c.findRoute(c.layout.Owner(api.Slots-1), "c"), "brief")}
				c.startClient(firstUserID).repeat(time.Millisecond, func(t *task) { t.useBriefStream(s) })
				c.RunUntil(patience, func() bool { return len(s.sent) > 1 })
				now := c.leader(c.layout.Owner(api.Slots - 1).Id).partition.Now()
				trails := virtual.Epoch.Add(c.Now()).Sub(time.UnixMicro(now.Time))
				t.Log("log time trails by", trails)
				c.require(trails > 20*time.Millisecond, protocol, "log time has nothing to catch up")
				c.start(3)
				c.Run(3 * briefAge)
			})
			if err != nil || c.counts["ages"] == 0 {
				t.Errorf("after %d looks at a record that had gone: %v", c.counts["ages"], err)
			}
		})
	}
}
