package worker

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/transport"
)

// slowHome is a node with one partition that grants everything, and answers after a delay. It counts what it is sent.
type slowHome struct {
	delay time.Duration
	// remoteTime is how long a commit stays open, as if in another partition.
	remoteTime time.Duration
	runs       chan *api.Activation
	stopWorker func()

	mu     sync.Mutex
	counts map[string]int
	// longestGap is between two renewals.
	renewedAt  time.Time
	longestGap time.Duration
	remoteEnds time.Time
}

// withSlowHome runs a worker for the workflow, in simulated time.
func withSlowHome(t *testing.T, h *slowHome, maxRuns int, flow func(*Branch), test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		h.runs, h.counts = make(chan *api.Activation), map[string]int{}
		d, err := driver.Connect(t.Context(), driver.Options{Addrs: []string{"home:1"}, Dial: func(context.Context, string) (*transport.Conn, error) {
			near, far := transport.Pipe()
			go h.serve(t.Context(), far)
			return near, nil
		}})
		must(t, err)
		defer d.Close()
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		h.stopWorker = func() { stop(); running.Wait() }
		defer h.stopWorker()
		running.Go(func() {
			_ = Run(ctx, Config{
				Driver: d, Namespace: api.DefaultNamespace, Name: "worker", MaxRuns: maxRuns, MaxCalls: 100, StopTimeout: time.Minute,
				Sources: []*api.Claim_Source{{Workflow: "flow"}}, Logger: slog.New(slog.DiscardHandler),
				Handlers: map[string]Handler{"flow": func(main *Branch, _ []byte) *api.Finish {
					flow(main)
					return &api.Finish{Outcome: &api.Finish_Result{}}
				}},
			})
		})
		test(t)
	})
}

func (h *slowHome) serve(ctx context.Context, conn *transport.Conn) {
	defer conn.Close()
	_ = conn.Send(&api.Answer{Node: 1, Layout: &api.Layout{
		Version: 1, Nodes: []*api.Node{{Id: 1, Addr: "home:1"}}, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}, {Slot: api.Slots, SlotEnd: api.Slots + 1}},
	}})
	for messages, err := conn.Receive(); err == nil; messages, err = conn.Receive() {
		for _, message := range messages {
			call, cmd, query := new(api.Call), new(api.Command), new(api.Query)
			_ = call.UnmarshalVT(message)
			_, _ = cmd.UnmarshalVT(call.Command), query.UnmarshalVT(call.Query)
			go func() {
				reply := h.answer(ctx, cmd, query)
				sleep(ctx, h.delay)
				_ = conn.Send(&api.Answer{Tag: call.Tag, Partition: 1, Leader: 1, Index: 1, Reply: api.Encode(reply)})
			}()
		}
	}
}

func (h *slowHome) answer(ctx context.Context, cmd *api.Command, query *api.Query) *api.Reply {
	outcome := new(api.StepOutcome)
	switch step := cmd.Step; {
	case len(cmd.Effects) > 0:
		return &api.Reply{Results: []*api.Result{h.resultOf(ctx, cmd)}}
	case query.GetAwaitStep().GetEarly():
		h.note("question")
	case query.GetWaitMs() > 0:
		h.note("poll")
		sleep(ctx, min(time.Until(h.remoteEnds), time.Duration(query.WaitMs)*time.Millisecond))
		if time.Until(h.remoteEnds) <= 0 {
			outcome.Event = &api.Event{Place: query.GetAwaitStep().Place, Kind: api.StepKind_STEP_KIND_COMMIT}
		}
	case step.GetRetry() != nil:
		outcome.RetryNow = true
	case step.GetKind() == api.StepKind_STEP_KIND_COMMIT:
		h.remoteEnds = time.Now().Add(h.remoteTime)
	case step != nil:
		outcome.Event = &api.Event{Place: step.Place, Name: step.Name, Kind: step.Kind}
	}
	return &api.Reply{Kind: &api.Reply_Step{Step: outcome}}
}

func (h *slowHome) resultOf(ctx context.Context, cmd *api.Command) *api.Result {
	switch cmd.Effects[0].Kind.(type) {
	case *api.Effect_Renew:
		h.mu.Lock()
		defer h.mu.Unlock()
		if !h.renewedAt.IsZero() {
			h.longestGap = max(h.longestGap, time.Since(h.renewedAt))
		}
		h.renewedAt = time.Now()
		return &api.Result{Kind: &api.Result_Renew{Renew: &api.RenewResult{Lease: 1, SlotEnd: api.Slots}}}
	case *api.Effect_Claim:
		claim := new(api.ClaimResult)
		select {
		case run := <-h.runs:
			claim.Runs = append(claim.Runs, run)
		case <-time.After(time.Duration(cmd.WaitMs) * time.Millisecond):
		case <-ctx.Done():
		}
		return &api.Result{Kind: &api.Result_Claim{Claim: claim}}
	case *api.Effect_Yield:
		h.note("yield")
	case *api.Effect_Finish:
		h.note("finish")
	}
	return new(api.Result)
}

func (h *slowHome) note(what string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counts[what]++
}

func (h *slowHome) require(t *testing.T, what string, least, most int) {
	t.Helper()
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := h.counts[what]; n < least || n > most {
		t.Errorf("%d of %q, want %d to %d, among %v", n, what, least, most, h.counts)
	}
}

