package rpc

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"unicode/utf8"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func TestADisksErrorGetsACodeAndAnOutcome(t *testing.T) {
	handler := errorCodes{}.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) { return nil, syscall.EIO })
	_, err := handler(t.Context(), nil)
	wire, _ := errors.AsType[*connect.Error](err)
	if wire == nil || wire.Meta().Get(CodeHeader) != "unavailable" || wire.Meta().Get(OutcomeHeader) != "unknown" {
		t.Errorf("got %v", err)
	}
}

func TestALongMessageLosesItsMiddleOverGRPC(t *testing.T) {
	long := api.Errorf(api.Code_CODE_INVALID, "x%s: try this", strings.Repeat("é", 5000))
	got := driver.Refusal(fitFor(connect.ProtocolGRPC, long)).Message
	if len(got) > 1<<10 || !utf8.ValidString(got) || !strings.HasPrefix(got, "xé") || !strings.HasSuffix(got, "é: try this") {
		t.Errorf("got %q", got)
	}
}
