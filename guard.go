package keelson

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/internal/worker"
)

// The function of a transaction or of a Commit runs once for each attempt. A write that it makes through
// the Client, rather than through its Tx, would apply at every attempt, and even if the transaction
// fails. This file refuses such a write, and fails the transaction.
//
// A write is recognised in two ways. Its context may come from Tx.Context, which works in any goroutine.
// Or callTxFunc may be on its stack, which works with any context. Neither costs a transaction anything
// beyond one atomic load. A goroutine that the function starts, and gives an unrelated context, is not seen.

// callTxFunc marks the stack of a goroutine that is inside a transaction's function.
//
//go:noinline
func callTxFunc(fn func(*Tx) error, tx *Tx) error { return fn(tx) }

// txFrame is the address in callTxFunc to which the function returns.
var txFrame = func() uintptr {
	var frame [1]uintptr
	_ = callTxFunc(func(*Tx) error {
		runtime.Callers(2, frame[:])
		return nil
	}, nil)
	return frame[0]
}()

// txKey finds the Tx that a context has come from.
type txKey struct{}

// strayWriters are the goroutines whose writes were refused because of their stacks. A stack does not say
// which Tx is on it, so each Tx looks for its goroutine here when its function has returned.
var strayWriters struct {
	count atomic.Int32 // lets a Tx skip the search, which is slow
	ids   sync.Map
}

// checkOutsideTx refuses a write that is made from inside a transaction's function.
func checkOutsideTx(ctx context.Context) error {
	if tx, ok := ctx.Value(txKey{}).(*Tx); ok {
		tx.strayWrite.Store(true)
		return strayWriteError(tx.describe())
	}
	if !worker.OnStack(txFrame) {
		return nil
	}
	if _, known := strayWriters.ids.LoadOrStore(goroutineID(), true); !known {
		strayWriters.count.Add(1)
	}
	return strayWriteError("a transaction or a Commit")
}

// noteStrayWrite must be called on the goroutine of the Tx's function, each time that has ended.
func (tx *Tx) noteStrayWrite() {
	if strayWriters.count.Load() == 0 {
		return
	}
	if _, found := strayWriters.ids.LoadAndDelete(goroutineID()); found {
		strayWriters.count.Add(-1)
		tx.strayWrite.Store(true)
	}
}

func strayWriteError(where string) error {
	return invalidf("a write through the Client was made inside %s, where it would apply again at each attempt: "+
		"use the method that ends in Tx, with the Tx or its Outbox", where)
}

// goroutineID cuts the number out of the "goroutine 7 [running]:" with which a stack trace begins.
func goroutineID() string {
	trace := make([]byte, 64)
	return string(bytes.Fields(trace[:runtime.Stack(trace, false)])[1])
}
