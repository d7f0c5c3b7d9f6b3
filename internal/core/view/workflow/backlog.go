package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Backlog counts a workflow's runs that wait for a worker or a permit. See state.Tx.CountsOf for when it may be called.
func Backlog(tx *state.Tx, workflow string) int64 {
	counts := tx.CountsOf(Runs, workflow)
	return counts[api.RunStatus_RUN_STATUS_READY] + counts[heldColumn]
}