func (h *slowHome) start(t *testing.T, n int, terms *api.ProbationTerms) {
	select {
	case h.runs <- &api.Activation{Workflow: "flow", Hold: &api.Hold{RunId: fmt.Sprint("run", n), Epoch: 1}, Probation: terms}:
	case <-time.After(time.Minute):
		t.Fatal("no claim has come")
	}
}

func TestTheCallsOfASlowHomeDoNotEachFindOutThatItIsSlow(t *testing.T) {
	const runs = 50
	h := &slowHome{delay: 500 * time.Millisecond}
	withSlowHome(t, h, 1000, func(main *Branch) {
		main.Call("charge", Policy{Timeout: time.Minute}, func(context.Context, string) Attempt { return Attempt{} })
	}, func(t *testing.T) {
		for n := range runs {
			h.start(t, n, nil)
		}
		time.Sleep(time.Minute)
		h.require(t, "finish", runs, runs)
		h.require(t, "question", 2, runs/5)
	})
}

func TestTheLatenessOfOtherCallsExcusesNoMoreThanACallsOwnWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := callOf(t, time.Hour)
		cleared := func(takes time.Duration, meanwhile func()) *step {
			s := &step{Branch: first.Branch, identity: first.identity}
			sent := s.beforeRequest()
			time.Sleep(takes)
			meanwhile()
			if s.hear(nil, sent); !s.isCleared() {
				return nil
			}
			return s
		}
		const late = 2 * newsLife
		if cleared(late, func() { cleared(late/2+1, func() {}) }) != nil {
			t.Error("an answer was excused by another that the same stall had held up")
		}
		s := cleared(late, func() {})
		if s == nil {
			t.Fatal("a late answer has not made the next one hold longer")
		}
		if time.Sleep(newsLife); s.isCleared() {
			t.Error("the word holds for longer after it has come")
		}
		if cleared(lifeAfter(1), func() {}) != nil {
			t.Error("one late answer has excused more than four times the life")
		}
		if cleared(0, func() {}); cleared(late, func() {}) != nil {
			t.Error("lateness has outlasted a prompt answer")
		}
		if time.Sleep(latenessMemory); cleared(late, func() {}) != nil {
			t.Error("lateness is never forgotten")
		}
	})
}

func commitElsewhere(main *Branch) {
	main.Commit("reserve", Policy{Timeout: time.Minute}, func(context.Context, uint32) Attempt { return Attempt{} }, nil)
}

func TestARunWaitsInMemoryForASlowPartitionUnlessItKeepsOthersOut(t *testing.T) {
	for _, c := range []struct {
		maxRuns    int
		remoteTime time.Duration
		yields     int
	}{{1000, 5 * time.Second, 0}, {1000, time.Hour, 1}, {1, 5 * time.Second, 1}} {
		h := &slowHome{remoteTime: c.remoteTime}
		withSlowHome(t, h, c.maxRuns, commitElsewhere, func(t *testing.T) {
			h.start(t, 1, nil)
			time.Sleep(slowRemotePatience + time.Second)
			h.require(t, "yield", c.yields, c.yields)
			h.require(t, "finish", 1-c.yields, 1-c.yields)
			h.require(t, "poll", 1, 1)
		})
	}
}

func TestARunThatWaitsForASlowPartitionHoldsUpNoStop(t *testing.T) {
	h := &slowHome{remoteTime: time.Hour}
	withSlowHome(t, h, 1000, commitElsewhere, func(t *testing.T) {
		h.start(t, 1, nil)
		time.Sleep(remotePatience / 2)
		began := time.Now()
		if h.stopWorker(); time.Since(began) > remotePatience {
			t.Errorf("the stop took %v", time.Since(began))
		}
		h.require(t, "yield", 1, 1)
	})
}

func TestRenewalsDoNotWaitForLateAnswers(t *testing.T) {
	h, ended := &slowHome{delay: 2200 * time.Millisecond}, make(chan struct{})
	withSlowHome(t, h, 1000, func(main *Branch) {
		main.Call("charge", Policy{Timeout: time.Hour}, func(ctx context.Context, _ string) Attempt {
			h.mu.Lock()
			h.longestGap = 0
			h.mu.Unlock()
			sleep(ctx, time.Minute)
			h.mu.Lock()
			defer h.mu.Unlock()
			if ctx.Err() != nil || h.longestGap > renewEvery {
				t.Errorf("renewals came up to %v apart, and the call has ended with %v", h.longestGap, ctx.Err())
			}
			close(ended)
			return Attempt{}
		})
	}, func(t *testing.T) {
		h.start(t, 1, nil)
		if time.Sleep(2 * time.Minute); !isClosed(ended) {
			t.Error("the call was never made")
		}
	})
}

func TestASlowHomeEndsOnlyAProbationThatTakesRoomFromOthers(t *testing.T) {
	for isolation, yields := range map[api.ProbationTerms_Isolation]int{api.ProbationTerms_ISOLATION_NONE: 0, api.ProbationTerms_ISOLATION_FEW: 1} {
		h := &slowHome{delay: leaseTime + time.Second}
		withSlowHome(t, h, 1000, func(*Branch) {}, func(t *testing.T) {
			h.start(t, 1, &api.ProbationTerms{Isolation: isolation, LengthMs: 250})
			time.Sleep(time.Minute)
			h.require(t, "yield", yields, 10*yields) // The driver may send it again.
		})
	}
}
