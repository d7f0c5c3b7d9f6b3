package rpc

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"connectrpc.com/connect"
)

func TestADisksErrorGetsACodeAndAnOutcome(t *testing.T) {
	handler := errorCodes{}.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) { return nil, syscall.EIO })
	_, err := handler(t.Context(), nil)
	wire, _ := errors.AsType[*connect.Error](err)
	if wire == nil || wire.Meta().Get(CodeHeader) != "unavailable" || wire.Meta().Get(OutcomeHeader) != "unknown" {
		t.Errorf("got %v", err)
	}
}
