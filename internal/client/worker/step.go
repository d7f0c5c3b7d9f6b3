package worker

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"go.opentelemetry.io/otel/trace"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// step is a step in progress. Its place is written once, so whatever happens to the worker, the
// step either has one recorded outcome or none, and no further step starts until it has one.
// Its memory is used again: see reuse.go.
type step struct {
	*Branch
	identity
	place api.Place
	// occurrence counts the earlier steps of this kind and name in the branch. Only calls and parallel steps have it.
	occurrence uint32
	// called is set once a call's code has been run in this activation.
	called bool
	// opening is what has opened the step ahead of its code, if anything.
	opening *api.Step
	// open is set if an earlier activation left the step open.
	open  *api.OpenStep
	ready time.Time
	// checked is when the last check of the lease began.
	checked time.Time
	// failures counts failed attempts, also those of earlier activations.
	failures uint32
	// conflicts counts the lost attempts of this activation.
	conflicts int
	// site is the route at which the step is open for further attempts, if any.
	site string
	// turn is the last attempt's.
	turn *driver.Turn
	// readBusyKey is set if the last attempt has read a busy key without a turn.
	readBusyKey bool
	// calling is set while the step's call has lent the run's credit back.
	calling bool
	// span is that of the attempt in progress, if the worker traces.
	span trace.Span

	stepMemory
}

// Record does a step whose result is known at once: a value, or the start of a child.
func (b *Branch) Record(kind api.StepKind, name string, result []byte, sent ...*api.Effect) Outcome {
	s := newStep(kind, name)
	return b.doStep(s, func() *api.Event {
		cmd := s.command()
		cmd.Step.Result, cmd.Step.Sent = result, sent
		return s.record(cmd)
	})
}

// Wait does a step that ends with a signal, a timer or a child.
func (b *Branch) Wait(name string, wait *api.Wait) Outcome {
	s := newStep(api.StepKind_STEP_KIND_WAIT, name)
	return b.doStep(s, func() *api.Event {
		if s.open != nil {
			return s.eventOf(s.await(b.run.News, s.patienceUntil(s.open.WakeAtMs)))
		}
		cmd := s.command()
		cmd.Step.Wait = wait
		return s.record(cmd)
	})
}

// goLive returns once a step that has no record may begin.
func (s *step) goLive() {
	// Recorded, such a step would stand in the way of the code that no longer panics.
	if panicking() {
		s.run.leave(s.run.panicked(fmt.Sprintf("the step %q was started in a deferred function, during a panic", s.name)))
	}
	s.run.awaitReplay(s)
	s.ready = time.Now()
	s.beginFirstReads()
	s.leaveIfStopping()
}

// leaveIfStopping stands down if the worker or the run is to begin no further step.
func (s *step) leaveIfStopping() {
	if r := s.run; r.worker.isStopping() || r.standingDown.Load() || r.mustMakeRoom() {
		s.standDown()
	}
}

// standDown hands the run back, once its other branches have finished their steps too. It does not return.
func (s *step) standDown() {
	r := s.run
	r.standingDown.Store(true)
	r.markIdle(s.Branch, 0)
	<-r.ctx.Done()
	r.leave(nil)
}

func (s *step) command() *api.Command {
	cmd := s.emptyCommand()
	cmd.Namespace, cmd.Trace = s.run.worker.Namespace, s.run.Trace
	step := cmd.Step
	step.Hold = s.run.Hold
	step.Place = &s.place
	step.Name = s.name
	step.Kind = s.kind
	step.Compensating = s.compensating
	step.NeedsVersion, _ = s.run.versions.need()
	return cmd
}

// record sends a step that needs no second attempt, and returns its event.
func (s *step) record(cmd *api.Command) *api.Event {
	return s.eventOf(s.send(cmd))
}

