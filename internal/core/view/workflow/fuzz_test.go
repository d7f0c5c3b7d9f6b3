package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// FuzzWork plays a script of the costliest things that can be done to runs: large values, wide and deep trees, and many
// waiters. Each action is three bytes: what to do, to which run, and how much of it. Refusals are fine. But no entry
// may overrun its budget, no row may outgrow its bound, and the messages that are left for later must come to an end.
func FuzzWork(f *testing.F) {
	for i := range byte(len(costlyActions)) {
		f.Add([]byte{i, 0, 200, (i + 5) % byte(len(costlyActions)), 0, 30, i % 4, 0, 0})
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		c := newCluster(t)
		s := &costlyScript{cluster: c, w: c.worker(home, longLease)}
		s.runs = []*held{s.w.begin("root")}
		c.do(&api.Put{Key: in(home, "large"), Value: []byte(largest)})
		c.do(&api.Put{Key: in(site, "large"), Value: []byte(largest)})
		const longest = 8 * 3
		for script = script[:min(len(script), longest)]; len(script) >= 3; script = script[3:] {
			costlyActions[int(script[0])%len(costlyActions)](s, s.runs[int(script[1])%len(s.runs)], int(script[2]))
		}
		c.settle()
		c.pass(2 * retention)
		c.settle()
		// The end of a run with many followers is the costliest item. An entry here has one command, or one batch.
		if most := state.PhaseWork + (api.MaxFollowers+32)*mib; c.mostWork > most {
			t.Fatalf("an entry did %d bytes of work, want at most %d", c.mostWork, most)
		}
		want(t, "backlogs left", c.rows(state.Backlogs, state.Backlogs+1), 0)
	})
}

type costlyScript struct {
	*cluster
	w    *worker
	runs []*held
	// ids counts the run ids that it has made up.
	ids int
}

func (s *costlyScript) newID() string {
	s.ids++
	return in(home, fmt.Sprint("run", s.ids))
}

// claim adds the runs that are ready to the script's, and returns the last of those.
func (s *costlyScript) claim() *held {
	for _, result := range s.try(s.w.claimCommand(api.MaxPage)).Results {
		for _, a := range result.GetClaim().Runs {
			s.runs = append(s.runs, &held{s.cluster, a})
		}
	}
	return s.runs[len(s.runs)-1]
}

// inBranches tries the same steps in so many branches of a run.
func inBranches(h *held, branches int, steps func() []*api.Command) {
	for branch := range branches {
		for i, step := range steps() {
			h.try(fmt.Sprintf("0.%d/%d", branch, i), step)
		}
	}
}

func (s *costlyScript) childAndWait() []*api.Command {
	id := s.newID()
	return []*api.Command{child(id), awaitChild(id)}
}

var costlyActions = []func(s *costlyScript, h *held, n int){
	// The first four end a run.
	func(s *costlyScript, h *held, _ int) { s.tryEffect(h.finishing(largest)) },
	func(s *costlyScript, h *held, _ int) {
		s.tryEffect(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte(largest)}})
	},
	func(s *costlyScript, h *held, _ int) {
		s.tryEffect(&api.Control{RunId: h.id(), Action: cancel, Reason: strings.Repeat("r", api.MaxTextBytes)})
	},
	func(s *costlyScript, h *held, _ int) { s.tryEffect(&api.Control{RunId: h.id(), Action: terminate}) },
	// A wide tree, and a deep one.
	func(s *costlyScript, h *held, n int) {
		inBranches(h, n, s.childAndWait)
		s.claim()
	},
	func(s *costlyScript, h *held, n int) {
		for range 2 * n {
			inBranches(h, 1, s.childAndWait)
			h = s.claim()
		}
	},
	// Many runs that wait for one, and many waits of one run for a large result.
	func(s *costlyScript, h *held, n int) {
		for range n % (api.MaxFollowers + 2) {
			s.do(&api.Start{RunId: s.newID(), Workflow: flow})
			s.claim().try("0", awaitChild(h.id()))
		}
	},
	func(s *costlyScript, h *held, n int) {
		id := s.newID()
		s.do(&api.Start{RunId: id, Workflow: flow})
		awaited := s.claim()
		inBranches(h, n, func() []*api.Command { return []*api.Command{awaitChild(id)} })
		s.tryEffect(awaited.finishing(largest))
	},
	// Many steps that another partition refuses over a large key.
	func(s *costlyScript, h *held, n int) {
		inBranches(h, n, func() []*api.Command {
			return []*api.Command{commit("swap", &api.Put{Key: in(site, "large"), IfVersion: new(uint64(0))})}
		})
		s.settle()
	},
	// A step that sends many effects, each of which reads much.
	func(s *costlyScript, h *held, n int) {
		sent := times(n, func(i int) proto.Message {
			return []proto.Message{add(in(home, "large")), &api.Signal{RunId: s.runs[i%len(s.runs)].id(), Name: "s"}}[i%2]
		})
		h.try("0", sending(commit("send"), sent...))
	},
	// Many large signals from other runs, which no limit refuses.
	func(s *costlyScript, h *held, n int) {
		s.do(&api.Start{RunId: s.newID(), Workflow: flow})
		sender := s.claim()
		for i := range n / 8 {
			sender.try(fmt.Sprint(i), sending(commit("send"), &api.Signal{RunId: h.id(), Name: "s", Payload: []byte(largest)}))
		}
	},
	// A full history, and many forks of it.
	func(s *costlyScript, h *held, n int) {
		for i := range fitting {
			h.try(fmt.Sprint(i), call("call", largest))
		}
		s.tryEffect(&api.Control{RunId: h.id(), Action: pause})
		s.together(times(n/32+1, func(int) *api.Command { return alone(&api.Fork{RunId: h.id(), NewRunId: s.newID(), FromStep: fitting}) })...)
	},
	// A large row.
	func(_ *costlyScript, h *held, n int) {
		inBranches(h, n/4, func() []*api.Command {
			cmd := retry(strings.Repeat("n", api.MaxNameBytes), second)
			cmd.Step.Retry.Error = strings.Repeat("e", api.MaxTextBytes)
			return []*api.Command{cmd}
		})
	},
	// A worker that lets go of all its runs, and claims them again.
	func(s *costlyScript, _ *held, _ int) {
		s.w.giveUp()
		s.pass(second)
		s.w = s.worker(home, longLease)
		s.claim()
	},
}
