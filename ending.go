package keelson

import (
	"errors"
	"fmt"

	"keelson.dev/keelson/internal/client/codec"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
)

// Every piece of the user's code ends in this file: a step, a workflow, a branch, a compensation and a handler.
// Only what that code has decided is recorded. A mistake in it blocks its run where it is, so that mended code can go on from there.

// needsOtherCode tells whether an error is no decision of the code that has returned it: only other code, a key or an upgrade can mend it.
func needsOtherCode(err error) bool {
	return err != nil && (errors.Is(err, errMisuse) || errors.Is(err, ErrCodec) || errors.Is(err, codec.ErrMissingField) ||
		errors.Is(err, ErrCrossRoute) && errors.Is(err, ErrNotApplied) || driver.Refusal(err).TooNew())
}

// decided takes what a workflow, a branch or a compensation has returned. It blocks the run if that needs other code, and then does not return.
func (r *Run) decided(err error) error {
	if needsOtherCode(err) {
		r.branch.Bug(err.Error())
	}
	return err
}

// attemptOf takes what a step's code has returned. It blocks the run by a panic, which counts only if the step's reads were not stale.
func (r *Run) attemptOf(step string, result []byte, err error) worker.Attempt {
	switch {
	case err == nil:
		return worker.Attempt{Result: r.seal(result)}
	case needsOtherCode(err):
		panic(fmt.Sprintf("the step %q: %v", step, err))
	}
	return worker.Attempt{Failure: withoutRefusal(r.sealFailure(err)), Permanent: isPermanent(err)}
}

var errHandlerExited = errors.New("the handler ended its goroutine")

// runHandler calls a consumer's handler, and gives an error that is safe to look at, however the handler ends.
func runHandler(handle func() error) error {
	ended := make(chan error, 1)
	go func() { // A handler can end its goroutine, which must not be the caller's.
		err := errHandlerExited
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("panic: %v", cause)
			}
			ended <- err
		}()
		returned := handle()
		if returned != nil { // Its methods are the user's code too, and panic if it is a nil pointer.
			_, _ = returned.Error(), errors.Is(returned, errHandlerExited)
		}
		err = returned
	}()
	return <-ended
}
