package driver

import (
	"context"
	"fmt"

	"keelson.dev/keelson/api"
)

// AwaitUpdate waits until an update that has been accepted is answered or rejected.
func (d *Driver) AwaitUpdate(ctx context.Context, namespace string, update *api.Signal) (*api.UpdateOutcome, error) {
	ask := func(ctx context.Context, q *api.Query) (*api.Reply, error) {
		q.Namespace = namespace
		return d.Ask(ctx, q)
	}
	for {
		if outcome, err := AwaitUpdateOnce(ctx, ask, update, longWaitMs); err != nil || outcome.IsFinal() {
			return outcome, err
		}
	}
}

// AwaitUpdateOnce waits up to waitMs for the outcome of an update that has been accepted. One that will never be answered is an error.
func AwaitUpdateOnce(
	ctx context.Context, ask func(context.Context, *api.Query) (*api.Reply, error), update *api.Signal, waitMs uint32,
) (*api.UpdateOutcome, error) {
	question := &api.AwaitUpdate{RunId: update.RunId, Name: update.Name, UpdateId: update.UpdateId}
	reply, err := ask(ctx, &api.Query{WaitMs: waitMs, Kind: &api.Query_AwaitUpdate{AwaitUpdate: question}})
	if err != nil {
		return nil, AnswerUnseen(update, err)
	}
	if refusal := reply.GetUpdate().GetError(); refusal != nil {
		return nil, refusal
	}
	return reply.GetUpdate(), nil
}

// WithoutCopies corrects the refusal of an update whose id is random, so that no other request has it. It changes err in place.
func WithoutCopies(err error) error {
	if refusal := Refusal(err); refusal.GetKeyUnbound() {
		refusal.OutcomeUnknown, refusal.KeyUnbound = false, false
	}
	return err
}

// AnswerUnseen corrects the error of a wait for an answer. "Not applied" is true of the wait, but a caller would take it to be about the update.
func AnswerUnseen(update *api.Signal, err error) error {
	refusal := Refusal(err)
	if refusal == nil {
		return err
	}
	message := fmt.Sprintf("run %q was not seen to answer the update %q, which can be repeated with the id %q: %s",
		update.RunId, update.Name, update.UpdateId, refusal.Message)
	return unseenAnswer{&api.Error{Code: refusal.Code, Message: message, OutcomeUnknown: true}, err}
}

// unseenAnswer still matches the error of the context that has ended the wait.
type unseenAnswer struct {
	refusal *api.Error
	cause   error
}

func (u unseenAnswer) Error() string   { return u.refusal.Error() }
func (u unseenAnswer) Unwrap() []error { return []error{u.refusal, u.cause} }
