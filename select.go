package keelson

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
	"keelson.dev/keelson/internal/client/worker"
)

// Case is one thing that a [Select] waits for, with the code that then runs. Make it with [Signal.Case], [Update.Case],
// [Child.Case], [After] or [At].
type Case struct {
	// A case has a source or a timer.
	source *api.Source
	timer  *api.Wait
	// receive decodes what has come, and gives the code to run. Its error sets a signal or an update aside.
	receive func(run *Run, event worker.Outcome) (func() error, error)
	// decided is the code of a case that needs no wait.
	decided func() error
}

// Select is a step that waits for the first of its cases. It then runs that case's code, which may take steps, and returns its error.
//
// If several have come by then, the first is the one that came first. Only that is consumed: the other signals and updates
// are kept for a later wait, and the other children go on. Without a timer, Select waits for as long as it takes. If the run is canceled, it
// returns [ErrCanceled].
//
// The history has the name of what came, so new code may reorder and add cases. A run that is already waiting keeps the old ones for that wait.
func Select(run *Run, name string, cases ...Case) error {
	wait, timer := new(api.Wait), -1
	for i, c := range cases {
		switch {
		case c.decided != nil:
			return c.decided()
		case c.timer != nil && timer < 0:
			timer, wait.ForMs, wait.UntilMs = i, c.timer.ForMs, c.timer.UntilMs
		case c.timer != nil:
			panic(fmt.Sprintf("the select %q has two timers: keep the earlier one", name))
		case c.source == nil:
			panic(fmt.Sprintf("case %d of the select %q is empty", i, name))
		case caseFor(cases, c.source) != i:
			panic(fmt.Sprintf("the select %q has two cases for %s", name, c.source.Describe()))
		default:
			wait.Sources = append(wait.Sources, c.source)
		}
	}
	if len(cases) == 0 {
		panic(fmt.Sprintf("the select %q has no cases", name))
	}
	receive := func(event worker.Outcome) (func() error, error) {
		i, what := timer, "its timer"
		if event.Source != nil {
			i, what = caseFor(cases, event.Source), event.Source.Describe()
		} else if event.Failure == nil {
			i, what = -1, "a wait that was no select"
		}
		if i < 0 {
			run.branch.Mismatch(fmt.Sprintf("step %s: the select %q was ended by %s, for which the code has no case", event.Place(), name, what))
		}
		return cases[i].receive(run, event)
	}
	handle, event := waitForSignal(run, name, wait, receive)
	switch {
	case handle != nil:
	case event.Source == nil && event.Failure.GetKind() != api.Failure_KIND_TIMEOUT:
		return decodeFailure(event.Failure)
	default:
		handle, _ = receive(event) // Only signals and updates are set aside.
	}
	return handle()
}

func caseFor(cases []Case, source *api.Source) int {
	return slices.IndexFunc(cases, func(c Case) bool { return proto.Equal(c.source, source) })
}

// After is the case that nothing else comes within d. With 0, the select takes only what has already come.
func After(d time.Duration, fn func() error) Case { return timerCase(waitFor(d), fn) }

// At is the case that nothing else comes before a time on the cluster's clock. What came later loses, even if the run only
// now gets to the select. Use it in a loop, where each [After] would count anew.
func At(deadline time.Time, fn func() error) Case {
	return timerCase(&api.Wait{UntilMs: deadlineMs(deadline)}, fn)
}

func timerCase(timer *api.Wait, fn func() error) Case {
	return Case{timer: timer, receive: func(*Run, worker.Outcome) (func() error, error) { return fn, nil }}
}

func waitFor(timeout time.Duration) *api.Wait {
	if timeout == Forever {
		return new(api.Wait)
	}
	return &api.Wait{ForMs: new(worker.TimerMillis(timeout))}
}

// Case is the case of a [Select] that this signal comes. One whose payload is not a T is treated as by [Signal.Wait].
func (sig Signal[T]) Case(fn func(payload T) error) Case { return signalCase(sig.name, sig.decode, fn) }

// Case is the case of a [Select] that this update comes. One whose input is not an In is treated as by [Update.Wait].
func (u Update[In, Out]) Case(fn func(request Request[In, Out]) error) Case {
	return signalCase(u.name, u.decode, fn)
}

func signalCase[T any](name string, decode func(*Run, worker.Outcome) (T, error), fn func(T) error) Case {
	return Case{source: &api.Source{Signal: name}, receive: func(run *Run, event worker.Outcome) (func() error, error) {
		value, err := decode(run, event)
		return func() error { return fn(value) }, err
	}}
}

// Case is the case of a [Select] that the child ends. fn gets what [Child.Wait] would return. A child that has ended stays
// ready, so leave it out of the next select.
func (c Child[Out]) Case(fn func(out Out, err error) error) Case {
	if c.err != nil {
		return Case{decided: func() error { return fn(*new(Out), c.err) }}
	}
	return Case{source: &api.Source{ChildRunId: c.id, ChildUid: c.uid}, receive: func(run *Run, event worker.Outcome) (func() error, error) {
		return func() error { return fn(outcomeOf[Out](run, event)) }, nil
	}}
}

// waitForSignal takes a wait, and gives what decode has made of the signal or update that ended it, if one did.
func waitForSignal[T any](run *Run, name string, wait *api.Wait, decode func(worker.Outcome) (T, error)) (value T, _ worker.Outcome) {
	event := run.branch.WaitForSignal(name, wait, func(event worker.Outcome) *api.Failure {
		decoded, err := decode(event)
		if err != nil {
			return run.sealFailure(err)
		}
		value = decoded
		return nil
	})
	return value, event
}

func decodePayload[T any](run *Run, event worker.Outcome) (T, error) {
	return codec.DecodeForRun[T](run.open(event.Result))
}
