package conformance

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// onlyAttempt is a job that becomes a dead letter as soon as one lease of it is counted.
const onlyAttempt = `push {"value": "a", "route": "r", "maxAttempts": 1}`

// wantFirstAttempt checks that the job is handed out as if nobody had asked for it before.
func wantFirstAttempt(c client) {
	c.t.Helper()
	eventually(c.t, "the end of the lease", func() bool { return fmt.Sprint(c.begin(`count`).value().(object)["leased"]) == "0" })
	c.begin(`count`).want(`{"ready": 1, "dead": 0}`)
	c.begin(`pop {"route": "r"}`).want(`{"payload": "a", "attempt": 1}`)
}

func isPop(cmd *api.Command) bool { return cmd.Effects[0].GetPop() != nil }

func TestAnAbandonedPopCostsNoAttempt(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1, Replicas: 1})
	node := nodes.Addrs()[0]
	var tests all
	defer tests.Wait()
	for sdk := range sdks {
		// The proxy tells when a pop has been passed on, and then when another request has been answered, the pop is parked.
		park := func(t *testing.T, s *subject, place object, lose func(*api.Command) bool) call {
			var sent atomic.Bool
			p := startProxy(t, node, lose)
			p.onCommand.Store(new(func(cmd *api.Command) { sent.CompareAndSwap(false, isPop(cmd)) }))
			c := client{s, t, with(place, "addr", p.addr)}
			pop := c.begin(`pop {"route": "r", "ms": 3000}`)
			eventually(t, "the pop", sent.Load)
			c.begin(`put {"key": "r", "value": "v"}`).value()
			return pop
		}
		abort := func(pop call) {
			pop.begin(`abort {"target": %d}`, pop.id).value()
			pop.want(`error {"code": "unavailable"}`)
		}
		keep := func(*api.Command) bool { return false }

		tests.run(t, sdk+" while it is parked", func(t *testing.T) {
			s, place := startSubject(t, sdk), newPlace(nodes)
			abort(park(t, s, place, keep))
			direct := client{s, t, place}
			direct.begin(onlyAttempt).value()
			wantFirstAttempt(direct)
		})

		tests.run(t, sdk+" while its job is on the way", func(t *testing.T) {
			s, place := startSubject(t, sdk), newPlace(nodes)
			var granted atomic.Bool
			aborted := make(chan struct{})
			letGo := sync.OnceFunc(func() { close(aborted) })
			defer letGo()
			pop := park(t, s, place, func(cmd *api.Command) bool {
				if isPop(cmd) {
					granted.Store(true)
					<-aborted
				}
				return false
			})
			direct := client{s, t, place}
			direct.begin(onlyAttempt).value()
			eventually(t, "the pop's answer", granted.Load)
			abort(pop)
			letGo()
			wantFirstAttempt(direct)
		})

		// The node may give back the jobs of a pop whose connection has ended, while the SDK fetches them through another.
		tests.run(t, sdk+" extends what a repeated pop brings", func(t *testing.T) {
			s, place := startSubject(t, sdk), newPlace(nodes)
			client{s, t, place}.begin(onlyAttempt).value()
			var first firstReplies
			var extended atomic.Bool
			p := startProxy(t, node, func(cmd *api.Command) bool {
				extended.CompareAndSwap(false, cmd.Effects[0].GetExtend() != nil)
				return isPop(cmd) && first.lose(cmd)
			})
			client{s, t, with(place, "addr", p.addr)}.begin(`pop {"route": "r", "ms": 3600000}`).want(`{"attempt": 1}`)
			if !extended.Load() {
				t.Error("the job was handed out without an extension")
			}
		})
	}

	tests.run(t, "over HTTP", func(t *testing.T) {
		place := newPlace(nodes)
		ctx, hangUp := context.WithTimeout(t.Context(), api.MaxWait/100)
		defer hangUp()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node+"/keelson.v1.Queues/Pop",
			strings.NewReader(`{"queue": "jobs", "route": "r", "waitMs": 30000, "leaseMs": 3000}`))
		check(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Keelson-Namespace": {place["namespace"].(string)}}
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
			t.Fatalf("the long poll was answered with %s", response.Status)
		}
		direct := client{startSubject(t, "go"), t, place}
		direct.begin(`count`).value()
		direct.begin(onlyAttempt).value()
		wantFirstAttempt(direct)
	})
}

// A pop over several partitions gives up on one that is slow, so that it can turn to the others. If it did so after the
// same time in every try, it would take the job and give it back for ever.
func TestAPatientPopGetsItsJobThoughEveryAnswerIsSlow(t *testing.T) {
	t.Parallel()
	const slowness = 2200 * time.Millisecond // more than the two seconds that a pop gives a partition at first
	eachSDK(t, func(t *testing.T, sdk string) {
		nodes := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
		p := startProxy(t, nodes.Addrs()[0], func(cmd *api.Command) (lose bool) {
			if isPop(cmd) && !cmd.Abandoned {
				time.Sleep(slowness)
			}
			return false
		})
		c := client{startSubject(t, sdk), t, with(newPlace(nodes), "addr", p.addr)}
		c.begin(onlyAttempt).value()
		c.begin(`pop {"ms": 60000}`).want(`{"payload": "a", "attempt": 1}`)
	})
}

// Every pop is logged. A slow one may be replaced, so there is room for a few for each job.
func TestAJobWakesFewOfTheCallersThatWait(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		const callers, jobs, popsPerJob = 100, 10, 4
		var pops atomic.Int32
		p := startProxy(t, nodes.Addrs()[0], func(cmd *api.Command) (lose bool) {
			if isPop(cmd) {
				pops.Add(1)
				time.Sleep(40 * time.Millisecond)
			}
			return false
		})
		direct := client{startSubject(t, sdk), t, newPlace(nodes)}
		waiting := client{direct.subject, t, with(direct.options, "addr", p.addr)}
		for range callers {
			waiting.begin(`pop {"ms": 3600000, "leaseMs": 3600000}`)
		}
		waiting.begin(`count`).value()
		before := pops.Load()
		for i := range jobs {
			direct.begin(`push {"value": "a"}`).value()
			eventually(t, "the job's pop", func() bool { return fmt.Sprint(direct.begin(`count`).value().(object)["leased"]) == fmt.Sprint(i+1) })
		}
		if got := pops.Load() - before; got > jobs*popsPerJob {
			t.Errorf("%d jobs took %d pops", jobs, got)
		}
	})
}
