package conformance

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker/workertest"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

const undo = `{"op": "compensate", "steps": [{"op": "add", "name": "undo", "key": "undone", "by": 1}]}`

// parallel is a script's step with n branches, each of which has these steps. In them, NUMBER stands for the branch's.
func parallel(n int, steps string) string {
	branches := make([]string, n)
	for i := range branches {
		branches[i] = "[" + strings.ReplaceAll(steps, "NUMBER", fmt.Sprint(i)) + "]"
	}
	return `{"op": "parallel", "name": "all", "branches": [` + strings.Join(branches, ",") + `]}`
}

func TestARunThatMeetsALimitIsCompensated(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	const nap = `{"op": "sleep", "name": "nap", "ms": 300}`
	deep := nap
	for range api.MaxNameBytes / len("0.0/") {
		deep = parallel(1, deep)
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for name, steps := range map[string]string{
			"branches":        parallel(api.MaxBranches+1, nap),
			"nested branches": parallel(2, nap+","+parallel(api.MaxBranches-1, nap)),
			"depth":           parallel(1, deep),
			"large results": parallel(20, fmt.Sprintf(
				`{"op": "child", "name": "kid", "run": "kid NUMBER", "steps": [{"op": "large", "count": %d}]}`, api.MaxValueBytes-2)),
		} {
			t.Run(name, func(t *testing.T) {
				user := client{s, t, newPlace(c)}
				worker := user.begin("work")
				user.begin(`execute {"run": "r", "steps": [%s, %s]}`, undo, steps).want(`error {"is": "too_large"}`)
				user.begin(`get {"key": "undone"}`).want(`"1"`)
				worker.stop()
			})
		}

		// Branches that have been joined make room for others, and a refusal is the same at every replay.
		user := client{s, t, newPlace(c)}
		worker := user.begin("work")
		most := parallel(api.MaxBranches-1, nap)
		tooMany := strings.Replace(parallel(api.MaxBranches, `{"op": "add", "name": "a", "key": "never", "by": 1}`), "{", `{"catch": true, `, 1)
		user.begin(`execute {"run": "r", "steps": [%s]}`, parallel(1, most+","+tooMany+","+most)).want(`"~) caught:too_large ("`)
		user.begin(`get {"key": "never"}`).want(`null`)
		worker.stop()
	})
}

// The step's first attempt loses a conflict in another partition, and its second, which goes straight there, has the run canceled.
func TestNoCallBeginsAfterAStepThatSucceededAtItsSiteAfterACancel(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	layout := c.NewestLayout(t.Context())
	eachSDK(t, func(t *testing.T, sdk string) {
		const call = `{"op": "call", "name": "charge"}`
		s := startSubject(t, sdk)
		for _, next := range []string{call, parallel(2, call)} {
			user := client{s, t, newPlace(c)}
			owner := func(name string) *api.Partition {
				return layout.Owner(api.NameSlot(user.options["namespace"].(string), name))
			}
			key := 0
			for owner(fmt.Sprint(key)) == owner("r") {
				key++
			}
			worker := user.begin("work")
			user.begin(`execute {"run": "r", "steps": [{"op": "meddle", "name": "swap", "key": "%d"}, %s]}`, key, next).want(`error {"is": "canceled"}`)
			worker.stop()
			if worker.hasTold("called charge") {
				t.Error("the call began")
			}
		}
	})
}

