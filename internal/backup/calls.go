package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/trust"
)

// These bound a question, a silence while a chunk is on its way, and a call for which a node asks others.
const (
	questionTime = 3 * time.Second
	chunkSilence = 30 * time.Second
	longCallTime = 90 * time.Second
)

// nodeError is a call that failed. Any other error is this machine's own.
type nodeError struct {
	addr string
	// cause is an *api.Error if the node has refused.
	cause error
}

func (e *nodeError) Error() string { return fmt.Sprintf("%s: %v", e.addr, e.cause) }
func (e *nodeError) Unwrap() error { return e.cause }

func isNodeError(err error) bool {
	_, is := errors.AsType[*nodeError](err)
	return is
}

// isRetryable tells whether the same call may do better later, or at another node.
func isRetryable(err error) bool {
	refusal := driver.Refusal(err)
	return isNodeError(err) && (refusal == nil || refusal.Code.Retryable())
}

// method is one of the Backups service, such as apiconnect.BackupsClient.Cut.
type method[Request, Response any] func(apiconnect.BackupsClient, context.Context, Request) (Response, error)

// call is for a small request and a small answer. The node is told how long it has.
func call[Request, Response any](ctx context.Context, j Job, addr string, patience time.Duration, m method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return send(ctx, j, addr, m, request)
}

// send makes a *nodeError of any failure of the call itself.
func send[Request, Response any](ctx context.Context, j Job, addr string, m method[Request, Response], request Request) (Response, error) {
	response, err := m(apiconnect.NewBackupsClient(sourceClient{j.Client, j.source}, trust.URL(addr)), ctx, request)
	return response, explainCall(addr, err)
}

func explainCall(addr string, err error) error {
	if mismatch, ok := errors.AsType[trust.Mismatch](err); ok {
		return &nodeError{addr, mismatch}
	}
	if refusal := driver.WireRefusal(err); refusal != nil {
		return &nodeError{addr, refusal}
	}
	if wire, ok := errors.AsType[*connect.Error](err); ok {
		return &nodeError{addr, wire.Unwrap()}
	}
	return err
}

// answeringFirst moves the addresses to the end that do not answer a short question, up to the first that does.
// A frozen node would otherwise use up all the time of a long call.
func (j Job) answeringFirst(ctx context.Context) []string {
	i := 0
	for i < len(j.Addrs)-1 && !j.answers(ctx, j.Addrs[i]) {
		i++
	}
	return slices.Concat(j.Addrs[i:], j.Addrs[:i])
}

func (j Job) answers(ctx context.Context, addr string) bool {
	// No backup has the number 0, so this keeps nothing.
	_, err := call(ctx, j, addr, questionTime, apiconnect.BackupsClient.KeepCopies, &api.KeepCopies{})
	return err == nil || driver.Refusal(err) != nil
}

// cut gives up on a node that falls silent meanwhile, if another is left to ask.
func (j Job) cut(ctx context.Context) (*api.Manifest, error) {
	left := j.Addrs
	return callAny(ctx, j, longCallTime, func(c apiconnect.BackupsClient, ctx context.Context, e *api.Empty) (*api.Manifest, error) {
		ctx, giveUp := context.WithCancel(ctx)
		var watching sync.WaitGroup
		defer watching.Wait()
		defer giveUp()
		if addr := left[0]; len(left) > 1 {
			left = left[1:]
			watching.Go(func() {
				j.awaitSilence(ctx, addr)
				giveUp()
			})
		}
		return c.Cut(ctx, e)
	}, &api.Empty{})
}

// awaitSilence returns when a node has left two questions in a row unanswered, or ctx has ended.
func (j Job) awaitSilence(ctx context.Context, addr string) {
	for silences := 0; silences < 2; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if silences++; j.answers(ctx, addr) {
			silences = 0
		}
	}
}

// callAny is for a call that is safe to repeat, and that any node can answer.
func callAny[Request, Response any](ctx context.Context, j Job, patience time.Duration, m method[Request, Response], request Request) (response Response, err error) {
	err = errors.New("there is no address to connect to")
	var refused error // A node's own reason says more than the silence of a later one.
	for _, addr := range j.Addrs {
		response, err = call(ctx, j, addr, patience, m, request)
		if !isRetryable(err) && !errors.As(err, new(trust.Mismatch)) {
			return response, err
		}
		if driver.Refusal(err) != nil {
			refused = err
		}
	}
	return response, cmp.Or(refused, err)
}
