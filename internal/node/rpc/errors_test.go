package rpc

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
)

// A request's time can run out while it is following its slot to another partition.
func TestACallerIsNeverToldThatASlotHasMoved(t *testing.T) {
	wire, _ := errors.AsType[*connect.Error](wireError(api.Errorf(api.Code_CODE_MOVED, "elsewhere")))
	if code := wire.Meta().Get(CodeHeader); code != "unavailable" || wire.Code() != connect.CodeUnavailable {
		t.Errorf("the code is %s, in %v", code, wire)
	}
}
