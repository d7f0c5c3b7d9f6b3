package conformance

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// startReleasedSubject is startSubject with an SDK of an earlier release.
func startReleasedSubject(t *testing.T, release process.Release, sdk string) *subject {
	t.Helper()
	if sdk == "go" {
		program, err := release.Program("sdk/conformance/gosubject")
		check(t, err)
		return startProgram(t, sdk, program)
	}
	folder, err := release.TypeScript()
	check(t, err)
	return startProgram(t, sdk, "node", filepath.Join(folder, "dist", "test", "subject.js"))
}

func startReleasedCluster(t *testing.T, release process.Release, nodes int) (c *cluster.Cluster, program string) {
	t.Helper()
	program, err := release.Program(process.Keelson)
	check(t, err)
	return clustertest.Start(t, cluster.Options{Program: program, Nodes: nodes, Partitions: 2}), program
}

// startThisBuild starts a node that is down.
func startThisBuild(t *testing.T, n *cluster.Node) {
	t.Helper()
	var err error
	n.Program, err = process.Program(process.Keelson)
	check(t, err)
	check(t, n.Start(t.Context()))
}

func eachUpgradable(t *testing.T, test func(*testing.T, process.Release)) {
	t.Parallel()
	for _, release := range process.Upgradable {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func raise(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	operate(t, c, "cluster", "upgrade", fmt.Sprint(format.Newest), "--force")
	operate(t, c, "cluster", "wait")
}

// twoSided is a namespace in which the routes {a} and {d} lie in different halves of the slots.
const twoSided = "saved"

func userOf(t *testing.T, s *subject, c *cluster.Cluster) client {
	return client{s, t, with(newPlace(c), "namespace", twoSided)}
}

// leaveWork has a release's SDK leave runs in every state, and data of every kind. It returns the worker, which it has killed.
func leaveWork(t *testing.T, c *cluster.Cluster, release process.Release, sdk string) (worker call) {
	user := userOf(t, startReleasedSubject(t, release, sdk), c)
	worker = userOf(t, startReleasedSubject(t, release, sdk), c).begin(`work {"value": "stuck"}`)
	playBeside(worker, "testdata/upgrade/under-way", user)
	check(t, worker.Kill())
	play(t, "testdata/upgrade/at-rest", user, user)
	return worker
}

// playBeside plays a story whose events are those of a worker which is already running.
func playBeside(worker call, file string, user client) {
	for part := range strings.SplitSeq("\n"+readStory(user.t, file), "\nevent ") {
		event, rest, _ := strings.Cut(part, "\n")
		if event != "" {
			worker.awaitEvent(event)
		}
		playText(user.t, rest, user, user)
	}
}

// finishWork checks that no step is repeated, and that the calls which were under way keep their keys.
func finishWork(user client, lost call) {
	user.begin(`terminate {"run": "{a}/ready-2"}`).value() // It leaves the middle of its line.
	worker := user.begin(`work {"edition": 1}`)
	playBeside(worker, "testdata/upgrade/afterwards", user)
	worker.stop()
	for _, label := range []string{"stuck", "flaky"} {
		if before, after := slices.Compact(lost.keysOf(label)), slices.Compact(worker.keysOf(label)); len(before) != 1 || !slices.Equal(before, after) {
			user.t.Errorf("the call %q had the keys %q, and now has %q", label, before, after)
		}
	}
	if again := worker.keysOf("paid"); len(again) > 0 {
		user.t.Errorf("%d recorded calls were made again", len(again))
	}
}

func TestTheBackupOfEachReleaseRestoresAndItsWorkGoesOn(t *testing.T) {
	t.Parallel()
	for _, release := range []process.Release{process.Format1, process.Format5, process.Format9, process.Format12, process.Format13} {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			eachFullSDK(t, func(t *testing.T, sdk string) {
				old, program := startReleasedCluster(t, release, 1)
				lost, backup := leaveWork(t, old, release, sdk), filepath.Join(t.TempDir(), "backup")
				if out, err := exec.CommandContext(t.Context(), program, "backup", backup, "--addr", old.Nodes[0].Addr).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
				check(t, old.Nodes[0].Kill())

				c := clustertest.Start(t, cluster.Options{Empty: true})
				operate(t, c, "restore", backup, "--replicas", "3", "--nodes", c.Nodes[0].Addr+","+c.Nodes[1].Addr+","+c.Nodes[2].Addr)
				operate(t, c, "workflow", "release", "--namespace", twoSided)
				finishWork(client{startSubject(t, sdk), t, object{"addr": c.Nodes[0].Addr, "namespace": twoSided}}, lost)
				check(t, cluster.CheckLogs(c.All()))
			})
		})
	}
}

func TestEachReleasesFolderOpensAfterAKillAndTheLastSDKsFinishItsWorkAfterTheRaise(t *testing.T) {
	eachUpgradable(t, openAfterAKill)
}

