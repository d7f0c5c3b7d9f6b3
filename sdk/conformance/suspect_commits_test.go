package conformance

import (
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// Home could otherwise not know of a branch whose commit kills each worker. The front says that the run is such a suspect.
func TestASuspectsCommitsInBranchesAreOpenedFirst(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	eachSDK(t, func(t *testing.T, sdk string) {
		var opened [2]atomic.Bool
		f := startFronts(t, c, frontRules{onAnswer: func(call *api.Call, answer *api.Answer) verdict {
			cmd, reply := new(api.Command), new(api.Reply)
			if cmd.UnmarshalVT(call.Command) != nil || reply.UnmarshalVT(answer.Reply) != nil {
				return hangUp
			}
			for _, result := range reply.Results {
				for _, run := range result.GetClaim().GetRuns() {
					run.OpenCommitsFirst = true
					answer.Reply = api.Encode(reply)
				}
			}
			if step := cmd.Step; step.GetName() == "render" {
				branch := &opened[step.Place.Branch[len("0.")]-'0']
				if step.Retry.GetPostponed() {
					branch.Store(true)
				} else if !branch.Load() {
					t.Errorf("the commit in the branch %s was not opened first", step.Place.Branch)
				}
			}
			return passOn
		}})
		user := client{startSubject(t, sdk), t, with(newPlace(c), "addr", f.first)}
		worker := user.begin("work")
		user.begin(`execute {"run": "r", "steps": [%s]}`, parallel(2, `{"op": "add", "name": "render", "key": "n", "by": 1}`)).value()
		user.begin(`get {"key": "n"}`).want(`"2"`)
		worker.stop()
	})
}
