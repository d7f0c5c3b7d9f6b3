package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/keelsontest"
)

type shortfall struct{ Missing int }

func (s *shortfall) Error() string     { return fmt.Sprint(s.Missing, " pallets are missing") }
func (*shortfall) FailureCode() string { return "shortfall" }

type detour struct{ Missing int }

func (detour) Error() string       { return "a detour" }
func (detour) FailureCode() string { return "detour" }

func TestAFailureIsKnownByItsCodesAndNeverByItsText(t *testing.T) {
	t.Parallel()
	var (
		errNoTruck  = keelson.NewError("no_truck", "not found")
		errReworded = keelson.NewError("no_truck", "there is no such truck")
		errNoDriver = keelson.NewError("no_driver", "not found")
		errPlain    = errors.New("not found")
	)
	recognise := func(err error) error {
		for target, want := range map[error]bool{
			errNoTruck: true, errReworded: true, keelson.ErrNotFound: true, context.DeadlineExceeded: true,
			errNoDriver: false, errPlain: false, keelson.ErrCanceled: false, keelson.ErrNotApplied: false,
		} {
			if errors.Is(err, target) != want {
				return fmt.Errorf("whether it is %w must be %t", target, want)
			}
		}
		short, _ := errors.AsType[*shortfall](err)
		request, _ := errors.AsType[*keelson.Error](err)
		failure, _ := errors.AsType[*keelson.Failure](err)
		_, isDetour := errors.AsType[detour](err)
		if short == nil || short.Missing != 3 || request == nil || request.Code != "not_found" || isDetour ||
			failure.Code != "shortfall" || string(failure.Details) != `{"Missing":3}` {
			return fmt.Errorf("its types are lost: %v", []any{short, request, failure, isDetour})
		}
		return nil
	}

	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
	flow := keelson.NewWorkflow[string, string]("flow")
	flow.Handle(env.Worker, func(run *keelson.Run, _ string) (string, error) {
		err := run.Commit("reserve", func(tx *keelson.Tx) error {
			return errors.Join(&shortfall{3}, fmt.Errorf("truck 7: %w", errNoTruck), errorOf(accounts.GetTx(tx, "absent")),
				errPlain, context.DeadlineExceeded, errors.New(keelson.ErrCanceled.Error()))
		})
		if problem := recognise(err); problem != nil {
			t.Errorf("after the step: %v", problem)
		}
		return "", fmt.Errorf("booking: %w", err)
	})
	if problem := recognise(errorOf(flow.Execute(t.Context(), env.Client, "r", ""))); problem != nil {
		t.Errorf("after the run: %v", problem)
	}
}

// Here the whole message of the failure is the text of the other errors, and not only a part of it.
func TestAFailureMatchesNoErrorThatMerelyHasItsText(t *testing.T) {
	t.Parallel()
	text := keelson.ErrCanceled.Error()
	plain, coded := errors.New(text), keelson.NewError("coded", text)
	env := keelsontest.New(t, keelsontest.Options{})
	flow := keelson.NewWorkflow[string, string]("flow")
	thrown := map[string]error{"plain": plain, "coded": coded}
	flow.Handle(env.Worker, func(_ *keelson.Run, name string) (string, error) { return "", thrown[name] })
	for name := range thrown {
		_, err := flow.Execute(t.Context(), env.Client, name, name)
		if errors.Is(err, coded) != (name == "coded") || errors.Is(err, plain) || errors.Is(err, keelson.ErrCanceled) ||
			errors.Is(err, keelson.NewError("other", text)) {
			t.Errorf("the %s failure is matched by its text, or not by its code: %v", name, err)
		}
	}
}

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

func TestMistakesThatWouldPassInSilenceAreRefused(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	chores := keelson.NewQueue[int]("chores")
	f.fails(keelson.NewStreams[int]("").Consume(f.ctx, f.client, "no streams", keelson.GroupOptions{}, nil), keelson.ErrInvalid)
	f.fails(chores.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: -1}), keelson.ErrInvalid)
	f.fails(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: -1})), keelson.ErrInvalid)
}

func TestAnExecuteThatHasStartedItsRunNeverSaysNotApplied(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	outcome, unserved := make(chan error), keelson.NewWorkflow[int, int]("unserved")
	go func() { outcome <- errorOf(unserved.Execute(ctx, f.client, "r", 1)) }()
	for errorOf(f.client.DescribeRun(f.ctx, "r")) != nil {
		f.ok(f.ctx.Err())
	}
	cancel()
	f.fails(received(f, outcome), context.Canceled, keelson.ErrOutcomeUnknown)
}

// An errgroup ends its context with the first error as the cause, and Consume does so with that of a lost lease.
func TestAnErrorDoesNotMatchTheCauseOfItsContext(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	seats := keelson.NewKeys[string]("seats/")
	f.ok(seats.Put(f.ctx, f.client, "1a", "ada"))
	conflict := seats.Create(f.ctx, f.client, "1a", "bob")
	ctx, cancel := context.WithTimeoutCause(f.ctx, 300*time.Millisecond, conflict)
	defer cancel()

	unknown := errorOf(keelson.NewWorkflow[int, int]("unserved").Await(ctx, f.client, "r"))
	f.fails(unknown, context.DeadlineExceeded, keelson.ErrOutcomeUnknown)
	if errors.Is(unknown, keelson.ErrNotApplied) || errors.Is(unknown, keelson.ErrConflict) {
		t.Errorf("it also matches another request's error: %v", unknown)
	}
}

// failingCodec fails as one does whose own request for a key has failed.
type failingCodec struct{ err error }

func (c failingCodec) Encode([]byte) ([]byte, error) { return nil, c.err }
func (c failingCodec) Decode([]byte) ([]byte, error) { return nil, c.err }
func (c failingCodec) Digest(plain []byte) []byte    { return plain }

func TestAnErrorDoesNotMatchThatOfACodecsOwnRequest(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	seats := keelson.NewKeys[string]("seats/")
	f.ok(seats.Put(f.ctx, f.encoding(keyring(1)).client, "1a", "ada"))
	client := f.encoding(failingCodec{errorOf(seats.Get(f.ctx, f.client, "the codec's key"))}).client
	for _, err := range []error{errorOf(seats.Get(f.ctx, client, "1a")), seats.Put(f.ctx, client, "1a", "bob")} {
		f.fails(err, keelson.ErrCodec)
		if errors.Is(err, keelson.ErrNotFound) {
			t.Errorf("the key exists, and the error matches ErrNotFound: %v", err)
		}
	}
	f.fails(errorOf(seats.Get(f.ctx, f.encoding(failingCodec{io.EOF}).client, "1a")), keelson.ErrCodec, io.EOF)
}
