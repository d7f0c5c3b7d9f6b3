package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// gatewayError has the shape of url.Error, os.PathError and most other errors in Go: some data, and its cause.
type gatewayError struct {
	Status int
	Err    error
}

func (e *gatewayError) Error() string     { return "the gateway has failed: " + e.Err.Error() }
func (e *gatewayError) Unwrap() error     { return e.Err }
func (*gatewayError) FailureCode() string { return "gateway" }

// newerGatewayError is a later version of it, which cannot read the old details.
type newerGatewayError struct{ Status string }

func (newerGatewayError) Error() string       { return "the gateway has failed" }
func (newerGatewayError) FailureCode() string { return "gateway" }

// These would come back without some of their data.
type (
	hiddenStatusError struct{ status int }
	embeddingError    struct{ error }
	stringerError     struct{ Status fmt.Stringer }
)

func (hiddenStatusError) Error() string       { return "hidden" }
func (hiddenStatusError) FailureCode() string { return "hidden" }
func (embeddingError) FailureCode() string    { return "embedding" }
func (stringerError) Error() string           { return "stringer" }
func (stringerError) FailureCode() string     { return "stringer" }

// failWith starts a run whose call fails for good with err.
func failWith(f fixture, name string, err error) keelson.Workflow[string, string] {
	pay, worker := keelson.NewWorkflow[string, string](name), keelson.NewWorker(f.client)
	pay.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("charge", func(context.Context, string) error { return keelson.Permanent(err) })
	})
	f.background(worker.Run)
	f.ok(errorOf(pay.Start(f.ctx, f.client, name, "")))
	return pay
}

func TestARecordedErrorThatWrapsItsCauseCanBeReadWithErrorsAs(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	errBusy := keelson.NewError("busy", "it is busy")
	original := &gatewayError{Status: 502, Err: fmt.Errorf("%w: %w", errBusy, io.ErrUnexpectedEOF)}
	_, err := failWith(f, "pay", original).Await(f.ctx, f.client, "pay")
	failed, ok := errors.AsType[*gatewayError](err)
	if !ok || failed.Status != 502 || failed.Error() != original.Error() || !errors.Is(failed.Err, errBusy) {
		t.Errorf("got %#v from %v", failed, err)
	}
	if newer, ok := errors.AsType[newerGatewayError](err); ok {
		t.Errorf("the details were read as %#v", newer)
	}
}

func TestAnErrorThatCannotBeReadBackBlocksItsRun(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	for _, err := range []keelson.Coded{hiddenStatusError{502}, embeddingError{io.EOF}, stringerError{time.Second}} {
		failWith(f, err.FailureCode(), err)
		f.fails(f.blockedOrEnded(err.FailureCode()).Err, keelson.ErrPanic)
	}
}
