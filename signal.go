package keelson

import (
	"context"
	"fmt"
	"math"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/worker"
)

// Forever is the time-out of a wait that has no timer.
const Forever = time.Duration(math.MaxInt64)

// Signal is a kind of message to runs, which carries a T. A run keeps its signals, in order, until
// it waits for them.
type Signal[T any] struct{ name string }

// NewSignal declares a signal. Its name is also that of the steps that wait for it.
func NewSignal[T any](name string) Signal[T] { return Signal[T]{name} }

// SignalOptions make a signal safe to repeat, or to send early.
type SignalOptions struct {
	// Key drops the signal if the run has already had one with the same key.
	Key string
	// BeforeStart keeps the signal for a run that has not started. Without it, that is ErrNotFound.
	BeforeStart bool
}

// Send gives a run the signal. It reports false if the signal was a duplicate, or if the run had ended.
func (sig Signal[T]) Send(ctx context.Context, c *Client, runID string, payload T, options ...SignalOptions) (accepted bool, err error) {
	result, err := c.write(ctx, sig.send(runID, payload, options))
	return result.GetSignal().GetAccepted(), err
}

// SendTx is [Signal.Send] in a transaction or an outbox.
func (sig Signal[T]) SendTx(w Writer, runID string, payload T, options ...SignalOptions) (Pending[bool], error) {
	return pendingOf[bool](w, sig.send(runID, payload, options))
}

func (sig Signal[T]) send(runID string, payload T, options []SignalOptions) write {
	opts, err := optionsOf(options)
	if err != nil {
		return write{err: err}
	}
	data, err := encode(payload)
	signal := &api.Signal{RunId: runID, Name: sig.name, Payload: data, Key: opts.Key, BeforeStart: opts.BeforeStart}
	return write{effect: &api.Effect{Kind: &api.Effect_Signal{Signal: signal}}, err: err}
}

// Wait is a step that ends with the run's next signal of this kind, or with [ErrTimeout]. Exactly
// one of the two is recorded, and a signal that loses is kept for the next Wait.
func (sig Signal[T]) Wait(run *Run, timeout time.Duration) (T, error) {
	wait := &api.Wait{Signal: sig.name}
	if timeout != Forever {
		wait.ForMs = new(worker.TimerMillis(timeout))
	}
	return sig.wait(run, wait)
}

// WaitUntil is Wait with a deadline on the cluster's clock. A signal that came after the deadline
// loses, even if the run only now comes to wait for it.
func (sig Signal[T]) WaitUntil(run *Run, deadline time.Time) (T, error) {
	return sig.wait(run, &api.Wait{Signal: sig.name, UntilMs: deadlineMs(deadline)})
}

// wait hands a payload that is not a T to the code as an error, since the fault is the sender's.
func (sig Signal[T]) wait(run *Run, wait *api.Wait) (payload T, err error) {
	event := run.branch.Wait(sig.name, wait)
	if event.Failure != nil {
		return payload, decodeFailure(event.Failure)
	}
	if payload, err = decode[T](event.Result); err != nil {
		err = fmt.Errorf("signal %q: %w", sig.name, err)
	}
	return payload, err
}
