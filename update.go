package keelson

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
)

// Update is a kind of request to runs, which carries an In and is answered with an Out. It is a [Signal] with a place for its
// answer: a run keeps its updates, in order, until it waits for them. The answer can commit together with the writes that handle it.
type Update[In, Out any] struct{ name string }

// NewUpdate declares an update. Its name is also that of the steps that wait for it, and must not be that of a signal.
func NewUpdate[In, Out any](name string) Update[In, Out] { return Update[In, Out]{name} }

// UpdateOptions make an update safe to repeat, or send it with a start.
type UpdateOptions struct {
	// ID names the request among those of this update to this run id. A repeat gets the first one's outcome, also from another
	// process and after the run's end, for the retention of idempotency keys. With another input it fails with
	// [ErrIdempotencyMismatch]. A refusal binds it as it does a signal's key. By default the id is random, and only the
	// retries within one call are safe.
	ID string
	// UID and Start are as in [SignalOptions].
	UID   string
	Start NewRun
}

// Ask gives a run the update, and waits for its answer. If the run rejects it, the error is a [*Failure].
//
// If the run ends without an answer, the error is [ErrRunEnded]. It matches [ErrNotApplied] if the run never took the update, and otherwise
// [ErrOutcomeUnknown]. If ctx ends first, the update stays with the run, and a repeat with its id waits on.
func (u Update[In, Out]) Ask(ctx context.Context, c *Client, runID string, input In, options ...UpdateOptions) (out Out, err error) {
	opts, err := optionsOf(options)
	w := NewSignal[In](u.name).send(runID, input, []SignalOptions{{UID: opts.UID, Start: opts.Start}})
	update := w.effect.GetSignal()
	update.UpdateId, w.err = cmp.Or(opts.ID, rand.Text()), cmp.Or(err, w.err)
	if err := c.apply(ctx, w); opts.ID == "" && driver.Refusal(err).GetKeyUnbound() {
		return out, publicError(driver.WithoutCopies(driver.Refusal(err)))
	} else if err != nil {
		return out, err
	}
	outcome, err := c.awaitUpdate(ctx, update)
	if err != nil {
		return out, err
	}
	return openOutcome[Out](c.sealer, outcome.Result, outcome.Failure)
}

func (c *Client) awaitUpdate(ctx context.Context, update *api.Signal) (*api.UpdateOutcome, error) {
	if c.harness != nil {
		err := c.harness.BeforeAnswer(ctx, update.RunId, func() bool {
			outcome, err := driver.AwaitUpdateOnce(ctx, c.ask, update, 0)
			return err != nil || outcome.IsFinal()
		})
		if err != nil {
			return nil, publicError(driver.AnswerUnseen(update, err))
		}
	}
	outcome, err := c.cluster().AwaitUpdate(ctx, c.namespace, update)
	err = publicError(err)
	if e, ok := errors.AsType[*Error](err); ok { // Why the input does not decode has come from a worker.
		e.Message = c.sealer.showText(e.Message)
	}
	return outcome, err
}

// Wait is a step that ends with the run's next update of this kind, or with [ErrTimeout]. One whose input is not
// an In fails for its caller with [ErrInvalid], and the wait goes on. To wait for other things too, use [Select].
func (u Update[In, Out]) Wait(run *Run, timeout time.Duration) (Request[In, Out], error) {
	wait := waitFor(timeout)
	wait.Signal = u.name
	request, event := waitForSignal(run, u.name, wait, func(event worker.Outcome) (Request[In, Out], error) { return u.decode(run, event) })
	return request, run.openFailure(event.Failure)
}

func (u Update[In, Out]) decode(run *Run, event worker.Outcome) (Request[In, Out], error) {
	if event.UpdateID == "" {
		return Request[In, Out]{}, errors.New("the run takes " + u.name + " as an update, and it was sent as a signal")
	}
	input, err := decodePayload[In](run, event)
	return Request[In, Out]{ID: event.UpdateID, Input: input, name: u.name}, err
}

// Request is an update that a run has taken. Its caller waits until the run answers or rejects it, which it may do after other
// steps. Only the first answer counts. If the run ends or continues as new without one, the caller is told that the outcome is unknown.
type Request[In, Out any] struct {
	// ID is as in [UpdateOptions].
	ID    string
	Input In

	name string
}

// AnswerTx answers in a [Commit] of the run. The caller gets the answer if and only if that step's writes apply.
func (r Request[In, Out]) AnswerTx(tx *Tx, answer Out) error {
	data, err := encode(answer)
	return r.send(tx, &api.AnswerUpdate{Result: data}, err)
}

// RejectTx is [Request.AnswerTx] with an error for the caller, who recognises it by its code: see [NewError].
func (r Request[In, Out]) RejectTx(tx *Tx, why error) error {
	if why == nil {
		return tx.fail(invalidf("the update %q is rejected with a nil error", r.name))
	}
	return r.send(tx, &api.AnswerUpdate{Failure: encodeFailure(why)}, nil)
}

func (r Request[In, Out]) send(tx *Tx, answer *api.AnswerUpdate, err error) error {
	if !tx.inStep() || r.name == "" {
		return tx.fail(invalidf("an update is answered only in a step of its run, through the Request that a wait has given"))
	}
	answer.Name, answer.UpdateId = r.name, r.ID
	return tx.Outbox().add(write{effect: &api.Effect{Kind: &api.Effect_AnswerUpdate{AnswerUpdate: answer}}, err: err})
}

// Answer is a [Commit] that only answers. Its name is "answer", a space, and the update's name.
func (r Request[In, Out]) Answer(run *Run, answer Out) error {
	return run.Commit("answer "+r.name, func(tx *Tx) error { return r.AnswerTx(tx, answer) })
}

// Reject is a [Commit] that only rejects. It has the same name as that of [Request.Answer].
func (r Request[In, Out]) Reject(run *Run, why error) error {
	return run.Commit("answer "+r.name, func(tx *Tx) error { return r.RejectTx(tx, why) })
}
