package remote_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/remote"
	"keelson.dev/keelson/internal/wire/transport"
)

var flow = keelson.NewWorkflow[string, string]("flow")

// process plays the far end of a link.
type process struct {
	t      *testing.T
	client *keelson.Client
	worker *remote.Worker
	memory *lobby.Lobby
	heard  chan *api.ThinResponse
	silent atomic.Bool
	hungUp <-chan struct{}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startProcess(t *testing.T, budget int64) *process {
	addr := nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0]
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: addr, Namespace: "n"})
	check(t, err)
	ctx, hangUp := context.WithCancel(t.Context())
	// This lobby closes only those who pass the budget, and not those who stall on a slow machine.
	over, end := context.WithCancel(ctx)
	end()
	p := &process{t: t, client: client, memory: lobby.New(over, budget, func(int) {}), heard: make(chan *api.ThinResponse), hungUp: ctx.Done()}
	p.worker = remote.New(ctx, remote.Link{
		Namespace: "n", Memory: p.memory.Enter(func() { t.Error("the worker has passed the budget") }), HangUp: hangUp,
		Roster: remote.NewRoster(), Unread: func() bool { return false },
		Dial: func(ctx context.Context) (*transport.Conn, error) {
			return transport.Dial(ctx, addr, api.CallsPath, nil)
		},
		Send: func(tag uint64, message *api.ToWorker) {
			select {
			case p.heard <- &api.ThinResponse{Tag: tag, Worker: message}:
			case <-ctx.Done():
			}
		},
		Silence: func() time.Duration {
			if p.silent.Load() {
				return time.Hour
			}
			return 0
		},
	})
	ended, entered := make(chan struct{}), p.memory.Usage().Held
	go func() {
		defer close(ended)
		p.worker.Run(&api.RemoteHello{Sources: []*api.Claim_Source{{Workflow: "flow"}}, MaxRuns: 1000, MaxCalls: 1000})
	}()
	t.Cleanup(func() { <-ended; client.Close() })
	p.say(0, &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: &api.RemotePing{}}})
	for p.memory.Usage().Held == entered && ctx.Err() == nil { // The worker has yet to count its own memory.
		time.Sleep(time.Millisecond)
	}
	return p
}

func (p *process) say(tag uint64, message *api.FromWorker) {
	p.worker.Deliver(remote.Frame{Tag: tag, FromWorker: message, Free: func() {}})
}

func (p *process) start(id string) {
	_, err := flow.Start(p.t.Context(), p.client, id, "")
	check(p.t, err)
}

// serveUntil gives each message to answer, and looks at done whenever there is a pause.
func (p *process) serveUntil(done func() bool, answer func(tag uint64, message *api.ToWorker)) {
	for giveUp := time.After(3 * time.Minute); ; {
		select {
		case next := <-p.heard:
			answer(next.Tag, next.Worker)
		case <-time.After(20 * time.Millisecond):
			if done() {
				return
			}
		case <-giveUp:
			p.t.Fatal("gave up")
		}
	}
}

func (p *process) describe(id string) keelson.RunInfo {
	info, err := p.client.DescribeRun(p.t.Context(), id)
	check(p.t, err)
	return info
}

func step(s *api.RemoteStep) *api.FromWorker {
	s.Name = "step"
	return &api.FromWorker{Kind: &api.FromWorker_Step{Step: s}}
}

func TestABacklogPassesThroughASmallBudgetAndLeavesItFree(t *testing.T) {
	t.Parallel()
	const runs, budget = 60, 1 << 20 // Together they would take about twice the budget.
	p := startProcess(t, budget)
	idle := p.memory.Usage().Held
	for i := range runs {
		p.start(fmt.Sprint(i))
	}
	finished := map[string]bool{}
	p.serveUntil(func() bool { return len(finished) == runs && p.memory.Usage().Held == idle }, func(tag uint64, message *api.ToWorker) {
		if begin := message.GetBegin(); begin != nil {
			finished[begin.RunId] = true
			p.say(tag, finish())
		}
	})
}

func TestASilentProcessLosesItsRunsAndItsLinkButNoAttempt(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	p.start("r")
	p.serveUntil(func() bool { return p.silent.Load() && p.describe("r").LostLeases > 0 }, func(tag uint64, message *api.ToWorker) {
		if message.GetBegin() != nil {
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_CALL, TimeoutMs: 1, MaxAttempts: 1}))
		} else if message.GetAttempt() != nil {
			p.silent.Store(true)
		}
	})
	if <-p.hungUp; p.describe("r").Steps > 0 {
		t.Error("the silence has been recorded as a failure of the call")
	}
}

// The run's end is held back for a word from the process, until the link ends.
func TestAnEndThatIsHeldBackIsLostWithTheLink(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	p.start("r")
	p.serveUntil(func() bool { return p.silent.Load() && p.describe("r").LostLeases > 0 }, func(tag uint64, message *api.ToWorker) {
		if message.GetBegin() != nil {
			p.silent.Store(true)
			p.say(tag, finish())
		}
	})
	<-p.hungUp
	if err := p.worker.Await(t.Context(), nil); driver.Refusal(err) == nil {
		t.Errorf("the worker would look for the refusal in %v, and find none", err)
	}
}