// The proxy plays a relay that is behind. An attempt overtakes the opening of its step at the site, and the next step overtakes
// the outcome. Each repeat of theirs would be logged, and so keep the partitions from catching up.
func TestAStepThatIsAheadOfTheRelayAsksAndIsNotRepeated(t *testing.T) {
	t.Parallel()
	const questions = 3 // until the message arrives
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	layout := c.NewestLayout(t.Context())
	eachSDK(t, func(t *testing.T, sdk string) {
		var atSite, atHome struct{ sent, asked atomic.Int32 }
		tooEarly := &api.Reply{Kind: &api.Reply_Step{Step: &api.StepOutcome{TooEarly: true}}}
		p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
		p.answer.Store(new(func(cmd *api.Command, q *api.Query) *api.Reply {
			switch step, question := cmd.Step, q.GetAwaitStep(); {
			case question.GetAtSite() && atSite.asked.Add(1) <= questions, question.GetEarly() && atHome.asked.Add(1) <= questions:
				return tooEarly
			case step.GetAtSite() && atSite.asked.Load() <= questions && atSite.sent.Add(1) <= 3:
				return &api.Reply{Error: api.Errorf(api.Code_CODE_LEASE_LOST, "the step is not open at its site")}
			case step.GetPlace().GetNumber() == 1 && atHome.asked.Load() <= questions && atHome.sent.Add(1) <= 3:
				return tooEarly
			}
			return nil
		}))
		user := client{startSubject(t, sdk), t, with(newPlace(c), "addr", p.addr)}
		owner := func(name string) *api.Partition {
			return layout.Owner(api.NameSlot(user.options["namespace"].(string), name))
		}
		key := 0
		for owner(fmt.Sprint(key)) == owner("r") {
			key++
		}
		worker := user.begin("work")
		user.begin(`execute {"run": "r", "steps": [{"op": "meddle", "name": "swap", "key": "%d"}, {"op": "add", "name": "next", "key": "n", "by": 1}]}`, key).
			want(`error {"is": "canceled"}`)
		worker.stop()
		if atSite.sent.Load() > 2 || atHome.sent.Load() > 2 {
			t.Errorf("before their messages had arrived, the attempt was sent %d times, and the next step %d times", atSite.sent.Load(), atHome.sent.Load())
		}
	})
}

// supervise keeps a worker alive, in one new process after another, until a run has a status. It returns how many have died.
func supervise(c client, sdk, run, status string) (deaths int, last call) {
	start := func() call { return client{startSubject(c.t, sdk), c.t, c.options}.begin("work") }
	last = start()
	eventually(c.t, "the status "+status, func() bool {
		select {
		case <-last.exited:
			deaths++
			last = start()
			return false
		default:
			return c.begin(`describe {"run": %q}`, run).value().(object)["status"] == status
		}
	})
	return deaths, last
}

func TestACallThatKillsItsWorkersIsPausedAndNoOtherRunIs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 3})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var cases all
		defer cases.Wait()
		for name, test := range map[string]struct {
			options, alone string
		}{
			"no limit":    {``, "2"},
			"one attempt": {`, "maxAttempts": 1`, "1"},
		} {
			cases.run(t, name, func(t *testing.T) {
				user := client{s, t, newPlace(c)}
				// The bystanders' calls go on until they are told to stop, so each death of a worker finds them under way.
				const bystanders = 3
				for i := range bystanders {
					user.begin(`start {"run": "%d", "steps": [{"op": "call", "name": "slow", "hang": true, "timeoutMs": 600000, "maxAttempts": 1}]}`, i).value()
				}
				user.begin(`start {"run": "killer", "steps": [%s, {"op": "call", "name": "charge", "crash": true%s}]}`, undo, test.options).value()
				deaths, worker := supervise(user, sdk, "killer", "paused")
				t.Logf("%d workers died", deaths)
				user.begin(`describe {"run": "killer"}`).want(
					`{"is": "crashed", "message": "~` + test.alone + ` with no other run at work; the last step that it began was \"charge\""}`)
				for i := range bystanders {
					eventually(t, "a bystander to go on", func() bool {
						info := user.begin(`describe {"run": "%d"}`, i).value().(object)
						if info["status"] == "paused" {
							t.Fatalf("a bystander was paused: %v", info)
						}
						return info["status"] == "running" && info["is"] == ""
					})
				}

				if test.options == "" {
					user.begin(`cancel {"run": "killer"}`).value()
					user.begin(`result {"run": "killer"}`).want(`error {"is": "canceled"}`)
					user.begin(`get {"key": "undone"}`).want(`"1"`)
					return
				}
				worker.stop()
				mended := user.begin(`work {"edition": 1}`)
				user.begin(`resume {"run": "killer"}`).value()
				user.begin(`result {"run": "killer"}`).want(`"ok"`)
				mended.stop()
			})
		}
	})
}

