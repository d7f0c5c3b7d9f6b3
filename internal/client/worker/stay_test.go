package worker_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"keelson.dev/keelson"
)

// longHistory is enough steps for a run to stay in its worker.
const longHistory = 64

// conversation takes some steps, and then answers signals with a call each, until one says "end".
type conversation struct {
	steps              int
	activations, calls atomic.Int32
	// left gets the id of each run that leaves the worker's memory.
	left chan string
}

func (c *conversation) code(run *keelson.Run, _ string) (said string, _ error) {
	c.activations.Add(1)
	if c.left != nil {
		defer func() { c.left <- run.ID() }()
	}
	for range c.steps {
		run.Now()
	}
	for {
		word, err := answer.Wait(run, keelson.Forever)
		if err != nil || word == "end" {
			return said, err
		}
		if word, err = charge(run, &c.calls, word); err != nil {
			return "", err
		}
		said += word
	}
}

// say sends each word once the run waits for it.
func (s site) say(id string, words ...string) {
	for _, word := range words {
		s.until(id, waiting)
		check(s.t, errorOf(answer.Send(s.t.Context(), s.client, id, word)))
	}
}

func TestARunWithALongHistoryIsNotReplayedAtEachSignal(t *testing.T) {
	t.Parallel()
	s, c := newSite(t), &conversation{steps: longHistory}
	s.serve(keelson.WorkerOptions{}, c.code)
	s.start("r", "")
	s.say("r", "a", "b", "c", "d", "e", "f", "g", "end")
	want(t, "result", s.await("r"), "abcdefg")
	if n := c.activations.Load(); n > 4 { // A starved worker may lose its lease.
		t.Errorf("eight signals took %d activations", n)
	}
}

// The children have the parent's workflow, and so would have its limit.
func TestAParentWithALongHistoryIsNotReplayedForEachChildUnlessThatNeedsItsRoom(t *testing.T) {
	t.Parallel()
	const children = 12
	for _, limited := range []bool{false, true} {
		s := newSite(t)
		if limited {
			check(t, flow.SetLimit(t.Context(), s.client, keelson.Limit{Concurrency: 1}))
		}
		var activations atomic.Int32
		s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, input string) (all string, _ error) {
			if input != "" {
				return input, nil
			}
			activations.Add(1)
			for range longHistory {
				run.Now()
			}
			for i := range children {
				child, err := flow.StartChild(run, "child", fmt.Sprint("kid", i), "x")
				if err != nil {
					return "", err
				}
				result, err := child.Wait(run)
				if all += result; err != nil {
					return "", err
				}
			}
			return all, nil
		})
		s.start("r", "")
		want(t, "result", s.await("r"), strings.Repeat("x", children))
		if n := activations.Load(); !limited && n > 4 { // A starved worker may lose its lease.
			t.Errorf("%d children took %d activations", children, n)
		}
	}
}

// untilStaying returns once the run waits in a worker. A starved worker may lose its lease, and a signal then brings the run back.
func (s site) untilStaying(id string) {
	s.t.Helper()
	for tries := 0; s.until(id, waiting).Worker == ""; tries++ {
		if tries == 5 {
			s.t.Fatalf("run %q leaves its worker at every wait", id)
		}
		s.say(id, "")
	}
}

func TestTheRunThatHasStayedLongestMakesRoom(t *testing.T) {
	t.Parallel()
	s, c := newSite(t), &conversation{steps: longHistory}
	s.serve(keelson.WorkerOptions{MaxRuns: 4}, c.code)
	for _, id := range []string{"old", "new"} {
		s.start(id, "")
		s.untilStaying(id)
	}
	s.until("old", func(info keelson.RunInfo) bool { return waiting(info) && info.Worker == "" })
	for _, id := range []string{"old", "new"} {
		s.say(id, id, "end")
		want(t, "result", s.await(id), id)
	}
}

func TestARunThatStaysObeysItsOperatorAndLetsItsWorkerStop(t *testing.T) {
	t.Parallel()
	s, c := newSite(t), &conversation{steps: longHistory, left: make(chan string, 100)}
	stop := s.serve(keelson.WorkerOptions{StopTimeout: keelson.Forever}, c.code)
	s.start("r", "")
	s.until("r", waiting)
	check(t, s.client.PauseRun(t.Context(), "r", "to look"))
	<-c.left
	check(t, s.client.ResumeRun(t.Context(), "r"))
	s.say("r", "a")
	s.until("r", waiting)
	stop()
	s.serve(keelson.WorkerOptions{}, c.code)
	s.say("r", "b")
	s.until("r", waiting)
	check(t, s.client.CancelRun(t.Context(), "r", "enough"))
	s.until("r", func(info keelson.RunInfo) bool { return info.Status == keelson.RunCanceled })
}

// The CPU is that of the whole process, with its nodes. Run it with -benchtime=25x, so that the short history stays short.
func BenchmarkASignal(b *testing.B) {
	cpu := func() float64 {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
	}
	for _, steps := range []int{10, 2000} {
		b.Run(fmt.Sprint(steps, " steps"), func(b *testing.B) {
			s, waits := newSite(b), make(chan struct{}, 1)
			s.serve(keelson.WorkerOptions{Observe: func(e keelson.StepEvent) {
				if e.Phase == keelson.StepWaiting {
					waits <- struct{}{}
				}
			}}, (&conversation{steps: steps}).code)
			s.start("r", "")
			<-waits
			before := cpu()
			for b.Loop() {
				check(b, errorOf(answer.Send(b.Context(), s.client, "r", "x")))
				<-waits
			}
			b.ReportMetric((cpu()-before)/float64(b.N), "cpu-µs/op")
		})
	}
}
