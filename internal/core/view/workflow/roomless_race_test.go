package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// raceEnding is a branch "0.1" that wins a race.
type raceEnding struct {
	name string
	// waits are sent while there is room. The last of them lets go of the run.
	waits []placed
	// end ends a wait, unless that is left to a minute's passing.
	end func(c *cluster, parent string)
	// rest follows without room.
	rest []placed
}

type placed struct {
	at  string
	cmd *api.Command
}

func raceEndings(kid string) []raceEnding {
	abort := func(c *cluster, parent string) { c.signal(parent, "abort", "") }
	join := &api.Command{Step: &api.Step{Name: "inner", Kind: api.StepKind_STEP_KIND_JOIN}}
	inner := []placed{{"0.1/0.0/1", win()}, {"0.1/0", join}, {"0.1/1", win()}}
	other := in(third, "other")
	return []raceEnding{
		{"a sleep", []placed{{"0.1/0", sleep(minute)}}, nil, []placed{{"0.1/1", win()}}},
		{"a signal", []placed{{"0.1/0", signalOr("abort", retention)}}, abort, []placed{{"0.1/1", win()}}},
		{"an inner sleep", []placed{{"0.1/0.1/0", sleep(retention)}, {"0.1/0.0/0", sleep(minute)}}, nil, inner},
		{"an inner signal", []placed{{"0.1/0.1/0", sleep(retention)}, {"0.1/0.0/0", signalOr("abort", retention)}}, abort, inner},
		{
			"a sleep, and a signal to the child", []placed{{"0.1/0", sleep(minute)}}, nil,
			[]placed{{"0.1/1", sending(commit("tell"), &api.Signal{RunId: kid, Name: "last call"})}, {"0.1/2", win()}},
		},
		{
			"another child's end", []placed{{"0.1/0", childWithKey(other, "b")}, {"0.1/1", wait("await", &api.Wait{ChildRunId: other})}},
			func(c *cluster, _ string) { c.control(other, terminate) }, []placed{{"0.1/2", win()}},
		},
	}
}

// Branches that need room send their steps at random points among those of the branch that wins.
func TestARaceIsDecidedWithoutRoomWhateverEndsItAndStandsBesideIt(t *testing.T) {
	kid := in(site, "kid")
	for seed := range 120 {
		random, endings := rand.New(rand.NewPCG(uint64(seed), 0)), raceEndings(kid)
		ending := endings[seed%len(endings)]
		t.Run(fmt.Sprint(ending.name, ", seed ", seed), func(t *testing.T) {
			c := newCluster(t)
			c.limitKey("a", 1)
			parent := c.beginWithKey(in(home, "parent"), "a")
			parent.startAndAwait(0, childWithKey(kid, "a"))
			var beside []placed
			for i := range 1 + random.IntN(3) {
				branch := fmt.Sprint("0.", i+2)
				parent.step(branch+"/0", sleep(minute))
				beside = append(beside, []placed{
					{branch + "/1", readingTheTime()}, {branch + "/1", child(in(site, branch))}, {branch + "/1.0/0", opening("work")},
					{branch + "/1", opening("work")}, {branch + "/1", commit("add", add(in(home, "n")))},
				}[random.IntN(5)])
			}
			for i, step := range ending.waits {
				if i == len(ending.waits)-1 {
					step.cmd = yielding(step.cmd)
				}
				parent.step(step.at, step.cmd)
			}
			c.letHeldRunsTell()
			c.takeAt(kid).step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
			if c.pass(minute); ending.end != nil {
				ending.end(c, parent.id())
			}
			c.letHeldRunsTell()
			parent = c.takeAt(parent.id())
			for _, step := range ending.rest {
				for range random.IntN(3) {
					work := beside[random.IntN(len(beside))]
					got := parent.step(work.at, proto.CloneOf(work.cmd))
					want(t, "the parent is taken away before "+step.at, got.Yielded, false)
					want(t, "work is done without room", got.RetryNow || got.Event != nil, false)
				}
				parent.step(step.at, step.cmd)
			}
			c.wantFate(kid, "cancel")
		})
	}
}
