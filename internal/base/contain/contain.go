// Package contain keeps a panic in the serving of one client from ending the node, as net/http does for its handlers.
//
// Every other goroutine that works on what a client has sent runs under Panic. Code that
// changes a replica's state must not: after a panic, that state cannot be trusted.
package contain

import (
	"log/slog"
	"runtime/debug"
)

// Panic must be deferred. It logs the goroutine's panic, if there is one, and then calls giveUp, which ends the request or its connection.
func Panic(giveUp func()) {
	if cause := recover(); cause != nil {
		slog.Error("a panic has ended the serving of a client", "panic", cause, "stack", string(debug.Stack()))
		giveUp()
	}
}
