package conformance

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Python has no pop in a step.
func TestNoCallIsMadeForAPoppedJobThatAnotherConsumerHas(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const take = `{"op": "commit", "name": "take", "steps": [{"op": "take", "route": "depot", "ms": 1}]}`
	eachFullSDK(t, func(t *testing.T, sdk string) {
		subject := startSubject(t, sdk)
		for _, before := range []string{
			take,
			`{"op": "parallel", "name": "all", "branches": [[` + take + `], []]}`,
			take + `, {"op": "add", "name": "refused", "key": "depot", "by": 2, "max": 1, "catch": true}`,
		} {
			user := client{subject, t, newPlace(c)}
			playText(t, fmt.Sprintf(`work
push {"value": "parcel", "route": "depot"}
start {"run": "r", "steps": [%s, {"op": "wait"}, {"op": "call", "name": "deliver"}]}
event waiting nudge
pop -> {"attempt": 2}
signal {"run": "r", "value": "go"}
result {"run": "r"} -> error {"message": "~was not made"}`, before), user, user)
		}
	})
}

// loseJob ends the lease of the namespace's one job, and has another consumer take and ack that.
func loseJob(t *testing.T, c *cluster.Cluster, user client) {
	program, err := process.Program(process.Keelson)
	check(t, err)
	end := exec.CommandContext(t.Context(), program, "queue", "end-lease", "jobs", "--all")
	end.Env = append(os.Environ(), "KEELSON_ADDR="+c.Nodes[0].Addr, fmt.Sprint("KEELSON_NAMESPACE=", user.options["namespace"]))
	if said, err := end.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	playText(t, `pop {"route": "depot", "ms": 60000} -> {"attempt": 2, "lease": "$lease"}
ack {"lease": "$lease"}`, user, user)
}

const takeForLong = `{"op": "commit", "name": "take", "steps": [{"op": "take", "route": "depot", "ms": 600000}]}`

func TestAPoppedJobIsHeldUntilItIsAckedOrReleased(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const fetch = `{"op": "call", "name": "fetch"}`
	const takeOther = `{"op": "commit", "name": "other", "steps": [{"op": "take", "route": "empty"}]}`
	eachFullSDK(t, func(t *testing.T, sdk string) {
		subject := startSubject(t, sdk)
		for name, before := range map[string]string{
			"a branch's call":   `{"op": "parallel", "name": "all", "branches": [[` + list(takeForLong, fetch) + `], []]}`,
			"a call and a join": list(takeForLong, fetch, `{"op": "parallel", "name": "all", "branches": [[`+takeOther+`]]}`),
			"another pop":       list(takeForLong, fetch, takeOther),
			"a write":           list(takeForLong, `{"op": "commit", "name": "note", "steps": [{"op": "put", "key": "k", "value": "v"}]}`),
		} {
			t.Run("after "+name, func(t *testing.T) {
				user := client{subject, t, newPlace(c)}
				worker := user.begin("work")
				defer worker.stop()
				user.begin(`push {"value": "parcel", "route": "depot"}`).value()
				user.begin(`start {"run": "r", "steps": [%s, {"op": "wait"}, {"op": "call", "name": "deliver", "catch": true}, %s]}`, before, fetch).value()
				worker.awaitEvent("waiting nudge")
				loseJob(t, c, user)
				user.begin(`signal {"run": "r", "value": "go"}`).value()
				if got := user.begin(`result {"run": "r"}`).value(); !strings.HasSuffix(fmt.Sprint(got), "go caught:lease_lost ok") {
					t.Errorf("the result is %q", got)
				}
			})
		}
	})
}

func TestALostJobExcusesNoOther(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const takeBriefly = `{"op": "commit", "name": "spare", "steps": [{"op": "take", "route": "yard", "ms": 1}]}`
	const nap, label = `{"op": "sleep", "name": "nap", "ms": 20}`, `{"op": "call", "name": "label", "catch": true}`
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := user.begin("work")
		user.begin(`push {"value": "parcel", "route": "depot"}`).value()
		user.begin(`push {"value": "spare", "route": "yard"}`).value()
		user.begin(`push {"value": "spare", "route": "yard"}`).value()
		user.begin(`start {"run": "r", "steps": [%s]}`,
			list(takeForLong, takeBriefly, takeBriefly, nap, label, label, `{"op": "wait"}`, label, label)).value()
		worker.awaitEvent("waiting nudge")
		worker.stop()
		loseJob(t, c, user)
		defer user.begin("work").stop()
		user.begin(`signal {"run": "r", "value": "go"}`).value()
		if got := user.begin(`result {"run": "r"}`).value(); !strings.HasSuffix(fmt.Sprint(got), "caught:lease_lost ok go caught:lease_lost ok") {
			t.Errorf("the result is %q", got)
		}
	})
}

