package driver

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
	"keelson.dev/keelson/internal/wire/trust"
)

// ErrClosed is the cause of a request's failure after Close.
var ErrClosed = errors.New("the client is closed")

// givenUpError is the error of a request that was given up: what is known of it, and why it was.
type givenUpError struct {
	known *api.Error
	cause error
}

func (e *givenUpError) Error() string   { return e.known.Error() }
func (e *givenUpError) Unwrap() []error { return []error{e.known, e.cause} }

// giveUp explains a request that cause has ended. last is its latest refusal, if it had one.
func giveUp(cause error, last *api.Error, outcomeUnknown bool) error {
	known := &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: cause.Error(), OutcomeUnknown: outcomeUnknown}
	if refusal := Refusal(cause); isBadToken(cause) || refusal.GetCode() == api.Code_CODE_OVERLOADED { // That is a ReplyRoom's.
		known.Code, known.Message = refusal.Code, refusal.Message
	} else if last != nil {
		known.Code = last.Code
		known.Message = fmt.Sprintf("%v, after: %s", cause, last.Message)
	}
	return &givenUpError{known, cause}
}

// contained runs a share of a request that has a goroutine of its own, and gives its panic as an error.
func contained(work func() error) (err error) {
	defer contain.Panic(func() {
		err = &api.Error{Code: api.Code_CODE_INTERNAL, Message: "the request has met a bug, which is in the log", OutcomeUnknown: true}
	})
	return work()
}

// withCause adds the reason that ctx was given when it was canceled, if there is one. It adds only the text.
// The reason is often another request's error, whose code and outcome say nothing about this request.
func withCause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
		return fmt.Errorf("%w: %s", err, cause.Error())
	}
	return err
}

// Refusal is the *api.Error in an error from this package, or nil.
func Refusal(err error) *api.Error {
	refusal, _ := errors.AsType[*api.Error](err)
	return refusal
}

// WireRefusal is Refusal for the error of a gRPC or HTTP call. It is nil if no node answered, unless trust has failed.
func WireRefusal(err error) *api.Error {
	if wire, ok := errors.AsType[*connect.Error](err); ok && len(wire.Details()) > 0 {
		detail, _ := wire.Details()[0].Value()
		refusal, _ := detail.(*api.Error)
		return refusal
	}
	return Refusal(err)
}

func isMoved(err error) bool { return Refusal(err).GetCode() == api.Code_CODE_MOVED }

// isLasting tells whether err is a refusal that another try would meet again.
func isLasting(err error) bool {
	refusal := Refusal(err)
	return refusal != nil && !refusal.Code.Retryable()
}

func isBadToken(err error) bool {
	return Refusal(err).GetCode() == api.Code_CODE_UNAUTHENTICATED && !errors.As(err, new(trust.Mismatch))
}

func errNoSlot(slot uint32) error {
	return api.Errorf(api.Code_CODE_INVALID, "no partition owns slot %d", slot)
}
