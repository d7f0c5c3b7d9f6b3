package rpc

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// grpcCodes also decide the HTTP status.
var grpcCodes = map[api.Code]connect.Code{
	api.Code_CODE_INVALID:              connect.CodeInvalidArgument,
	api.Code_CODE_TOO_LARGE:            connect.CodeInvalidArgument,
	api.Code_CODE_CROSS_ROUTE:          connect.CodeInvalidArgument,
	api.Code_CODE_NOT_FOUND:            connect.CodeNotFound,
	api.Code_CODE_CONFLICT:             connect.CodeAborted,
	api.Code_CODE_OUT_OF_BOUNDS:        connect.CodeFailedPrecondition,
	api.Code_CODE_LEASE_LOST:           connect.CodeFailedPrecondition,
	api.Code_CODE_TRUNCATED:            connect.CodeOutOfRange,
	api.Code_CODE_IDEMPOTENCY_MISMATCH: connect.CodeAlreadyExists,
	api.Code_CODE_WRONG_STATUS:         connect.CodeFailedPrecondition,
	api.Code_CODE_ALREADY_EXISTS:       connect.CodeAlreadyExists,
	api.Code_CODE_RUN_ENDED:            connect.CodeFailedPrecondition,
	api.Code_CODE_TOO_OLD:              connect.CodeDeadlineExceeded,
	api.Code_CODE_OVERLOADED:           connect.CodeResourceExhausted,
	api.Code_CODE_UNAVAILABLE:          connect.CodeUnavailable,
	api.Code_CODE_INTERNAL:             connect.CodeInternal,
	api.Code_CODE_UNAUTHENTICATED:      connect.CodeUnauthenticated,
	api.Code_CODE_DENIED:               connect.CodePermissionDenied,
}

// wireError gives an error that holds an *api.Error its gRPC code, details and headers.
func wireError(err error) error {
	refusal := driver.Refusal(err)
	if refusal == nil {
		return err
	}
	if refusal.Code == api.Code_CODE_MOVED { // where slots live is no concern of the caller's
		refusal = proto.CloneOf(refusal)
		refusal.Code = api.Code_CODE_UNAVAILABLE
	}
	code, outcome := grpcCodes[refusal.Code], "not-applied"
	if refusal.OutcomeUnknown {
		outcome = "unknown"
	}
	// Proxies and gRPC libraries retry "unavailable" by themselves, which would not be safe. A refusal that only leaves its key free
	// keeps its code, which callers test for.
	if refusal.OutcomeUnknown && !refusal.KeyUnbound {
		code = connect.CodeDeadlineExceeded
	}
	wire := connect.NewError(code, refusal)
	if detail, err := connect.NewErrorDetail(refusal); err == nil {
		wire.AddDetail(detail)
	}
	wire.Meta().Set(CodeHeader, refusal.Code.Name())
	wire.Meta().Set(OutcomeHeader, outcome)
	return wire
}

// gRPC sends an error in headers, of which many libraries take only 8 KiB. The message is there three times, and all of it is
// escaped or in base64.
const (
	maxGRPCMessageBytes = 768
	maxGRPCValueBytes   = 1 << 10
)

// fitFor cuts a refusal down to what a protocol can carry.
func fitFor(protocol string, err error) error {
	refusal := driver.Refusal(err)
	if refusal == nil || protocol != connect.ProtocolGRPC && protocol != connect.ProtocolGRPCWeb {
		return err
	}
	refusal = proto.CloneOf(refusal)
	if len(refusal.Current.GetValue()) > maxGRPCValueBytes {
		refusal.Current.Value, refusal.ValueOmitted = nil, true
	}
	if text, half := refusal.Message, maxGRPCMessageBytes/2; len(text) > maxGRPCMessageBytes {
		refusal.Message = strings.ToValidUTF8(text[:half]+"..."+text[len(text)-half:], "") // The way out is at the end.
	}
	return refusal
}

var refuser = connect.NewErrorWriter()

// upgradeStatuses are those with which an upgrade is refused for want of rights.
var upgradeStatuses = map[api.Code]int{
	api.Code_CODE_UNAUTHENTICATED: http.StatusUnauthorized,
	api.Code_CODE_DENIED:          http.StatusForbidden,
	api.Code_CODE_UNAVAILABLE:     http.StatusServiceUnavailable,
}

// Refuse answers a request that no handler has seen: in plain text if it is an upgrade, in its own
// protocol if it is gRPC, and else in JSON.
func Refuse(w http.ResponseWriter, r *http.Request, refusal *api.Error) {
	if refusal.Code == api.Code_CODE_UNAUTHENTICATED {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	if status := upgradeStatuses[refusal.Code]; status != 0 && r.Header.Get("Upgrade") != "" {
		http.Error(w, refusal.Message, status)
		return
	}
	_ = refuser.Write(w, r, wireError(refusal)) // fails only if the caller has gone
}

// cutShort gives the real reason for a call that was canceled because its token ended. Whether the call applied stays as err has it.
func cutShort(ctx context.Context, err error) error {
	ended := driver.Refusal(context.Cause(ctx))
	if ended == nil || err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	known := driver.Refusal(err)
	return &api.Error{Code: ended.Code, Message: ended.Message, OutcomeUnknown: known.GetOutcomeUnknown() || known == nil && err != nil}
}

// withCode calls a bare error, such as a disk's or that of a context that has ended, unavailable.
func withCode(err error, mayHaveApplied bool) error {
	refusal := &api.Error{Code: api.Code_CODE_UNAVAILABLE, OutcomeUnknown: mayHaveApplied}
	switch {
	case driver.Refusal(err) != nil:
		return err
	case errors.Is(err, context.DeadlineExceeded):
		refusal.Message = "the request's time ran out"
	case errors.Is(err, context.Canceled):
		refusal.Message = "the node is stopping: use another"
	case err == nil || errors.As(err, new(*connect.Error)):
		return err
	default:
		refusal.Message = err.Error()
	}
	return refusal
}

// errorCodes is the interceptor that applies wireError.
type errorCodes struct{}

func (errorCodes) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// Connect would turn such a call away itself, but could not say that it was not applied.
		if ctx.Err() != nil {
			return nil, wireError(cmp.Or(cutShort(ctx, nil), withCode(ctx.Err(), false)))
		}
		response, err := next(ctx, request)
		if err != nil {
			err = withCode(cutShort(ctx, err), true)
			if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
				err = fitFor(call.Peer().Protocol, err)
			}
			return nil, wireError(err)
		}
		return response, nil
	}
}

func (errorCodes) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return wireError(fitFor(conn.Peer().Protocol, withCode(cutShort(ctx, next(ctx, conn)), false))) // streams only read
	}
}

func (errorCodes) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