// More workers are killed during one call than a run that kills them is allowed. But each has outlived the run's probation.
func TestARunIsNotPausedForWorkersThatAreKilledDuringItsCall(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`start {"run": "r", "steps": [{"op": "call", "name": "slow", "hang": true, "timeoutMs": 600000, "maxAttempts": 1}]}`).value()
		for kills := range 4 {
			var survived atomic.Bool
			p := startProxy(t, c.Nodes[0].Addr, func(cmd *api.Command) (lose bool) {
				if len(cmd.Effects) == 1 && cmd.Effects[0].GetProbation().GetSurvived() {
					survived.Store(true)
				}
				return false
			})
			worker := client{startSubject(t, sdk), t, with(user.options, "addr", p.addr)}.begin("work")
			worker.awaitEvent("called slow")
			eventually(t, "the end of the probation", func() bool { return kills == 0 || survived.Load() })
			check(t, worker.Kill())
		}
		eventually(t, "the lease to expire", func() bool { return user.begin(`describe {"run": "r"}`).value().(object)["status"] != "running" })
		info := user.begin(`describe {"run": "r"}`).value().(object)
		if lost, _ := info["lostLeases"].(json.Number).Int64(); lost < 4 || info["status"] != "ready" || info["is"] != "" {
			t.Errorf("after four kills: %v", info)
		}
	})
}

// suspect starts runs that have crashed so many times, and has them paused until the test resumes them.
func suspect(c *cluster.Cluster, user client, crashes int, steps string, ids ...string) {
	for _, id := range ids {
		user.begin(`start {"run": %q, "steps": [%s]}`, id, steps).value()
	}
	check(user.t, workertest.Crash(user.t.Context(), c.Addrs(), user.options["namespace"].(string), "script", crashes, ids...))
	for _, id := range ids {
		user.begin(`pause {"run": %q}`, id).value()
	}
}

func TestASuspectRunsOnlyOnceItsWorkerHasStoppedAllOtherCalls(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		suspect(c, user, 2, `{"op": "call", "name": "suspect"}`, "suspect")
		worker := user.begin("work")
		user.begin(`start {"run": "bystander", "steps": [{"op": "call", "name": "slow", "hang": true, "timeoutMs": 600000, "maxAttempts": 1}]}`).value()
		worker.awaitEvent("called slow")
		user.begin(`resume {"run": "suspect"}`).value()
		user.begin(`result {"run": "suspect"}`).want(`"ok"`)

		var calls []string
		eventually(t, "the bystander to go on", func() bool {
			calls = nil
			for _, l := range worker.told() {
				if l.Key != "" {
					calls = append(calls, l.Event)
				}
			}
			return len(calls) >= 4
		})
		if got, want := strings.Join(calls, ", "), "called slow, aborted slow, called suspect, called slow"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		user.begin(`describe {"run": "bystander"}`).want(`{"status": "running", "lostLeases": 0, "open": ["0 call slow"]}`)
	})
}

