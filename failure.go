package keelson

import (
	"encoding/json"
	"errors"
	"slices"
	"unicode/utf8"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/worker"
)

// A step or a run that did not fail by its own code matches one of these with [errors.Is].
var (
	// ErrTimeout means that the timer came before the signal.
	ErrTimeout = errors.New("the wait timed out")
	// ErrCanceled means that the run was canceled. Return it, and the run's compensations are done.
	ErrCanceled = errors.New("the run was canceled")
	// ErrTerminated means that the run was ended from outside, without running any more code.
	ErrTerminated = errors.New("the run was terminated")
	// ErrRefused means that Keelson would not accept the step, and that none of its effects applied.
	// The error also matches the reason, such as [ErrOutOfBounds] or [ErrTooLarge].
	ErrRefused = errors.New("the step was refused")
)

// [RunInfo.Err] matches one of these while a run is blocked: its code keeps it from going on. It is offered to every
// other worker, and tried again after a growing back-off, so it goes on by itself when mended code is deployed.
var (
	// ErrPanic means that the code has panicked, or has misused the SDK.
	ErrPanic = errors.New("the workflow's code panicked")
	// ErrMismatch means that the code does not fit the run's input or history, or has too low a version.
	ErrMismatch = errors.New("the code does not match the run's history")
	// ErrCrashed means that workers die soon after they begin the run's code. It is tried in isolation, and then paused.
	ErrCrashed = errors.New("the run crashes its workers")
)

// Permanent marks an error from a step's code as final: it is recorded as the step's outcome, where
// other errors lead to another attempt. ErrInvalid and ErrTooLarge are final as they are, and so in a
// [Commit] are ErrNotFound and ErrConflict. But a mistake that only other code can mend is never recorded, and
// blocks the run instead: ErrCrossRoute, a value that cannot be stored, or another misuse of the SDK.
func Permanent(err error) error {
	if err == nil {
		return nil
	}
	return permanent{err}
}

type permanent struct{ error }

func (p permanent) Unwrap() error { return p.error }

func isPermanent(err error) bool {
	_, marked := errors.AsType[permanent](err)
	return marked || errors.Is(err, ErrInvalid) || errors.Is(err, ErrTooLarge)
}

// Failure is an error as it was recorded. Steps and runs hand back their errors in this form, also
// the first time, so that code takes the same path at a replay and in another process.
//
// It matches, with [errors.Is], every error that the original wrapped, by that error's text. So
// your own sentinel errors work as usual, as long as their text stays the same. [errors.As] cannot
// reach the original's type: return such data as a result.
type Failure struct {
	Message string
	marks   []string
}

// A failure remembers at most maxMarks wrapped errors, each by its first markRunes.
const (
	maxMarks  = 64
	markRunes = 256
)

// Error is the original error's text.
func (f *Failure) Error() string { return f.Message }

// Is tells whether the original error was, or wrapped, one with target's text.
func (f *Failure) Is(target error) bool { return slices.Contains(f.marks, markOf(target)) }

// markOf is what a Failure remembers an error by: the code of an *Error, and the text of any other.
func markOf(err error) string {
	if e, ok := err.(*Error); ok { //nolint:errorlint // each link of a chain has its own mark
		return "keelson:" + e.Code
	}
	text := err.Error()
	if len(text) <= markRunes && utf8.ValidString(text) {
		return text
	}
	runes := []rune(text)
	return string(runes[:min(len(runes), markRunes)])
}

func appendMarks(marks []string, err error) []string {
	if err == nil {
		return marks
	}
	if mark := markOf(err); !slices.Contains(marks, mark) {
		marks = append(marks, mark)
	}
	switch e := err.(type) { //nolint:errorlint // this is the walk along the chain
	case *Failure:
		marks = append(marks, e.marks...)
	case interface{ Unwrap() error }:
		marks = appendMarks(marks, e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, inner := range e.Unwrap() {
			marks = appendMarks(marks, inner)
		}
	}
	return marks
}

func encodeFailure(err error) *api.Failure {
	failure := worker.NewFailure(api.Failure_KIND_APPLICATION, err.Error())
	marks := appendMarks(nil, err)
	// Sentinels lie at the end of a chain.
	failure.Details, _ = json.Marshal(marks[max(len(marks)-maxMarks, 0):])
	return failure
}

var failureKinds = map[api.Failure_Kind]error{
	api.Failure_KIND_TIMEOUT:    ErrTimeout,
	api.Failure_KIND_CANCELED:   ErrCanceled,
	api.Failure_KIND_TERMINATED: ErrTerminated,
	api.Failure_KIND_REFUSED:    ErrRefused,
	api.Failure_KIND_PANIC:      ErrPanic,
	api.Failure_KIND_MISMATCH:   ErrMismatch,
	api.Failure_KIND_CRASHED:    ErrCrashed,
}

// decodeFailure ignores details that it cannot read, which another SDK may have written.
func decodeFailure(failure *api.Failure) error {
	if failure == nil {
		return nil
	}
	f := &Failure{Message: failure.Message}
	if failure.Kind == api.Failure_KIND_REFUSED {
		if refusal := new(api.Error); refusal.UnmarshalVT(failure.Details) == nil {
			f.marks = append(f.marks, markOf(codeError(refusal.Code, "")))
		}
	} else if len(failure.Details) > 0 {
		_ = json.Unmarshal(failure.Details, &f.marks)
	}
	if kind := failureKinds[failure.Kind]; kind != nil {
		f.marks = append(f.marks, kind.Error())
		if f.Message == "" {
			f.Message = kind.Error()
		}
	}
	return f
}