func finish() *api.FromWorker {
	return &api.FromWorker{Kind: &api.FromWorker_Finish{Finish: &api.Finish{Outcome: &api.Finish_Result{Result: []byte("ok")}}}}
}

func TestAnAttemptThatIsLateDoesNotCount(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	p.start("r")
	attempts, got := 0, ""
	p.serveUntil(func() bool { return got != "" }, func(tag uint64, message *api.ToWorker) {
		switch {
		case message.GetBegin() != nil:
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_COMMIT, MaxAttempts: 1}))
		case message.GetAttempt() != nil:
			attempts++
			p.say(tag, &api.FromWorker{Kind: &api.FromWorker_Result{Result: &api.RemoteResult{Late: attempts < 3, Result: fmt.Append(nil, attempts >= 3)}}})
		case message.GetOutcome() != nil:
			got = string(message.GetOutcome().Event.Result) + message.GetOutcome().Event.Failure.GetMessage()
		}
	})
	if got != "true" {
		t.Errorf("the outcome is %q", got)
	}
}

func TestAMessageThatBreaksTheProtocolOnlyBlocksItsRun(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	wrong := map[string]*api.FromWorker{
		"nothing":                 {},
		"no kind of step":         step(&api.RemoteStep{}),
		"a wait for nothing":      step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_WAIT}),
		"a child without a start": step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_CHILD}),
		"a replay of no event":    step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_VALUE, Replayed: true}),
		"a result of no attempt":  {Kind: &api.FromWorker_Result{Result: &api.RemoteResult{}}},
		"an end without outcome":  {Kind: &api.FromWorker_Finish{Finish: &api.Finish{}}},
	}
	for id := range wrong {
		p.start(id)
		p.serveUntil(func() bool { return errors.Is(p.describe(id).Err, keelson.ErrPanic) }, func(tag uint64, message *api.ToWorker) {
			if begin := message.GetBegin(); begin != nil {
				p.say(tag, wrong[begin.RunId])
			}
		})
	}
}

// A newer SDK may send a frame that the node refuses, and then the result of code that has read what has since changed.
func TestAFrameOutOfPlaceWithinAnAttemptLeadsToNoOther(t *testing.T) {
	t.Parallel()
	p, numbers, attempts := startProcess(t, 1<<30), keelson.NewKeys[int](""), 0
	p.start("run")
	p.serveUntil(func() bool { return errors.Is(p.describe("run").Err, keelson.ErrPanic) || attempts > 1 }, func(tag uint64, message *api.ToWorker) {
		switch {
		case message.GetBegin() != nil && attempts == 0:
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_COMMIT}))
		case message.GetAttempt() != nil:
			attempts++
			p.say(tag, &api.FromWorker{Kind: &api.FromWorker_Read{Read: &api.RemoteRead{Kind: &api.RemoteRead_Key{Key: "n"}}}})
		case message.GetRead() != nil && attempts == 1:
			check(t, numbers.Put(t.Context(), p.client, "n", 1))
			p.say(tag, new(api.FromWorker))
		}
	})
	if attempts != 1 {
		t.Errorf("there have been %d attempts", attempts)
	}
}

// An SDK that passes on fields would otherwise take newer code's input for a first one, and drop a part of it.
func TestAProcessIsToldWhoMadeAnInputAndWhichFieldsWerePassedOn(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	p.start("r")
	var next *api.RemoteBranch
	p.serveUntil(func() bool { return next != nil }, func(tag uint64, message *api.ToWorker) {
		if begin := message.GetBegin(); string(begin.GetInput()) == "next" {
			next = begin
			p.say(tag, finish())
		} else if begin != nil {
			again := &api.Finish{Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte("next")}, PassedOn: []byte("name"), GivenNames: []byte("given")}
			p.say(tag, &api.FromWorker{Kind: &api.FromWorker_Finish{Finish: again}})
		}
	})
	if next.InputVersion == nil || string(next.PassedOn) != "name" || string(next.GivenNames) != "given" {
		t.Errorf("the next generation began with %v", next)
	}
}

func TestTheNodeEchoesItsLatestPing(t *testing.T) {
	p := startProcess(t, 1<<30)
	for _, clock := range []time.Duration{time.Hour, 2 * time.Hour} { // No echo of an earlier ping gets so far.
		var heard time.Duration
		sent := time.Now()
		p.say(0, &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: &api.RemotePing{ClockUs: clock.Microseconds()}}})
		p.serveUntil(func() bool { return heard >= clock }, func(_ uint64, message *api.ToWorker) {
			heard = max(heard, time.Duration(message.GetHeardUs())*time.Microsecond)
		})
		if now := clock + time.Since(sent); heard > now {
			t.Errorf("the echo says %v, and the process's clock only %v", heard, now)
		}
	}
}