func TestACallThatHasWaitedForRoomIsNotMadeForALostJob(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		user.begin(`push {"value": "parcel", "route": "depot"}`).value()
		defer wakeBesideAChildWithTheRoom(t, c, user, takeForLong+",", "parallel", "call").stop()
		awaitRun(t, c, user, "the call's wait for room", awaitsRoom)
		loseJob(t, c, user)
		user.begin(`signal {"run": "r", "value": "go"}`).value()
		user.begin(`signal {"run": "kid", "value": "go"}`).value()
		user.begin(`result {"run": "r"}`).want(`error {"message": "~was not made"}`)
	})
}

func TestALostJobExcusesNoOtherOfItsBatch(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const takeBoth = `{"op": "commit", "name": "take", "steps": [{"op": "take", "route": "depot", "ms": 1}, {"op": "take", "route": "depot", "ms": 600000}]}`
	const nap, label = `{"op": "sleep", "name": "nap", "ms": 20}`, `{"op": "call", "name": "label", "catch": true}`
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := user.begin("work")
		user.begin(`push {"value": "parcel", "route": "depot"}`).value()
		user.begin(`push {"value": "parcel", "route": "depot"}`).value()
		user.begin(`start {"run": "r", "steps": [%s]}`, list(takeBoth, nap, label, `{"op": "wait"}`, label, label)).value()
		worker.awaitEvent("waiting nudge")
		worker.stop()
		loseJob(t, c, user)
		defer user.begin("work").stop()
		user.begin(`signal {"run": "r", "value": "go"}`).value()
		user.begin(`result {"run": "r"}`).want(`"caught:lease_lost go caught:lease_lost ok"`)
	})
}

// The last job of the batch is lost only after the ack, which therefore cannot have told of it.
func TestARefusedAckReportsAllLostJobsOfItsBatch(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const tour = `{"op": "tour", "route": "depot", "ms": 20, "catch": true, "steps": [{"ms": 1}, {"ms": 1}, {"ms": 1}, {"ms": 600000}]}`
	const label = `{"op": "call", "name": "label", "catch": true}`
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := user.begin("work")
		for range 4 {
			user.begin(`push {"value": "parcel", "route": "depot"}`).value()
		}
		user.begin(`start {"run": "r", "steps": [%s]}`, list(tour, label, `{"op": "wait"}`, label, label)).value()
		worker.awaitEvent("waiting nudge")
		worker.stop()
		loseJob(t, c, user)
		defer user.begin("work").stop()
		user.begin(`signal {"run": "r", "value": "go"}`).value()
		user.begin(`result {"run": "r"}`).want(`"caught:lease_lost ok go caught:lease_lost ok"`)
	})
}

// A failure's message has room for about 100 names.
func TestALostBatchOfAnySizeFailsOneStep(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	const jobs, label = 250, `{"op": "call", "name": "label", "catch": true}`
	tour := fmt.Sprintf(`{"op": "tour", "route": "depot", "ms": 20, "catch": true, "steps": [%s]}`, list(slices.Repeat([]string{`{"ms": 1}`}, jobs)...))
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		var pushes []call
		for range jobs {
			pushes = append(pushes, user.begin(`push {"value": "parcel", "route": "depot"}`))
		}
		for _, push := range pushes {
			push.value()
		}
		defer user.begin("work").stop()
		user.begin(`execute {"run": "r", "steps": [%s]}`, list(tour, label, label)).want(`"caught:lease_lost ok ok"`)
	})
}

// The fronts make the run's first steps 30 days old, and answer an extension as a queue does that has forgotten the lapse.
func TestAfterAMonthALeaseThatHasEndedIsNotTakenForTheRunsOwnAck(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1})
	f := startFronts(t, c, frontRules{onAnswer: func(_ *api.Call, a *api.Answer) verdict {
		if reply := new(api.Reply); reply.UnmarshalVT(a.Reply) == nil && len(a.Reply) > 0 {
			if reply.Error != nil {
				reply.Error.Message = strings.Replace(reply.Error.Message, "it has run out", "the job has been acknowledged, or never existed", 1)
			}
			for _, result := range reply.Results {
				for _, run := range result.GetClaim().GetRuns() {
					for _, event := range run.History[:min(2, len(run.History))] {
						event.TimeMs -= api.LapseRetention.Milliseconds()
					}
				}
			}
			a.Reply = api.Encode(reply)
		}
		return passOn
	}})
	eachFullSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := user.begin("work")
		user.begin(`push {"value": "parcel", "route": "depot"}`).value()
		user.begin(`start {"run": "r", "steps": [%s, {"op": "call", "name": "fetch"}, {"op": "wait"}, {"op": "call", "name": "deliver"}]}`, takeForLong).value()
		worker.awaitEvent("waiting nudge")
		worker.stop()
		loseJob(t, c, user)
		defer client{user.subject, t, with(user.options, "addr", f.first)}.begin("work").stop()
		user.begin(`signal {"run": "r", "value": "go"}`).value()
		user.begin(`result {"run": "r"}`).want(`error {"message": "~was not made"}`)
	})
}
