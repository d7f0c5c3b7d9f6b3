package node_test

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodetest"
)

var stretchesTaken = regexp.MustCompile(`\nkeelson_stretches_total\{(?:outcome="taken",partition="1"|partition="1",outcome="taken")\} (\d+)\n`)

func takenBy(t *testing.T, addr string) (stretches int) {
	if found := stretchesTaken.FindStringSubmatch(fetch(t, addr, "/metrics")); found != nil {
		stretches, _ = strconv.Atoi(found[1])
	}
	return stretches
}

// Each read waits on a follower, and must be woken long before its time is up.
func TestRowsReachFollowersAndEndTheirWaitsAlsoAfterRestarts(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) { cfg.Rows = hosting.RowsAlways }})
	c := connect(t, cluster.Addrs...)
	offset := uint64(0)
	appendAndRead := func() {
		replies := make(chan *api.Reply, 1)
		go func() {
			reply, _ := c.Ask(c.ctx, &api.Query{
				Namespace: api.DefaultNamespace, Consistency: stale, WaitMs: uint32(api.MaxWait.Milliseconds()),
				Kind: &api.Query_Read{Read: &api.Read{Stream: "s", From: &api.Read_Offset{Offset: offset}}},
			})
			replies <- reply
		}()
		began, record := time.Now(), fmt.Sprint("record ", offset)
		add := &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: [][]byte{[]byte(record)}}}}
		if _, err := c.Do(c.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{add}}); err != nil {
			t.Fatal(err)
		}
		got := (<-replies).GetRead().GetRecords()
		if took := time.Since(began); len(got) != 1 || string(got[0].Data) != record || took > api.MaxWait*9/10 {
			t.Fatalf("after %v, the wait for %q has given %v", took, record, got)
		}
		offset++
	}
	for i := range cluster.Addrs {
		cluster.Stop(i)
		cluster.Restart(i)
		var before [3]int
		for j, addr := range cluster.Addrs {
			before[j] = takenBy(t, addr)
		}
		cluster.Await("both followers to take rows", func() bool {
			appendAndRead()
			takers := 0
			for j, addr := range cluster.Addrs {
				if takenBy(t, addr) >= before[j]+3 {
					takers++
				}
			}
			return takers >= 2
		})
	}
}
