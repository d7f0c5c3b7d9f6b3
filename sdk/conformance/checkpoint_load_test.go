package conformance

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

var loadCheckpoints = flag.Bool("load-checkpoints", false, "also run the tests that time checkpoints, and make them under load and faults")

func skipUnlessLoading(t *testing.T) {
	if !*loadCheckpoints {
		t.Skip("it takes a minute, and needs -load-checkpoints")
	}
}

// The jobs never finish, so each meets every fault, until it is terminated.
func TestJobsUnderLoadAndFaultsWriteEachPageOnce(t *testing.T) {
	skipUnlessLoading(t)
	const jobs = 60
	c, dice := clustertest.Start(t, cluster.Options{Partitions: 2}), rand.New(rand.NewPCG(1, 2))
	place := newPlace(c)
	operator, err := keelson.Connect(t.Context(), keelson.Options{Addr: place["addr"].(string), Namespace: place["namespace"].(string)})
	check(t, err)
	defer operator.Close()
	names, workers := slices.Sorted(maps.Keys(sdks)), map[string]call{}
	hire := func(sdk string) { workers[sdk] = client{startSubject(t, sdk), t, place}.begin("work") }
	for _, sdk := range names {
		hire(sdk)
	}
	user := client{startSubject(t, "go"), t, place}
	for i := range jobs {
		user.begin(`start {"run": "r%d", "steps": [{"op": "pages", "name": "scan", "key": "{r%[1]d}", "count": 1000000000, "timeoutMs": %d}]}`,
			i, i%2*3000).value()
	}
	for round, sdk := range slices.Concat(names, names) {
		time.Sleep(time.Second)
		check(t, workers[sdk].Signal(syscall.SIGSTOP))
		node, paused := c.Nodes[dice.IntN(len(c.Nodes))], fmt.Sprint("r", dice.IntN(jobs))
		check(t, operator.PauseRun(t.Context(), paused, ""))
		check(t, node.Kill())
		time.Sleep(7 * time.Second)
		check(t, workers[sdk].Signal(syscall.SIGCONT))
		check(t, node.Start(t.Context()))
		check(t, operator.ResumeRun(t.Context(), paused))
		check(t, c.AwaitHealthy(t.Context()))
		if round == 1 {
			_, err := node.Admin.Split(t.Context(), &api.Split{Partition: 1})
			check(t, err)
		} else if round >= len(names) {
			check(t, workers[sdk].Kill())
			hire(sdk)
		}
	}
	var pages, attempts int
	for i := range jobs {
		id, next := fmt.Sprint("r", i), 0
		check(t, operator.TerminateRun(t.Context(), id, ""))
		for record, err := range keelson.NewStreams[string]("").Read(t.Context(), operator, "{"+id+"}/out") {
			if check(t, err); record.Value == "begin" {
				attempts++
			} else if next++; record.Value != fmt.Sprint(next-1) {
				t.Fatalf("%s has the page %s in place of %d", id, record.Value, next-1)
			}
		}
		done, err := keelson.NewCounters("").Get(t.Context(), operator, "{"+id+"}/done")
		if check(t, err); done != int64(next) {
			t.Errorf("%s has written %d pages, and counts %d after its terminate", id, next, done)
		}
		pages += next
	}
	t.Logf("%d attempts have written %d pages", attempts, pages)
}

func TestTimesOfCheckpoints(t *testing.T) {
	skipUnlessLoading(t)
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	timed := func(what string, n int, do func()) {
		began := time.Now()
		do()
		t.Logf("%s, %d: %v each", what, n, (time.Since(began) / time.Duration(n)).Round(time.Microsecond))
	}
	for _, sdk := range slices.Sorted(maps.Keys(sdks)) {
		j := newJob(client{startSubject(t, sdk), t, newPlace(c)})
		worker := j.begin("work")
		j.begin(`execute {"run": "warm", "steps": [{"op": "pages", "name": "scan", "key": "{warm}", "count": 200}]}`).value()
		for _, n := range []int{500, 5000} {
			timed(sdk+", pages in a row", n, func() {
				j.begin(`execute {"run": "r%d", "steps": [{"op": "pages", "name": "scan", "key": "{r%[1]d}", "count": %[1]d}]}`, n).value()
			})
		}
		for _, n := range []int{20, 200} {
			for i := range n {
				j.begin(`start {"run": "c%d-%d", "steps": [{"op": "call", "name": "c%[1]d", "hang": true, "cancelable": true}]}`, n, i).value()
			}
			eventually(t, "the calls", func() bool { return len(worker.keysOf(fmt.Sprint("c", n))) == n })
			timed(fmt.Sprintf("%s, from %d cancels to the last end", sdk, n), 1, func() {
				var results []call
				for i := range n {
					j.begin(`cancel {"run": "c%d-%d"}`, n, i)
					results = append(results, j.begin(`result {"run": "c%d-%d"}`, n, i))
				}
				for _, result := range results {
					result.want(`error {"message": "*"}`)
				}
			})
		}
		if sdk == "go" {
			j.start(j.pages(true, ""))
			eventually(t, "the token", func() bool { return strings.HasSuffix(worker.tokens()[len(worker.tokens())-1], "@r") })
			token := worker.tokens()[len(worker.tokens())-1]
			for way, usual := range map[string]int{"http": 500, "cli": 20} {
				for _, n := range []int{usual, 10 * usual} {
					timed(way, n, func() {
						for range n {
							j.checkpointBy(way, token, "{r}/n", appliedBy[way])
						}
					})
				}
			}
			j.openGate()
		}
		worker.stop()
	}
}
