package conformance

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// withActivations gives a client whose activations are changed on their way, so that no history has to be filled.
func withActivations(t *testing.T, c *cluster.Cluster, user client, change func(*api.Activation)) client {
	f := startFronts(t, c, frontRules{onAnswer: func(_ *api.Call, answer *api.Answer) verdict {
		if reply := new(api.Reply); reply.UnmarshalVT(answer.Reply) == nil && len(reply.Results) > 0 {
			for _, activation := range reply.Results[0].GetClaim().GetRuns() {
				change(activation)
				answer.Reply = api.Encode(reply)
			}
		}
		return passOn
	}})
	return client{user.subject, t, with(user.options, "addr", f.first)}
}

func TestAWorkerFollowsWhatAnActivationSaysOfAFullHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		worker := withActivations(t, c, user, func(a *api.Activation) { a.RefuseNewCalls = true }).begin("work")
		user.begin(`start {"run": "refused", "steps": [{"op": "echo", "name": "charge", "value": "made"}]}`).value()
		awaitBlocked(user, "refused", "too_large")
		user.begin(`cancel {"run": "refused"}`).value()
		user.begin(`result {"run": "refused"}`).want(`error {"is": "canceled"}`)
		worker.stop()

		// The bug has the run replayed by the next edition, which gets the failure only if it asks for it.
		const steps = `[{"op": "decline", "name": "charge", "value": "funds", "catch": true}, {"op": "bug"}]`
		worker = user.begin("work")
		user.begin(`start {"run": "apart", "steps": %s}`, steps).value()
		awaitBlocked(user, "apart", "panic")
		worker.stop()
		worker = withActivations(t, c, user, func(a *api.Activation) {
			for _, event := range a.History {
				if event.Failure != nil {
					event.Failure, event.ResultApart = &api.Failure{Message: "(kept apart)"}, 1
				}
			}
		}).begin(`work {"edition": 1}`)
		got := user.begin(`result {"run": "apart"}`).value()
		worker.stop()
		worker = user.begin(`work {"edition": 1}`)
		if whole := user.begin(`execute {"run": "whole", "steps": %s}`, steps).value(); got != whole {
			t.Errorf("a failure that is kept apart is replayed as %v, and was %v", got, whole)
		}
		worker.stop()
	})
}

// Home knows a full history by the words of a refusal, so no worker may change those, even with a codec.
func TestAFullHistoryBlocksItsRunUnderTheWorkersOfEachRelease(t *testing.T) {
	t.Parallel()
	fill := strings.Repeat(`{"op": "wait"}, `, 9)
	lastSteps := map[string]string{
		"call":   `{"op": "call", "name": "charge"}`,
		"sleep":  `{"op": "sleep", "name": "nap", "ms": 1}`,
		"remote": `{"op": "commit", "name": "book", "steps": [{"op": "swap", "key": "{d}/booked"}]}`,
	}
	eachSDK(t, func(t *testing.T, sdk string) {
		for _, s := range []*subject{startSubject(t, sdk), startReleasedSubject(t, process.LastRelease, sdk)} {
			user := userOf(t, s, clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 2}))
			user.options = with(user.options, "secret", strings.Repeat("k", 32))
			worker := user.begin("work")
			for name, last := range lastSteps {
				run := "{a}/" + name
				refund := fmt.Sprintf(`{"op": "compensate", "steps": [{"op": "add", "name": "refund", "key": "{d}/%s", "by": 1}]}`, name)
				user.begin(`start {"run": %q, "steps": [%s, %s%s]}`, run, refund, fill, last).value()
				for i := range 9 {
					playText(t, fmt.Sprintf(`describe {"run": %q} ~> {"open": ["%d wait nudge"]}`, run, i), user, user)
					user.begin(`signal {"run": %q, "value": %q}`, run, strings.Repeat("x", 1_000_000)).value()
				}
				awaitBlocked(user, run, "too_large")
				user.begin(`add {"key": "{d}/%s", "by": 10}`, name).want("10")
				user.begin(`cancel {"run": %q}`, run).value()
				user.begin(`result {"run": %q}`, run).want(`error {"is": "canceled"}`)
				user.begin(`add {"key": "{d}/%s", "by": 10}`, name).want("21")
			}
			worker.stop()
			user.begin(`add {"key": "{d}/booked", "by": 10}`).want("10")
			if keys := worker.keysOf("charge"); len(keys) > 0 {
				t.Errorf("the call that had no room was made under %q", keys)
			}
		}
	})
}