func openAfterAKill(t *testing.T, release process.Release) {
	eachFullSDK(t, func(t *testing.T, sdk string) {
		c, _ := startReleasedCluster(t, release, 1)
		lost := leaveWork(t, c, release, sdk)
		check(t, c.Nodes[0].Kill())
		startThisBuild(t, c.Nodes[0])
		raise(t, c)
		finishWork(userOf(t, startReleasedSubject(t, process.LastRelease, sdk), c), lost)
		check(t, cluster.CheckLogs(c.All()))
	})
}

func TestOldAndNewSDKsWorkSideBySideThroughAnUpgrade(t *testing.T) {
	eachUpgradable(t, upgradeUnderOldAndNewSDKs)
}

func upgradeUnderOldAndNewSDKs(t *testing.T, release process.Release) {
	c, _ := startReleasedCluster(t, release, 3)
	var users []client
	var workers []call
	for sdk := range fullSDKs {
		users = append(users, userOf(t, startSubject(t, sdk), c), userOf(t, startReleasedSubject(t, process.LastRelease, sdk), c))
	}
	lasting := len(users)
	for sdk := range fullSDKs {
		oldest := process.Format9 // These nodes serve no earlier SDK.
		if release == process.Format13 {
			oldest = process.Format12 // Nor any earlier worker in this format.
		}
		users = append(users, userOf(t, startReleasedSubject(t, oldest, sdk), c))
	}
	for _, user := range users {
		workers = append(workers, user.begin("work"))
	}
	retireOldestSDKs := func() { // The raise would refuse them.
		for _, worker := range workers[lasting:] {
			worker.stop()
		}
		users = users[:lasting]
	}
	restart := func(i int) func() {
		return func() {
			check(t, c.Nodes[i].Terminate())
			startThisBuild(t, c.Nodes[i])
			operate(t, c, "cluster", "wait")
		}
	}
	const swap = `{"op": "commit", "name": "swap", "steps": [{"op": "swap", "key": "busy"}]}`
	const child = `{"op": "child", "name": "child", "run": "SELF/child", "steps": [{"op": "call", "name": "pay"}, ` + swap + `]}`
	runs := 0
	for _, change := range []func(){restart(0), restart(1), restart(2), retireOldestSDKs, func() { raise(t, c) }, func() {}} {
		var calls []call
		for i := range 40 {
			runs++
			calls = append(calls, users[i%len(users)].begin(`execute {"run": "%d", "steps": [%s, {"op": "sleep", "name": "nap", "ms": %d}, %s]}`, runs, swap, 1+i*20, child))
		}
		calls[0].value() // The others are under way.
		change()
		for _, k := range calls[1:] {
			k.value()
		}
	}
	for i, user := range users {
		user.begin(`get {"key": "busy"}`).want(fmt.Sprintf(`"%d"`, 2*runs))
		workers[i].stop()
	}
	check(t, cluster.CheckLogs(c.All()))
}

func TestTransactionsOnSeveralBusyKeysWorkWithNodesOfFormat5(t *testing.T) {
	t.Parallel()
	c, _ := startReleasedCluster(t, process.Format5, 1)
	eachFullSDK(t, func(t *testing.T, sdk string) {
		const a, b, rounds = `{"op": "swap", "key": "{r}/a"}`, `{"op": "swap", "key": "{r}/b"}`, 12
		user := client{startSubject(t, sdk), t, newPlace(c)}
		var calls []call
		for range rounds {
			for _, steps := range []string{a + "," + b, b + "," + a, a, b} {
				calls = append(calls, user.begin(`transact {"steps": [%s]}`, steps))
			}
		}
		for _, k := range calls {
			k.value()
		}
		for _, key := range []string{"{r}/a", "{r}/b"} {
			user.begin(`get {"key": %q}`, key).want(fmt.Sprintf(`"%d"`, 3*rounds))
		}
	})
}

func TestSearchesAreRefusedUntilTheRaiseAndThenFindTheRunsOfFormat5(t *testing.T) {
	t.Parallel()
	c, _ := startReleasedCluster(t, process.Format5, 1)
	check(t, c.Nodes[0].Kill())
	startThisBuild(t, c.Nodes[0])
	places := map[string]object{}
	for sdk := range sdks {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`start {"run": "old", "steps": []}`).value()
		for _, request := range []string{`search {"tags": {"a": "b"}}`, `countRuns {}`, `bulk {"name": "b", "action": "cancel", "prefix": "o"}`,
			`bulk {"name": "d", "action": "delete", "prefix": "o"}`, `erase {"name": "s", "offset": 0, "epoch": 0}`} {
			user.begin("%s", request).want(`error {"code": "invalid"}`)
		}
		places[sdk] = user.options
	}
	raise(t, c)
	for sdk, place := range places {
		user := client{startSubject(t, sdk), t, place}
		user.begin(`search {"prefix": "o"}`).want(`["old"]`)
		user.begin(`bulk {"name": "b", "action": "terminate", "status": "ready"}`).value()
		user.begin(`bulkResult {"name": "b"}`).want(`"b terminate completed 1"`)
	}
}

