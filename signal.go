package keelson

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
)

// Forever is the time-out of a wait that has no timer.
const Forever = time.Duration(math.MaxInt64)

// Signal is a kind of message to runs, which carries a T. A run keeps its signals, in order, until
// it waits for them.
type Signal[T any] struct{ name string }

// NewSignal declares a signal. Its name is also that of the steps that wait for it.
func NewSignal[T any](name string) Signal[T] { return Signal[T]{name} }

// SignalOptions make a signal safe to repeat, to send early, or to send with a start.
type SignalOptions struct {
	// Key makes the signal a duplicate if one with the same name and key waits to be read, or has been read by a run with this id.
	// If that one had another payload, the send fails with [ErrIdempotencyMismatch].
	//
	// Once it has got [ErrRunEnded], so does every signal with this key and no Start, for the retention of idempotency keys.
	// [ErrNotFound] leaves the key free, so another copy may yet apply, and the error matches [ErrOutcomeUnknown].
	Key string
	// BeforeStart keeps the signal for a run that has not started. Without it, that is ErrNotFound.
	//
	// The sender then need not wait for the start, so there is no gain to measure. It is off because a mistyped id would get
	// no error. Turn it on where the signal can overtake the start. See journal/design/signals-and-ids.md.
	BeforeStart bool
	// UID is as in [RunOptions].
	UID string
	// Start, from [Workflow.NewRun], makes sure that the signal reaches a run. It is started if the id has no live
	// run, or if the live one ends without reading the signal.
	Start NewRun
}

// Send gives a run the signal. Once that is accepted, exactly one run reads it, or it goes to [Undelivered].
//
// It reports false for a duplicate. It fails with [ErrRunEnded] if the run has ended, and has read neither this signal
// nor an earlier one with its key. So a repeat tells what became of the first, also after the run's end.
func (sig Signal[T]) Send(ctx context.Context, c *Client, runID string, payload T, options ...SignalOptions) (accepted bool, err error) {
	result, err := c.write(ctx, sig.send(runID, payload, options))
	return result.GetSignal().GetAccepted(), err
}

// SendTx is [Signal.Send] in a transaction or an outbox. One from an outbox that is too late goes to [Undelivered].
func (sig Signal[T]) SendTx(w Writer, runID string, payload T, options ...SignalOptions) (Pending[bool], error) {
	return pendingOf[bool](w, sig.send(runID, payload, options))
}

func (sig Signal[T]) send(runID string, payload T, options []SignalOptions) write {
	opts, err := optionsOf(options)
	if err != nil {
		return write{err: err}
	}
	data, err := encode(payload)
	signal := &api.Signal{RunId: runID, Uid: opts.UID, Name: sig.name, Payload: data, Key: opts.Key, BeforeStart: opts.BeforeStart}
	start := opts.Start.start
	if start.effect != nil {
		signal.Start = proto.CloneOf(start.effect.GetStart()) // The caller may use its NewRun again.
	}
	return write{effect: &api.Effect{Kind: &api.Effect_Signal{Signal: signal}}, err: cmp.Or(err, start.err)}
}

// Wait is a step that ends with the run's next signal of this kind, or with [ErrTimeout]. Exactly
// one of the two is recorded, and a signal that loses is kept for the next Wait. A signal
// whose payload is not a T goes to [Undelivered], and the wait goes on. To wait for other things too, use [Select].
func (sig Signal[T]) Wait(run *Run, timeout time.Duration) (T, error) {
	wait := waitFor(timeout)
	wait.Signal = sig.name
	return sig.wait(run, wait)
}

// WaitUntil is Wait with a deadline on the cluster's clock. A signal that came after the deadline
// loses, even if the run only now comes to wait for it.
func (sig Signal[T]) WaitUntil(run *Run, deadline time.Time) (T, error) {
	return sig.wait(run, &api.Wait{Signal: sig.name, UntilMs: deadlineMs(deadline)})
}

func (sig Signal[T]) wait(run *Run, wait *api.Wait) (T, error) {
	payload, event := waitForSignal(run, sig.name, wait, func(event worker.Outcome) (T, error) { return sig.decode(run, event) })
	return payload, run.openFailure(event.Failure)
}

func (sig Signal[T]) decode(run *Run, event worker.Outcome) (payload T, err error) {
	if event.UpdateID != "" {
		return payload, errors.New("the run takes " + sig.name + " as a signal, and it was sent as an update")
	}
	return decodePayload[T](run, event)
}
