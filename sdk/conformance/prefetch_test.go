package conformance

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// prefetchRig has a worker behind fronts that count what passes, and a user who is not. Each run has a route of its own.
type prefetchRig struct {
	user client
	runs int
	// brought counts the keys that have come with claims, and gets the reads that were not only to end a turn.
	brought, gets, conflicts atomic.Int64
	// lent has the turns that have come with claims, and whether each has been ended.
	lent sync.Map
	// meanwhile, if set, is told of each key that is on its way to the worker.
	meanwhile atomic.Pointer[func(key string)]
}

func startPrefetchRig(t *testing.T, c *cluster.Cluster, sdk string) *prefetchRig {
	r := &prefetchRig{}
	f := startFronts(t, c, frontRules{onAnswer: r.observe})
	r.user = client{startSubject(t, sdk), t, newPlace(c)}
	client{r.user.subject, t, with(r.user.options, "addr", f.first)}.begin("work")
	return r
}

func (r *prefetchRig) observe(call *api.Call, answer *api.Answer) verdict {
	cmd, query, reply := new(api.Command), new(api.Query), new(api.Reply)
	if cmd.UnmarshalVT(call.Command) != nil || query.UnmarshalVT(call.Query) != nil || reply.UnmarshalVT(answer.Reply) != nil {
		return hangUp
	}
	r.lent.CompareAndSwap(max(cmd.EndsTurn, query.EndsTurn), false, true)
	if query.GetGet() != nil && (query.EndsTurn == 0 || query.Turn != api.Turn_TURN_UNSPECIFIED) {
		r.gets.Add(1)
	}
	if reply.Error.GetCode() == api.Code_CODE_CONFLICT || reply.GetStep().GetRefusal().GetCode() == api.Code_CODE_CONFLICT {
		r.conflicts.Add(1)
	}
	for _, result := range reply.Results {
		for _, run := range result.GetClaim().GetRuns() {
			for _, p := range run.Prefetched {
				r.brought.Add(1)
				if p.Turn != 0 {
					r.lent.Store(p.Turn, false)
				}
				if meanwhile := r.meanwhile.Load(); meanwhile != nil {
					(*meanwhile)(p.Key.Key)
				}
			}
		}
	}
	return passOn
}

// execute begins a run whose one step is a commit of these operations, in which %[1]q is a key of the run's route.
func (r *prefetchRig) execute(operations string) (_ call, key string) {
	r.runs++
	key = fmt.Sprintf("{r%d}/n", r.runs)
	return r.user.begin(`execute {"run": "{r%d}/run", "steps": [{"op": "commit", "name": "c", "steps": [%s]}]}`, r.runs, fmt.Sprintf(operations, key)), key
}

const (
	swapInTurn = `{"op": "swap", "key": %[1]q}`
	// A step that looks at versions takes no turn.
	swapWithoutTurn = `{"op": "get", "key": %[1]q}, {"op": "swap", "key": %[1]q}`
)

func (r *prefetchRig) learn(operations string) {
	r.user.t.Helper()
	eventually(r.user.t, "a run that needs no read", func() bool {
		before := r.gets.Load()
		run, _ := r.execute(operations)
		run.want(`"1"`)
		return r.gets.Load() == before
	})
}

func TestAStalePrefetchedKeyCostsOnlyAConflict(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{})
	eachSDK(t, func(t *testing.T, sdk string) {
		for name, operations := range map[string]string{"with a turn": swapInTurn, "without one": swapWithoutTurn} {
			t.Run(name, func(t *testing.T) {
				r := startPrefetchRig(t, c, sdk)
				r.learn(operations)
				var spoiled sync.Map
				spoil := func(key string) {
					if _, again := spoiled.LoadOrStore(key, nil); !again {
						<-r.user.begin(`add {"key": %q, "by": 100}`, key).answer
					}
				}
				r.meanwhile.Store(&spoil)
				eventually(t, "three conflicts", func() bool {
					run, key := r.execute(operations)
					result, want := run.value(), "1"
					if _, ok := spoiled.Load(key); ok {
						want = "101"
					}
					if result != want {
						t.Fatalf("the swap gave %v, want %s", result, want)
					}
					r.user.begin(`get {"key": %q}`, key).want(`"` + want + `"`)
					return r.conflicts.Load() >= 3
				})
			})
		}
	})
}

func TestAWorkerEndsEveryTurnThatAClaimBringsAndStopsAskingForUnusedKeys(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{})
	eachSDK(t, func(t *testing.T, sdk string) {
		r := startPrefetchRig(t, c, sdk)
		r.learn(swapInTurn)
		eventually(t, "a claim without a key", func() bool {
			before := r.brought.Load()
			run, _ := r.execute(`{"op": "add", "key": %[1]q, "by": 1}`)
			run.value()
			return r.brought.Load() == before
		})
		eventually(t, "all turns to be ended", func() bool {
			ended := true
			for _, was := range r.lent.Range {
				ended = ended && was.(bool)
			}
			return ended
		})
	})
}

// The runs hand each other values that are not committed yet, while another client's adds spoil some of those.
func TestRunsThatShareATurnLoseNoSwap(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{})
	eachSDK(t, func(t *testing.T, sdk string) {
		const rounds, width, adds, step = 10, 30, 3, 1000
		r := startPrefetchRig(t, c, sdk)
		r.learn(swapInTurn)
		seen := map[int]bool{}
		for round := range rounds {
			var runs []call
			for i := range width {
				runs = append(runs, r.user.begin(`execute {"run": "{busy}/%d.%d", "steps": [{"op": "commit", "name": "c", "steps": [%s]}]}`,
					round, i, fmt.Sprintf(swapInTurn, "{busy}/n")))
			}
			for range adds {
				r.user.begin(`add {"key": "{busy}/n", "by": %d}`, step).value()
			}
			for _, run := range runs {
				sum, err := strconv.Atoi(run.value().(string))
				check(t, err)
				if seen[sum%step] {
					t.Fatalf("two runs have made swap number %d", sum%step)
				}
				seen[sum%step] = true
			}
		}
		r.user.begin(`get {"key": "{busy}/n"}`).want(fmt.Sprintf(`"%d"`, rounds*(width+adds*step)))
	})
}
