package keelson

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker"
)

// Two kinds of user code run more than once, and this file keeps them from using the Client.
//
// The function of a transaction or of a Commit runs once for each attempt. A write that it makes through
// the Client, rather than through its Tx, would apply at every attempt, and even if the transaction
// fails. Such a write is refused, and fails the transaction. A read through the Client is allowed, but the
// commit does not check it, so the transaction may not overwrite that key.
//
// A workflow's code between its steps runs at every replay. A write there would apply each time, and a read
// could give another value each time. Either blocks the run.
//
// The Client finds out where it is called from by looking for certain frames on the caller's stack. That works
// with any context, and costs the code that keeps the rules next to nothing. In another goroutine, only a context
// from Tx.Context gives the caller away.

// callTxFunc marks the stack of a goroutine that is inside a transaction's function.
//
//go:noinline
func callTxFunc(fn func(*Tx) error, tx *Tx) error { return fn(tx) }

// callUnreplayed marks code that a workflow's goroutine calls, but that may use the Client: the function of a Call,
// an observer or a payload codec.
//
//go:noinline
func callUnreplayed(code func()) { code() }

// These are the addresses in those two functions to which the user's code returns.
var (
	txFrame = func() uintptr {
		var frame [1]uintptr
		_ = callTxFunc(func(*Tx) error {
			runtime.Callers(2, frame[:])
			return nil
		}, nil)
		return frame[0]
	}()
	unreplayedFrame = worker.FrameOf(callUnreplayed)
)

// cluster returns the driver, for a request of the user's. Between a workflow's steps it panics, which blocks the run.
// An error would not do: the code could drop it, or take another path that the mended code would not match.
func (c *Client) cluster() *driver.Driver {
	refuseBetweenSteps()
	return c.driver
}

func refuseBetweenSteps() {
	if worker.InBranch() && !worker.OnStack(txFrame) && !worker.OnStack(unreplayedFrame) {
		panic("the Client was used between a workflow's steps, where the request would be made again at every replay: " +
			"read and write in a Commit, through its Tx, or else in a Call")
	}
}

// clientUse is what a transaction's function has done through the Client in one attempt.
type clientUse struct {
	mu    sync.Mutex
	wrote bool
	// read has its first reads, up to maxNotedReads. If it has made more, any key may have been among them.
	read     map[clientRead]bool
	readMore bool
}

const maxNotedReads = 4096

// clientRead is a read of one key, or a scan. A scan counts as a read of every key that it could have found.
type clientRead struct {
	namespace string
	key       string // the prefix of a scan
	scan      bool
	after     string
}

func (use *clientUse) hasRead(namespace, key string) bool {
	for read := range use.read {
		if read.namespace == namespace && (read.key == key && !read.scan || read.scan && strings.HasPrefix(key, read.key) && key > read.after) {
			return true
		}
	}
	return false
}

// txKey finds the Tx that a context has come from.
type txKey struct{}

// clientUses has a *clientUse for each goroutine whose stack has given it away. A stack does not say
// which Tx is on it, so each Tx looks for its goroutine here when its function has returned.
var clientUses struct {
	count       atomic.Int32 // lets a Tx skip the search, which is slow
	byGoroutine sync.Map
}

// enclosingUse is nil unless the caller is inside a transaction's function.
func enclosingUse(ctx context.Context) *clientUse {
	if tx, ok := ctx.Value(txKey{}).(*Tx); ok {
		tx.use.CompareAndSwap(nil, new(clientUse))
		return tx.use.Load()
	}
	if !worker.OnStack(txFrame) {
		return nil
	}
	use, known := clientUses.byGoroutine.LoadOrStore(worker.GoroutineID(), new(clientUse))
	if !known {
		clientUses.count.Add(1)
	}
	return use.(*clientUse)
}

// checkOutsideTx refuses a write that is made from inside a transaction's function.
func checkOutsideTx(ctx context.Context) error {
	refuseBetweenSteps()
	use := enclosingUse(ctx)
	if use == nil {
		return nil
	}
	use.mu.Lock()
	defer use.mu.Unlock()
	use.wrote = true
	return strayWriteError("a transaction or a Commit")
}

// noteRead remembers a read that is made through the Client from inside a transaction's function.
func (c *Client) noteRead(ctx context.Context, read clientRead) {
	use := enclosingUse(ctx)
	if use == nil {
		return
	}
	use.mu.Lock()
	defer use.mu.Unlock()
	read.namespace = c.namespace
	if use.read == nil {
		use.read = map[clientRead]bool{}
	}
	if len(use.read) < maxNotedReads {
		use.read[read] = true
	}
	use.readMore = use.readMore || !use.read[read]
}

// checkClientUse must be called on the goroutine of the Tx's function, each time that has ended.
func (tx *Tx) checkClientUse() error {
	err := tx.judge(tx.use.Load())
	if clientUses.count.Load() == 0 {
		return err
	}
	if use, found := clientUses.byGoroutine.LoadAndDelete(worker.GoroutineID()); found {
		clientUses.count.Add(-1)
		if err == nil {
			err = tx.judge(use.(*clientUse))
		}
	}
	return err
}

func (tx *Tx) judge(use *clientUse) error {
	if use == nil {
		return nil
	}
	use.mu.Lock()
	defer use.mu.Unlock()
	if use.wrote {
		return strayWriteError(tx.describe())
	}
	for _, effect := range tx.effects {
		key := overwrittenBy(effect)
		if key == "" || tx.reader.HasRead(key) {
			continue
		}
		if use.readMore {
			return invalidf("%s made more than %d reads through the Client, too many to tell whether it read the key %q before it overwrote it: "+
				"read that with GetTx, so that the commit checks it", tx.describe(), maxNotedReads, key)
		}
		if use.hasRead(tx.client.namespace, key) {
			return invalidf("%s read the key %q through the Client and then overwrote it, which could undo another's write: "+
				"read it with GetTx, so that the commit checks it", tx.describe(), key)
		}
	}
	return tx.checkSent(func(key string) bool { return use.readMore || use.hasRead(tx.client.namespace, key) })
}

// checkSent refuses an outbox that overwrites a key which the step may have read. It is written some time after the
// commit, so no check of the read can keep it from undoing a write in between.
func (tx *Tx) checkSent(mayHaveRead func(key string) bool) error {
	for _, effect := range tx.sent {
		if key := overwrittenBy(effect); key != "" && mayHaveRead(key) {
			return invalidf("%s overwrites the key %q through its outbox, and may have read it, so it could undo another's write: "+
				"send an add, or read and write the key through the Tx, in a step of its own if it has another route", tx.describe(), key)
		}
	}
	return nil
}

// overwrittenBy is the key whose value an effect replaces, or "" if there is none.
func overwrittenBy(effect *api.Effect) string {
	if put := effect.GetPut(); put != nil {
		return put.Key
	}
	return effect.GetDelete().GetKey()
}

func strayWriteError(where string) error {
	return invalidf("a write through the Client was made inside %s, where it would apply again at each attempt: "+
		"use the method that ends in Tx, with the Tx or its Outbox", where)
}