// eventOf gives the event of an outcome, which for a refusal it has to record first.
func (s *step) eventOf(outcome *api.StepOutcome) *api.Event {
	if refusal := outcome.Refusal; refusal != nil {
		if refusal.Code == api.Code_CODE_CROSS_ROUTE {
			s.Bug(refusal.Message)
		}
		if s.mayHaveCalled() && !isGone(refusal) { // The code would take a refusal to mean that the call was not made.
			s.Bug(fmt.Sprintf("the call %q may have been made, but its outcome cannot be recorded: %s", s.name, refusal.Message))
		}
		outcome = s.send(s.failed(refusal.AsFailure()))
		if outcome.Refusal != nil {
			s.abandon(outcome.Refusal)
		}
	}
	s.endFirstReads(&Attempt{}) // It may have been canceled before its first attempt.
	if s.called {
		s.run.unrecordedCalls.Add(-1)
	}
	s.advanced = true
	s.observe(Acknowledged, outcome.Event)
	s.run.crashPoint(s, afterRecord)
	return outcome.Event
}

// failed gives the command that records a failure as the step's outcome.
func (s *step) failed(failure *api.Failure) *api.Command {
	cmd := s.command()
	cmd.Step.Failure = failure
	if s.kind == api.StepKind_STEP_KIND_WAIT {
		cmd.Step.Wait = &api.Wait{ForMs: new(int64)}
	}
	return cmd
}

// abandon leaves a run in which not even the step's failure can be recorded.
func (s *step) abandon(refusal *api.Error) {
	if isGone(refusal) {
		s.run.leave(s.run.handBack())
	}
	failure := api.Errorf(refusal.Code, "step %s, %s, cannot be recorded: %s", PlaceName(&s.place), s.identity, refusal.Message).AsFailure()
	s.run.finish(&api.Finish{Outcome: &api.Finish_Failure{Failure: failure}})
	s.run.leave(nil)
}

// send returns an outcome with an event, a refusal or a retry_now, or one that is open at its site.
func (s *step) send(cmd *api.Command) *api.StepOutcome {
	if s.site == "" {
		if outcome := s.beginVisit(cmd); outcome != nil {
			return outcome
		}
	}
	if s.site != "" {
		if outcome := s.sendToSite(cmd); outcome != nil {
			return outcome
		}
	}
	return s.sendHome(cmd)
}

// sendHome sends a step to the run's home, and waits for its outcome if it is left open.
func (s *step) sendHome(cmd *api.Command) *api.StepOutcome {
	patience := s.patienceFor(cmd.Step)
	cmd.Step.Yield = patience == 0 && s.run.alone()
	sent := time.Now() // The answer may be a stored one, and as old as this.
	outcome := s.do(cmd)
	if outcome.Refusal == nil {
		s.answeredBySite, s.heard = nil, sent
		if s.path == "" && !cmd.Step.Retry.GetPostponed() {
			s.run.endProbation()
		}
	}
	if cmd.Step.Wait != nil && outcome.Refusal == nil {
		s.observe(Waiting, nil)
	}
	if !s.decided(outcome) {
		outcome = s.await(outcome.GetNews(), patience)
	}
	if outcome.OpenAtSite {
		route, _ := cmd.Site()
		s.site = cmp.Or(cmd.Step.OpenAt, route)
	}
	return outcome
}

// do makes one request. If nothing is known of its outcome, it leaves the run.
func (s *step) do(cmd *api.Command) *api.StepOutcome {
	r := s.run
	reply, err := r.worker.Driver.DoStep(s.contextFor(cmd), cmd, s.turn, &s.reply)
	var pause driver.Backoff
	for again := false; reply.GetStep().GetTooEarly(); again = true {
		_ = pause.Wait(r.ctx) // the next request looks at the context
		if again && s.isTooEarly(&api.Query{WaitMs: uint32(api.MaxWait.Milliseconds())}, &api.AwaitStep{Early: true}) {
			continue
		}
		reply, err = r.worker.Driver.Do(s.contextFor(cmd), cmd)
	}
	if err == nil {
		return reply.GetStep()
	}
	r.leaveIfStopped()
	refusal := driver.Refusal(err)
	if refusal.TooNew() {
		r.leave(r.awaitingUpgrade(refusal))
	}
	if !isFinal(refusal) {
		r.leave(r.handBack()) // That fences the step, so the next holder's history is the truth.
	}
	return &api.StepOutcome{Refusal: refusal}
}

