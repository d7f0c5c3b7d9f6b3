package conformance

import (
	"slices"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

func TestABranchsStepWaitsForRoomWhileOtherBranchesGoOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for _, op := range []string{"race", "parallel"} {
			for _, kind := range []string{"call", "add"} {
				t.Run(op+" "+kind, func(t *testing.T) { stepBesideAChildWithTheRoom(t, c, client{s, t, newPlace(c)}, op, kind) })
			}
		}
	})
}

// wakeBesideAChildWithTheRoom wakes two branches at once while a child has the only room. One ends, and the other comes to a step.
func wakeBesideAChildWithTheRoom(t *testing.T, c *cluster.Cluster, user client, before, op, kind string) (worker call) {
	operator, err := keelson.Connect(t.Context(), keelson.Options{Addr: c.Nodes[0].Addr, Namespace: user.options["namespace"].(string)})
	check(t, err)
	defer operator.Close()
	check(t, keelson.NewWorkflow[any, any]("script").SetLimit(t.Context(), operator, keelson.Limit{Concurrency: 1}))
	awaitWaits := func(id string, waits int) {
		eventually(t, "the waits of "+id, func() bool {
			run, _ := operator.DescribeRun(t.Context(), id)
			return run.Status == keelson.RunWaiting && len(run.OpenSteps) == waits
		})
	}
	worker = user.begin("work")
	user.begin(`start {"run": "r", "steps": [%s{"op": %q, "name": "all", "branches": [[{"op": "wait"}], `+
		`[{"op": "wait"}, {"op": %q, "name": "report", "key": "n", "by": 1}, {"op": "wait"}], `+
		`[{"op": "child", "name": "kid", "run": "kid", "steps": [{"op": "wait"}]}]]}]}`, before, op, kind).value()
	awaitWaits("r", 3)
	awaitWaits("kid", 1)
	worker.stop()
	user.begin(`signal {"run": "r", "value": "go"}`).value()
	user.begin(`signal {"run": "r", "value": "go"}`).value()
	return user.begin("work")
}

func awaitsRoom(run *keelson.RunInfo) bool {
	return run.Status == keelson.RunWaiting && slices.ContainsFunc(run.OpenSteps, func(o keelson.OpenStep) bool { return o.Name == "report" })
}

func stepBesideAChildWithTheRoom(t *testing.T, c *cluster.Cluster, user client, op, kind string) {
	defer wakeBesideAChildWithTheRoom(t, c, user, "", op, kind).stop()
	if op == "parallel" {
		awaitRun(t, c, user, "the step's wait for room", awaitsRoom)
		user.begin(`signal {"run": "r", "value": "go"}`).value()
		user.begin(`signal {"run": "kid", "value": "go"}`).value()
	}
	awaitRun(t, c, user, "the parent's end", func(run *keelson.RunInfo) bool { return run.Status == keelson.RunCompleted })
}

func TestATimeOutStrikesWithoutRoomBesideABranchThatSleepsAgain(t *testing.T) {
	timeOutBeside(t, `{"op": "sleep", "name": "again", "ms": 3600000}`)
}

func TestATimeOutStrikesWithoutRoomBesideABranchThatReadsTheTime(t *testing.T) {
	timeOutBeside(t, `{"op": "now"}`)
}

// timeOutBeside races a child that has the room against a deadline of two sleeps, and a branch that naps before some step.
func timeOutBeside(t *testing.T, step string) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		operator, err := keelson.Connect(t.Context(), keelson.Options{Addr: c.Nodes[0].Addr, Namespace: user.options["namespace"].(string)})
		check(t, err)
		defer operator.Close()
		check(t, keelson.NewWorkflow[any, any]("script").SetLimit(t.Context(), operator, keelson.Limit{Concurrency: 1}))
		defer user.begin("work").stop()
		user.begin(`start {"run": "r", "steps": [{"op": "race", "name": "all", "branches": [`+
			`[{"op": "sleep", "name": "nap", "ms": 1000}, %s], `+
			`[{"op": "sleep", "name": "deadline", "ms": 2000}, {"op": "sleep", "name": "grace", "ms": 500}], `+
			`[{"op": "child", "name": "kid", "run": "kid", "steps": [{"op": "wait"}]}]]}]}`, step).value()
		awaitRun(t, c, user, "the parent's end", func(run *keelson.RunInfo) bool { return run.Status == keelson.RunCompleted })
	})
}
