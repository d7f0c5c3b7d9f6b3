package keelson

import (
	"errors"
	"fmt"
	"math"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// Each failed request matches one of these with [errors.Is]. docs/errors.md says what to do about each.
var (
	// ErrInvalid means that the request is malformed, and the message says how.
	ErrInvalid = codeError(api.Code_CODE_INVALID, "the request is malformed")
	// ErrTooLarge means that it is over one of the limits in docs/limits.md.
	ErrTooLarge = codeError(api.Code_CODE_TOO_LARGE, "the request is over a limit")
	// ErrCrossRoute means that the names of one [Tx] do not share a route.
	ErrCrossRoute = codeError(api.Code_CODE_CROSS_ROUTE, "one transaction or step touches two routes")
	// ErrNotFound means that there is no such key, run or dead letter.
	ErrNotFound = codeError(api.Code_CODE_NOT_FOUND, "not found")
	// ErrConflict means that a key or a stream was not as a Create, a swap or an AppendAt expected.
	ErrConflict = codeError(api.Code_CODE_CONFLICT, "a condition does not hold")
	// ErrOutOfBounds means that an add would leave its bounds, or that its key holds no number.
	ErrOutOfBounds = codeError(api.Code_CODE_OUT_OF_BOUNDS, "the number would leave its bounds")
	// ErrLeaseLost means that a job's lease has ended, so somebody else may have the job, or that a checkpoint's attempt is over.
	ErrLeaseLost = codeError(api.Code_CODE_LEASE_LOST, "the lease is no longer held")
	// ErrTruncated means that retention has overtaken an offset or a cursor, or that the offset was erased.
	ErrTruncated = codeError(api.Code_CODE_TRUNCATED, "the offset or cursor is no longer kept")
	// ErrIdempotencyMismatch means that the idempotency key was used for another request, whose outcome stands. This one may be its
	// repeat in another spelling, which must not be sent again under another key.
	ErrIdempotencyMismatch = codeError(api.Code_CODE_IDEMPOTENCY_MISMATCH, "the idempotency key was used for another request")
	// ErrWrongStatus means that the run cannot do this now, as when one that has ended is paused.
	ErrWrongStatus = codeError(api.Code_CODE_WRONG_STATUS, "the run's status does not allow this")
	// ErrAlreadyExists means that another run has the id, and the start's [IDPolicy] does not allow using or replacing it.
	ErrAlreadyExists = codeError(api.Code_CODE_ALREADY_EXISTS, "another run has the id")
	// ErrRunEnded means that a signal is too late: its run has ended, and has not read it. For an update, see [Update.Ask].
	ErrRunEnded = codeError(api.Code_CODE_RUN_ENDED, "the run has ended without reading the signal")
	// ErrTooOld means that the request went unanswered for longer than its retries are recognised.
	ErrTooOld = codeError(api.Code_CODE_TOO_OLD, "the request was first sent too long ago")
	// ErrOverloaded means that the cluster had no room for it until its context ended.
	ErrOverloaded = codeError(api.Code_CODE_OVERLOADED, "the cluster is overloaded")
	// ErrUnavailable means that no answer came until its context ended.
	ErrUnavailable = codeError(api.Code_CODE_UNAVAILABLE, "the cluster did not answer in time")
	// ErrUnauthenticated means that the token or the certificates are not accepted.
	ErrUnauthenticated = codeError(api.Code_CODE_UNAUTHENTICATED, "the token is missing, unknown, revoked or expired")
	// ErrDenied means that the token is for another namespace, or has too low a right.
	ErrDenied = codeError(api.Code_CODE_DENIED, "the token does not allow this")
	// ErrInternal means that the request met a bug in Keelson.
	ErrInternal = codeError(api.Code_CODE_INTERNAL, "the request met a bug in Keelson")
)

// Each failed request also matches exactly one of these two.
var (
	// ErrNotApplied means that the request changed nothing, and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrOutcomeUnknown means that the request may have applied, or may yet. Repeat it only if it is
	// harmless twice, or has an idempotency key.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Error is why a request failed. If its context ended, it matches the context's error as well. Of the context's
// cause, which may be another request's error, it has only the text.
type Error struct {
	// Code is stable, such as "conflict".
	Code    string
	Message string
	// OutcomeUnknown is false if the request was surely not applied.
	OutcomeUnknown bool
	// Offset is a stream's end after a conflict, or after ErrTruncated its first offset kept, or that to which a recovery has taken it back.
	Offset uint64
	// Epoch goes with Offset after ErrTruncated: see [ReadOptions].
	Epoch uint64
	// Erased says, after ErrTruncated, that all records below Offset were erased on purpose: see [Streams.Erase].
	Erased bool

	cause error
	// misuse is set if the error matches errMisuse.
	misuse bool
	// recorded is set if the Error is the cause of a Failure. That one step was not applied says nothing
	// about its run, so such an Error matches neither ErrNotApplied nor ErrOutcomeUnknown.
	recorded bool
}

func codeError(code api.Code, message string) error {
	return &Error{Code: code.Name(), Message: message}
}

// publicError turns an error of the driver, or an *api.Error, into an *Error. It leaves others alone.
func publicError(err error) error {
	if err == nil {
		return nil
	}
	refusal := driver.Refusal(err)
	if refusal == nil {
		return err
	}
	code := refusal.Code
	if code == api.Code_CODE_MOVED { // where slots live is no concern of the caller's
		code = api.Code_CODE_UNAVAILABLE
	}
	return &Error{
		Code: code.Name(), Message: refusal.Message, OutcomeUnknown: refusal.OutcomeUnknown,
		Offset: refusal.Offset, Epoch: refusal.Epoch, Erased: refusal.Erased, cause: err,
	}
}

// Error is the message, with the code and whether the request may have applied.
func (e *Error) Error() string {
	return e.Message + " (" + e.Code + ", " + e.outcome().Error() + ")"
}

// Is matches an Error with the same code, and ErrNotApplied or ErrOutcomeUnknown.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code || !e.recorded && target == e.outcome() || e.misuse && target == errMisuse
}

// Unwrap leads to the context's error, if that ended the request.
func (e *Error) Unwrap() error { return e.cause }

func (e *Error) outcome() error {
	if e.OutcomeUnknown {
		return ErrOutcomeUnknown
	}
	return ErrNotApplied
}

// withOutcome makes an error that is no [Error] match ErrNotApplied or ErrOutcomeUnknown, unless it matches one already.
func withOutcome(err, outcome error) error {
	if err == nil || errors.Is(err, ErrNotApplied) || errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w (%w)", err, outcome)
}

// errMisuse matches the errors of invalidf.
var errMisuse = errors.New("the SDK was misused")

// invalidf is for a mistake in the calling code that the SDK finds by itself. In a workflow, such an error blocks the run.
func invalidf(format string, args ...any) error {
	refusal := api.Errorf(api.Code_CODE_INVALID, format, args...)
	return &Error{Code: refusal.Code.Name(), Message: refusal.Message, cause: refusal, misuse: true}
}

// checkCount refuses a number that the wire would turn into another.
func checkCount(what string, n int) error {
	if n < 0 || n > math.MaxInt32 {
		return invalidf("%s is %d, and must be from 0 to %d", what, n, math.MaxInt32)
	}
	return nil
}