func TestAnSDKThatStatesNoRevisionIsRefusedInEveryFormat(t *testing.T) {
	t.Parallel()
	unraised, _ := startReleasedCluster(t, process.Format5, 1)
	check(t, unraised.Nodes[0].Kill())
	startThisBuild(t, unraised.Nodes[0])
	clusters := []*cluster.Cluster{unraised, clustertest.Start(t, cluster.Options{Nodes: 1})}
	eachFullSDK(t, func(t *testing.T, sdk string) {
		for _, c := range clusters {
			for _, release := range []process.Release{process.Format1, process.Format5} {
				user := client{startReleasedSubject(t, release, sdk), t, newPlace(c)}
				user.begin(`get {"key": "k"}`).want(`error {"message": "~this SDK is too old"}`)
			}
			client{startReleasedSubject(t, process.LastRelease, sdk), t, newPlace(c)}.begin(`add {"key": "k", "by": 1}`).want("1")
		}
	})
}

func TestAWorkerOfFormat9EndsBeforeItTakesARun(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`start {"run": "r", "steps": [{"op": "now"}]}`).value()
		old := client{startReleasedSubject(t, process.Format9, sdk), t, user.options}
		old.begin("work").want(`error {"code": "invalid", "message": "~this SDK is too old"}`)
		user.begin(`history {"run": "r"}`).want(`[]`)
		old.begin(`add {"key": "k", "by": 1}`).want("1") // Its client goes on.
	})
}

func TestFormat5RefusesToSetOneBoundSinceThatWouldDropTheOthers(t *testing.T) {
	t.Parallel()
	c, _ := startReleasedCluster(t, process.Format5, 1)
	check(t, c.Nodes[0].Kill())
	startThisBuild(t, c.Nodes[0])
	requests := []string{`limit {"count": 5}`, `retain {"name": "s", "ms": 60000}`}
	var users []client
	for sdk := range sdks {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		for _, request := range requests {
			user.begin("%s", request).want(`error {"code": "invalid", "unknown": false, "message": "~keelson cluster upgrade"}`)
		}
		users = append(users, user)
	}
	raise(t, c)
	for _, user := range users {
		for _, request := range requests {
			user.begin("%s", request).value()
		}
	}
}

func TestWhatTheClusterCannotTakeYetBlocksARunAndDoesNotFailIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	isStep := func(cmd *api.Command) bool { return cmd.Step != nil && cmd.Step.Failure == nil }
	isEnd := func(cmd *api.Command) bool {
		return len(cmd.Effects) == 1 && cmd.Effects[0].GetFinish().GetResult() != nil
	}
	unknown := &api.Error{Code: api.Code_CODE_INVALID, Message: api.UnknownToNode}
	needs := func(f uint32) *api.Error { return &api.Error{Code: api.Code_CODE_INVALID, NeedsFormat: f} }
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		var cases all
		defer cases.Wait()
		for name, test := range map[string]struct {
			refuses func(*api.Command) bool
			with    *api.Error
			blocks  bool
		}{
			"a step on an older node":               {isStep, unknown, true},
			"an end before the raise":               {isEnd, needs(format.Newest + 1), true},
			"a leader that hears of the raise late": {isStep, needs(format.Newest), false},
		} {
			cases.run(t, name, func(t *testing.T) {
				var refusals atomic.Int64
				p := startProxy(t, c.Nodes[0].Addr, func(*api.Command) bool { return false })
				p.answer.Store(new(func(cmd *api.Command, _ *api.Query) *api.Reply {
					if !test.refuses(cmd) {
						return nil
					}
					refusals.Add(1)
					return &api.Reply{Error: test.with}
				}))
				user := client{s, t, with(newPlace(c), "addr", p.addr)}
				worker := user.begin("work")
				user.begin(`start {"run": "r", "steps": [{"op": "add", "name": "a", "key": "n", "by": 1}]}`).value()
				if test.blocks {
					awaitBlocked(user, "r", "mismatch")
				} else {
					eventually(t, "the step to be sent again", func() bool { return refusals.Load() > 2 })
					user.begin(`describe {"run": "r"}`).want(`{"status": "running", "is": ""}`)
				}
				p.answer.Store(nil)
				user.begin(`result {"run": "r"}`).want(`"1"`)
				worker.stop()
			})
		}
	})
}

// The release of format 9 pushed the text "42" without quotes, also for a run.
func TestAKeyedPushOfATextIsTheSameAsThatOfFormat9BeforeTheRaise(t *testing.T) {
	t.Parallel()
	program, err := process.Format9.Program(process.Keelson)
	check(t, err)
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1, Program: program})
	user, err := keelson.Connect(t.Context(), keelson.Options{Addr: c.Nodes[0].Addr})
	check(t, err)
	defer user.Close()
	for key, order := range map[string][]bool{"the older first": {true, false}, "the newer first": {false, true}} {
		for _, isOlder := range order {
			if opts := (keelson.PushOptions{RunID: "r", IdempotencyKey: key}); isOlder {
				_, err = keelson.NewQueue[[]byte]("q").Push(t.Context(), user, []byte("42"), opts)
			} else {
				_, err = keelson.NewQueue[string]("q").Push(t.Context(), user, "42", opts)
			}
			check(t, err)
		}
	}
}
