package remote_test

import (
	"sync/atomic"
	"testing"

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
