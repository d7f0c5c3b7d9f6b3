package driver

import (
	"errors"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
)

// WireRefusal is Refusal for the error of a gRPC or HTTP call. It is nil if no node answered, unless trust has failed.
func WireRefusal(err error) *api.Error {
	if wire, ok := errors.AsType[*connect.Error](err); ok && len(wire.Details()) > 0 {
		detail, _ := wire.Details()[0].Value()
		refusal, _ := detail.(*api.Error)
		return refusal
	}
	return Refusal(err)
}