// A suspect's partition may be down for long. The worker must not stay idle for its sake, while other partitions have work.
func TestAWorkerIsNotKeptFreeForASuspectWhoseHomeDoesNotAnswer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var cases all
		defer cases.Wait()
		for name, unanswered := range map[string]func(*api.Probation) bool{
			"begin": (*api.Probation).GetBegin, "survived": (*api.Probation).GetSurvived,
		} {
			cases.run(t, name, func(t *testing.T) {
				user := client{s, t, newPlace(c)}
				suspect(c, user, 2, `{"op": "call", "name": "suspect", "hang": true, "timeoutMs": 600000}`, "suspect")
				user.begin(`resume {"run": "suspect"}`).value()
				var withheld atomic.Bool
				p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) (lose bool) { return false })
				p.withhold.Store(new(func(cmd *api.Command) bool {
					withhold := len(cmd.Effects) == 1 && unanswered(cmd.Effects[0].GetProbation())
					withheld.CompareAndSwap(false, withhold)
					return withhold
				}))
				worker := client{s, t, with(user.options, "addr", p.addr)}.begin("work")
				eventually(t, "the worker to tell of the probation", withheld.Load)
				user.begin(`execute {"run": "bystander", "steps": [{"op": "call", "name": "quick"}]}`).want(`"ok"`)
				worker.stop()
			})
		}
	})
}

// A worker that never let in more than a few would take minutes over the thousands that can be lost together.
func TestAWorkerBeginsWithAFewSuspectsAndLetsInMoreAsThoseSurvive(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		var mu sync.Mutex
		var begun, crowded, survived int
		var answers firstReplies
		amongFew := map[string]bool{}
		p := startProxy(t, c.Nodes[0].Addr, func(cmd *api.Command) (lose bool) {
			mu.Lock()
			defer mu.Unlock()
			if !answers.lose(cmd) { // It has been counted, and was sent again.
				return false
			}
			for _, effect := range cmd.Effects {
				switch told := effect.GetProbation(); {
				case told.GetSurvived():
					survived++
					delete(amongFew, told.Hold.RunId)
				case told.GetCrowded():
					begun, crowded = begun+1, crowded+1
				case told.GetBegin():
					begun, amongFew[told.Hold.RunId] = begun+1, true
				}
			}
			if len(amongFew) > api.ProbationsAtOnce || begun > api.ProbationsAtOnce+2*survived {
				t.Errorf("%d runs have begun, %d are among the few, and %d have survived", begun, len(amongFew), survived)
			}
			return false
		})
		user := client{startSubject(t, sdk), t, newPlace(c)}
		ids := make([]string, 6*api.ProbationsAtOnce)
		for i := range ids {
			ids[i] = fmt.Sprint("{r}/", i)
		}
		suspect(c, user, 1, `{"op": "call", "name": "slow", "hang": true, "timeoutMs": 600000}`, ids...)
		for _, id := range ids {
			user.begin(`resume {"run": %q}`, id).value()
		}
		client{user.subject, t, with(user.options, "addr", p.addr)}.begin("work")
		eventually(t, "all probations to begin", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return survived >= len(ids)
		})
		if crowded == 0 {
			t.Error("no run was let in beyond the few")
		}
	})
}

func TestAWorkerKeepsOnlySoMuchAbandonedCode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := user.begin("work")
		const deaf = `{"op": "call", "name": "stuck", "deaf": true, "timeoutMs": 1, "maxAttempts": 1}`
		const half = api.MaxAbandonedAttempts / 2
		var runs []call
		for i := range half {
			runs = append(runs, user.begin(`execute {"run": "%d", "steps": [%s]}`, i, deaf))
		}
		for _, run := range runs {
			run.want(`error {"message": "~took longer"}`)
		}
		before := len(worker.told())
		user.begin(`start {"run": "one more", "steps": [%s]}`, deaf).value()
		eventually(t, "the step to be put off", func() bool { return user.begin(`describe {"run": "one more"}`).value().(object)["status"] == "waiting" })
		user.begin(`execute {"run": "other", "steps": [{"op": "call", "name": "other"}]}`).want(`"ok"`)
		if slices.ContainsFunc(worker.told()[before:], func(l line) bool { return l.Event == "called stuck" }) {
			t.Error("the call was made once more")
		}
	})
}
