package queue

import "keelson.dev/keelson/internal/core/view/state"

// Backlog counts a queue's jobs that are neither leased nor dead.
func Backlog(tx *state.Tx, queue string) int64 {
	ready := int64(Ready(tx, queue, ""))
	counts := &countsOf(tx, queue).Value
	return ready + counts.Held + counts.Waiting
}
