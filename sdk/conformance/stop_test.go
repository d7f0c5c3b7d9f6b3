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
			// Each of the two consumers waits at least a second for its answer. A slow machine can only add to that.
			if time.Since(began) < 1900*time.Millisecond {
				t.Error("a consumer did not wait for its report")
			}
		})
	}
}

func TestAStopLetsWorkFinishForATimeAndCostsNoAttempt(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	stopAtWork := func(service call) {
		service.awaitEvent("called slow")
		service.stop()
	}
	const twoRecords = `append {"name": "s", "values": ["a", "b"]}`
	const nextRecord = `group {"name": "g", "values": ["s"], "count": 1}`
	var tests all
	defer tests.Wait()
	for name, test := range map[string]func(c client){
		"a call finishes": func(c client) {
			c.begin(`start {"run": "r", "steps": [{"op": "call", "name": "slow", "takesMs": 2500, "maxAttempts": 1}]}`).value()
			stopAtWork(c.begin(`work {"ms": 60000}`))
			c.begin(`describe {"run": "r"}`).want(`{"status": "completed"}`)
		},
		"a job finishes": func(c client) {
			c.begin(onlyAttempt).value()
			stopAtWork(c.begin(`slowJobs {"takesMs": 2500}`))
			c.begin(`count`).want(`{"ready": 0, "leased": 0, "dead": 0}`)
		},
		"a job is cut short": func(c client) {
			c.begin(onlyAttempt).value()
			stopAtWork(c.begin(`slowJobs {"takesMs": 20000, "ms": 50}`))
			wantFirstAttempt(c)
		},
		"a record finishes": func(c client) {
			c.begin(twoRecords).value()
			stopAtWork(c.begin(`slowRecords {"name": "g", "values": ["s"], "takesMs": 2500}`))
			c.begin(nextRecord).want(`["s b"]`)
		},
		"a record is cut short": func(c client) {
			c.begin(twoRecords).value()
			stopAtWork(c.begin(`slowRecords {"name": "g", "values": ["s"], "takesMs": 20000, "ms": 50}`))
			c.begin(nextRecord).want(`["s a"]`)
		},
	} {
		for sdk := range sdks {
			tests.run(t, sdk+" "+name, func(t *testing.T) { test(client{startSubject(t, sdk), t, newPlace(nodes)}) })
		}
	}
}