// contextFor says how long to wait for the answer to a command that is about to be sent. Usually that is until the run stops,
// since the next holder finds the step in the history. But a command that also ends the run leaves no next holder, so its answer
// is awaited past the end of the lease: the observer would otherwise never hear of the step. The driver may repeat the command
// meanwhile, which is safe, because the partition applies it at most once, and only while the hold is good.
func (s *step) contextFor(cmd *api.Command) context.Context {
	if r := s.run; cmd.Step.Finish != nil && r.ctx.Err() == nil {
		return r.lease.answers
	}
	return s.run.ctx
}

// isTooEarly asks whether the step is still ahead of a message that it has overtaken. After an error, only sending it will tell.
//
// That message is usually just behind, so the step is repeated once without asking. But each repeat is logged, and when
// the relay has a backlog, the repeats of thousands of steps would leave the partition no time to work it off.
func (s *step) isTooEarly(query *api.Query, question *api.AwaitStep) bool {
	w := s.run.worker
	question.Hold, question.Place = s.run.Hold, &s.place
	query.Namespace, query.Consistency, query.Kind = w.Namespace, api.Consistency_CONSISTENCY_HINT, &api.Query_AwaitStep{AwaitStep: question}
	reply, err := w.Driver.Ask(s.run.ctx, query)
	return err == nil && reply.GetStep().GetTooEarly()
}

// decided tells whether an outcome needs no more waiting for. It also takes note of a cancel, and leaves a run that was yielded.
func (s *step) decided(outcome *api.StepOutcome) bool {
	if outcome.GetYielded() {
		s.run.leave(nil)
	}
	if outcome.GetCancelRequested() {
		s.run.canceled.Store(true)
	}
	if outcome.GetHistoryFull() {
		s.run.historyFull.Store(true)
	}
	return outcome.GetEvent() != nil || outcome.GetRefusal() != nil || outcome.GetRetryNow() || outcome.GetOpenAtSite()
}

// await polls for the outcome of an open step. Once its patience is used up the branch is idle, and
// the poll goes on only while another branch keeps the run in memory.
func (s *step) await(news uint64, patience time.Duration) *api.StepOutcome {
	r := s.run
	for until := time.Now().Add(patience); ; patience = time.Until(until) {
		if patience <= 0 {
			r.markIdle(s.Branch, news)
			r.leaveIfStopped()
			patience = api.MaxWait
		}
		reply, err := s.askOutcome(r.ctx, patience, s.site != "" || s.open.GetRemote())
		r.markBusy(s.Branch)
		r.leaveIfStopped()
		if err != nil {
			r.leave(r.handBack()) // Even "lease lost" is only a hint here.
		}
		if s.decided(reply.GetStep()) {
			s.heard = time.Now()
			return reply.GetStep()
		}
		news = max(news, reply.GetStep().GetNews())
	}
}

func (s *step) askOutcome(ctx context.Context, wait time.Duration, pastSite bool) (*api.Reply, error) {
	w := s.run.worker
	return w.Driver.Ask(ctx, &api.Query{
		Namespace: w.Namespace, Consistency: api.Consistency_CONSISTENCY_HINT, WaitMs: uint32(TimerMillis(wait)),
		Kind: &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{Hold: s.run.Hold, Place: &s.place, PastSite: pastSite}},
	})
}

// patienceFor is how long the run should stay in memory if the step is left open.
func (s *step) patienceFor(step *api.Step) time.Duration {
	switch wait := step.Wait; {
	case step.Retry != nil:
		return s.patienceOver(step.Retry.AfterMs)
	case wait == nil:
		return remotePatience
	case wait.ForMs != nil:
		return s.patienceOver(*wait.ForMs)
	default:
		return s.patienceUntil(wait.GetUntilMs())
	}
}

// patienceUntil compares log time with the worker's clock, which is good enough to guess by.
func (s *step) patienceUntil(atMs int64) time.Duration {
	if atMs == 0 {
		return 0
	}
	return s.patienceOver(atMs - time.Now().UnixMilli())
}

// patienceOver is how long to stay in memory for something that is ms away.
func (s *step) patienceOver(ms int64) time.Duration {
	if ms > shortWait.Milliseconds() || !s.run.lease.credit.plenty() || s.run.worker.Harness != nil {
		return 0
	}
	return 2 * shortWait
}
