package workflow

import (
	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/kv"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// MustWait refuses a message for now, if it is a write from a step's outbox that goes by a key which may have expired.
func MustWait(tx *state.Tx, body []byte) *api.Error {
	var message pb.Message
	if message.UnmarshalVTUnsafe(body) != nil {
		return nil
	}
	return kv.UnsureOf(tx, message.GetSent())
}
