package remote_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/remote"
)

func result(r *api.RemoteResult) *api.FromWorker {
	return &api.FromWorker{Kind: &api.FromWorker_Result{Result: r}}
}

func read(key string) *api.FromWorker {
	return &api.FromWorker{Kind: &api.FromWorker_Read{Read: &api.RemoteRead{Kind: &api.RemoteRead_Key{Key: key}}}}
}

// The branch's next frame may lie in the socket behind one that waits for this memory.
func TestALargeResultIsRecordedAndFreedWithoutAnotherFrame(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	p.start("r")
	var freed atomic.Bool
	p.serveUntil(func() bool { return freed.Load() && p.describe("r").Steps > 0 }, func(tag uint64, message *api.ToWorker) {
		if message.GetBegin() != nil {
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_CALL}))
		} else if message.GetAttempt() != nil {
			large := result(&api.RemoteResult{Result: make([]byte, 64<<10)})
			p.worker.Deliver(remote.Frame{Tag: tag, FromWorker: large, Free: func() { freed.Store(true) }})
		}
	})
	if err := p.describe("r").Err; err != nil {
		t.Errorf("the result was kept until the run was blocked: %v", err)
	}
}

func TestAReadThatFindsNoRoomCostsNoAttempt(t *testing.T) {
	t.Parallel()
	const budget = 3 << 20
	p := startProcess(t, budget)
	check(t, keelson.NewKeys[[]byte]("").Put(t.Context(), p.client, "large", make([]byte, 256<<10)))
	other := p.memory.Enter(func() {})
	other.Hold(budget / 2)
	p.start("r")
	var outcome *api.Event
	p.serveUntil(func() bool { return outcome != nil }, func(tag uint64, message *api.ToWorker) {
		switch {
		case message.GetBegin() != nil:
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_COMMIT, MaxAttempts: 1}))
		case message.GetAttempt() != nil:
			p.say(tag, read("large"))
		case message.GetRead().GetError() != nil:
			other.Leave()
			p.say(tag, result(&api.RemoteResult{Failure: &api.Failure{Message: message.GetRead().Error.Message}}))
		case message.GetRead() != nil:
			p.say(tag, result(&api.RemoteResult{}))
		case message.GetOutcome() != nil:
			outcome = message.GetOutcome().Event
		}
	})
	if held := p.memory.Usage().Held; outcome.Failure != nil || held > budget/2 {
		t.Errorf("the step has the failure %v, and %d bytes are held", outcome.Failure, held)
	}
}

func TestResultsThatAreKeptApartTakeOnlyTheirOwnSize(t *testing.T) {
	memory := lobby.New(t.Context(), 384<<20, nil)
	w, run := remote.New(t.Context(), remote.Link{Memory: memory.Enter(func() {})}), new(api.Activation)
	idle := memory.Usage().Held
	for i := range uint32(250) {
		run.History = append(run.History, &api.Event{ResultApart: i + 1})
	}
	grow, free := w.Admit(run)
	if !grow(25<<20) || grow(200<<20) || memory.Usage().Held > 26<<20 {
		t.Errorf("25 MiB of results must fit, and 200 more must not: %+v", memory.Usage())
	}
	if free(); memory.Usage().Held != idle {
		t.Errorf("memory is still held: %+v", memory.Usage())
	}
}

func TestARunThatCanNeverFitIsBlockedAndOthersGoOn(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<20)
	p.memory.Enter(func() {}).Hold(560 << 10) // The pool is full, so that no large run gets a loan.
	_, err := flow.Start(t.Context(), p.client, "long", strings.Repeat("x", 900<<10))
	check(t, err)
	p.start("wide")
	answer := func(tag uint64, message *api.ToWorker) {
		if id := message.GetBegin().GetRunId(); id == "wide" {
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_JOIN, Arms: 100}))
		} else if id != "" {
			p.say(tag, finish())
		}
	}
	for _, id := range []string{"long", "wide"} {
		p.serveUntil(func() bool { return strings.Contains(fmt.Sprint(p.describe(id).Err), "--memory") }, answer)
	}
	p.start("small")
	p.serveUntil(func() bool { return p.describe("small").Status == keelson.RunCompleted }, answer)
}

func TestAnAbandonedCallLetsGoOfItsRunAndItsLateSuccessCounts(t *testing.T) {
	t.Parallel()
	p := startProcess(t, 1<<30)
	_, err := flow.Start(t.Context(), p.client, "r", strings.Repeat("x", 500<<10))
	check(t, err)
	var input weak.Pointer[byte]
	var hung uint64
	var outcome *api.Event
	answer := func(tag uint64, message *api.ToWorker) {
		switch begin := message.GetBegin(); {
		case begin.GetRunId() != "":
			if hung == 0 {
				input = weak.Make(&begin.Input[0])
			}
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_JOIN, Arms: 1}))
		case begin != nil:
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_CALL, TimeoutMs: 1, FirstDelayMs: 200, MaxDelayMs: 200}))
		case message.GetAttempt() != nil && hung == 0:
			hung = tag
		case message.GetAttempt() != nil:
			p.say(tag, result(&api.RemoteResult{Failure: &api.Failure{Message: "busy"}}))
		case message.GetOutcome() != nil:
			outcome = message.GetOutcome().Event
		}
	}
	p.serveUntil(func() bool {
		p.say(0, &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: &api.RemotePing{ClockUs: time.Now().UnixMicro()}}})
		runtime.GC()
		return hung != 0 && input.Value() == nil
	}, answer)
	p.say(hung, result(&api.RemoteResult{Result: []byte("late")}))
	if p.serveUntil(func() bool { return outcome != nil }, answer); string(outcome.Result) != "late" {
		t.Errorf("the outcome is %v", outcome)
	}
}

// The run takes over half of what the worker may have, and its reads are several times all of that.
func TestACommitMayReadMoreThanItsNodeCanKeep(t *testing.T) {
	t.Parallel()
	const budget, values = 3 << 20, 16
	p := startProcess(t, budget)
	for i := range values {
		check(t, keelson.NewKeys[[]byte]("").Put(t.Context(), p.client, fmt.Sprint("{r}", i), make([]byte, 256<<10)))
	}
	idle := p.memory.Usage().Held
	_, err := flow.Start(t.Context(), p.client, "r", strings.Repeat("x", 500<<10))
	check(t, err)
	reads := 0
	p.serveUntil(func() bool { return p.describe("r").Status == keelson.RunCompleted && p.memory.Usage().Held == idle }, func(tag uint64, message *api.ToWorker) {
		switch {
		case message.GetBegin() != nil:
			p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_COMMIT}))
		case message.GetAttempt() != nil:
			reads = 0
			p.say(tag, read("{r}0"))
		case message.GetRead().GetError().GetCode() == api.Code_CODE_UNAVAILABLE: // The lease was lost on a slow machine.
			p.say(tag, result(&api.RemoteResult{Late: true}))
		case message.GetRead() != nil && len(message.GetRead().GetKey().GetValue()) != 256<<10:
			t.Fatalf("read %d gave no value, and the error %v", reads, message.GetRead().Error)
		case message.GetRead() != nil && reads < values:
			reads++
			p.say(tag, read(fmt.Sprint("{r}", reads%values)))
		case message.GetRead() != nil:
			p.say(tag, result(&api.RemoteResult{}))
		case message.GetOutcome() != nil:
			p.say(tag, finish())
		}
	})
}
