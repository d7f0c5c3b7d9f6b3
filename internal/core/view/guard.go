package view

import (
	"fmt"
	"runtime/debug"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/storage/store"
)

// guarded makes fn all or nothing. A bug that panics would do so on every replica, and again at
// every restart, so it costs only the one request, message or due row.
func guarded(tx *state.Tx, fn func() *api.Error) *api.Error {
	return tx.Atomically(func() (err *api.Error) {
		defer recoverBug(&err)
		return fn()
	})
}

var errMissed = api.Errorf(api.Code_CODE_INTERNAL, "a row was not in memory")

// OnBug hears of each panic in a view. It is set once, before any Machine runs.
var OnBug = func(cause any, stack []byte) { panic(fmt.Sprintf("%v\n%s", cause, stack)) }

func recoverBug(err **api.Error) {
	switch cause := recover().(type) {
	case nil:
	case store.Failure:
		panic(cause)
	case store.Miss: // Whoever has begun the attempt drops its reply.
		*err = errMissed
	default:
		OnBug(cause, debug.Stack())
		// The reply is stored, so it must not hold anything that could differ between replicas.
		*err = api.Errorf(api.Code_CODE_INTERNAL, "the request met a bug in Keelson: see the node's log")
	}
}
