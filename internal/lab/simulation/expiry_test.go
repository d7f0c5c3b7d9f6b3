package simulation

import (
	"io"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
)

// The two clocks that are left disagree by more than the key's TTL. But the new leader has seen no outage, so the later one says nothing about the key.
func TestAFailoverBesideAFastClockHoldsUpNoKey(t *testing.T) {
	for after := range uint32(2) {
		cryptotest.SetGlobalRandom(t, 1)
		c := newCluster(newWorld(1), shape{nodes: 3, partitions: 1, replicas: 3, sizes: []int{3}}, io.Discard)
		var got *api.KeyValue
		err := c.play(func() {
			c.runWhile(c.unwell)
			var leader uint32
			for _, id := range c.serverIDs() {
				if c.replica(id, 1) == c.leader(1) {
					leader = id
				}
			}
			c.Node((leader+after)%3 + 1).Skew = time.Hour
			c.Run(time.Second)
			c.asAuditor(func(t *task) {
				t.do(command(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "key", TtlMs: 20_000}}}))
			})
			c.Run(time.Second)
			c.Node(leader).Kill()
			c.asAuditor(func(t *task) { got = t.ask(&api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}}).GetKey() })
			c.start(leader)
		})
		if err != nil || got.GetVersion() == 0 {
			t.Errorf("the key was read as %v: %v", got, err)
		}
	}
}
