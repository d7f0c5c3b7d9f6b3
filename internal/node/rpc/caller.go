package rpc

import (
	"context"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/lobby"
)

const (
	// tryFor is how long a call is retried, on top of its wait, unless its caller set a deadline.
	tryFor = 10 * time.Second
	// answerTime is kept back from a caller's deadline, so that it hears whether its request applied.
	answerTime = 50 * time.Millisecond
)

// caller is what a call's headers say, and the driver that works for it.
type caller struct {
	*driver.Driver
	namespace, idempotencyKey string
	stale                     bool
	session                   session
	trace                     *api.Trace
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// callers is the interceptor that gives each call its caller.
type callers func() (*driver.Driver, error)

func (f callers) enter(ctx context.Context, header http.Header) (_ context.Context, err error) {
	c := &caller{namespace: access.Namespace(header), idempotencyKey: header.Get(IdempotencyHeader)}
	if c.namespace == api.DirectoryNamespace {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the namespace %q is the cluster's own", c.namespace)
	}
	if c.Driver, err = f(); err != nil {
		return nil, err
	}
	if c.stale, c.session, err = readSession(header, c.Layout().ClusterId); err != nil {
		return nil, err
	}
	c.trace = api.NewTrace(header.Get("Traceparent"), strings.Join(header.Values("Tracestate"), ","))
	return context.WithValue(driver.WithRemoteCaller(ctx, lobby.HasHungUp), callerKey{}, c), nil
}

func (f callers) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		ctx, err := f.enter(ctx, request.Header())
		if err != nil {
			return nil, err
		}
		if mayWait(request.Any()) {
			if err := lobby.RequestOf(ctx).Waits(); err != nil {
				return nil, err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, timeFor(ctx, request.Any()))
		defer cancel()
		response, err := next(ctx, request)
		if c := callerOf(ctx); c.session != nil {
			setSession(ctx, c.session.with(c.Indexes(), c.Layout().ClusterId))
		}
		return response, err
	}
}

func (f callers) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		ctx, err := f.enter(ctx, conn.RequestHeader())
		if err != nil {
			return err
		}
		if err := lobby.RequestOf(ctx).Waits(); err != nil {
			return err
		}
		if c := callerOf(ctx); c.session != nil {
			setSession(ctx, c.session.with(map[uint32]uint64{everywhere: 1}, c.Layout().ClusterId))
		}
		return next(ctx, conn)
	}
}

func (callers) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// mayWait tells whether a unary call may be parked.
func mayWait(request any) bool {
	if update, ok := request.(*api.UpdateRequest); ok && update.WaitMs == nil {
		return true
	}
	r, ok := request.(interface{ GetWaitMs() uint32 })
	return ok && r.GetWaitMs() > 0
}

// timeFor is how long the node works on a unary call.
func timeFor(ctx context.Context, request any) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		left := time.Until(deadline)
		return left - min(answerTime, left/10)
	}
	if r, waits := request.(interface{ GetWaitMs() uint32 }); waits {
		return min(time.Duration(r.GetWaitMs())*time.Millisecond, api.MaxWait) + tryFor
	}
	return tryFor
}

// waitFor shortens a call's wait, so that its answer is "nothing yet" and not a missed deadline.
func waitFor(ctx context.Context, ms uint32) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(min(time.Duration(ms)*time.Millisecond, api.MaxWait, time.Until(deadline)*9/10), 0)
}

// command is the caller's, if it has the rights.
func command(ctx context.Context, conditions []*api.Condition, effects []*api.Effect) (*api.Command, error) {
	c := callerOf(ctx)
	cmd := &api.Command{Namespace: c.namespace, IdempotencyKey: c.idempotencyKey, Conditions: conditions, Effects: effects, Trace: c.trace}
	// The node's driver may do anything, and a transaction can hold any effect.
	if refusal := cmd.Permitted(access.CallerOf(ctx).Grant()); refusal != nil {
		return nil, refusal
	}
	return cmd, nil
}

func apply(ctx context.Context, effect *api.Effect) (*api.Result, error) {
	cmd, err := command(ctx, nil, []*api.Effect{effect})
	if err != nil {
		return nil, err
	}
	reply, err := callerOf(ctx).Do(ctx, cmd)
	if err != nil {
		return nil, err
	}
	return reply.Results[0], nil
}

// perform is apply for an effect that has nothing to tell.
func perform(ctx context.Context, effect *api.Effect) (*api.Empty, error) {
	_, err := apply(ctx, effect)
	return &api.Empty{}, err
}

// ask answers a query about one name.
func ask(ctx context.Context, q *api.Query) (*api.Reply, error) {
	c := callerOf(ctx)
	q.Namespace = c.namespace
	if c.stale {
		c.session.allowStale(q, c.Layout())
	}
	return c.Ask(ctx, q)
}
