package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A reader that needs a key's version can take no turn, since a swap on its way has no version yet.
// Of all such readers only one can win in each commit. If all the rest tried again, their number
// would set the load, and the load would slow down the commits that they wait for. So a Driver lets
// only a few losers on each key try again, and the others wait for that right in order.

const (
	// retryRightsPerKey is more than one, so that the key is not idle while a step is on its way to its site.
	retryRightsPerKey = 2
	// retryRightTime is for how long one who is stuck elsewhere can keep a right from the others.
	retryRightTime = 5 * time.Second
)

type retryRights struct {
	mu   sync.Mutex
	keys map[keyName]*keyRights
}

// keyRights exists while anyone has a right on the key, or waits for one.
type keyRights struct {
	free  *semaphore.Weighted
	users int
}

// RetryRight is the right to try again on a key. A nil one is none.
type RetryRight struct {
	all      *retryRights
	name     keyName
	key      *keyRights
	expiry   *time.Timer
	released atomic.Bool
}

// AwaitRetryRight waits for a right, and returns nil if ctx ends first. The caller must have no other.
func (d *Driver) AwaitRetryRight(ctx context.Context, namespace, key string) *RetryRight {
	defer d.beginWait(ctx).endWait()
	r := &RetryRight{all: &d.retryRights, name: keyName{namespace, key}}
	r.key = r.all.enter(r.name)
	if r.key.free.Acquire(ctx, 1) != nil {
		r.all.exit(r.name)
		return nil
	}
	r.expiry = time.AfterFunc(retryRightTime, r.giveBack)
	return r
}

// IsFor reports whether the right is still held, and for this key.
func (r *RetryRight) IsFor(key string) bool {
	return r != nil && r.name.key == key && !r.released.Load()
}

// Release gives the right to the next who waits. It does nothing the second time.
func (r *RetryRight) Release() {
	if r != nil {
		r.expiry.Stop()
		r.giveBack()
	}
}

func (r *RetryRight) giveBack() {
	if !r.released.Swap(true) {
		r.key.free.Release(1)
		r.all.exit(r.name)
	}
}

func (r *retryRights) enter(name keyName) *keyRights {
	r.mu.Lock()
	defer r.mu.Unlock()
	rights := r.keys[name]
	if rights == nil {
		if r.keys == nil {
			r.keys = map[keyName]*keyRights{}
		}
		rights = &keyRights{free: semaphore.NewWeighted(retryRightsPerKey)}
		r.keys[name] = rights
	}
	rights.users++
	return rights
}

func (r *retryRights) exit(name keyName) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rights := r.keys[name]
	rights.users--
	if rights.users == 0 {
		delete(r.keys, name)
	}
}

// AwaitBackoff is a back-off after a conflict, which is no part of a step's own time.
func (d *Driver) AwaitBackoff(ctx context.Context, backoff *Backoff) {
	defer d.beginWait(ctx).endWait()
	_ = backoff.Wait(ctx) // If ctx has ended, the next request says so.
}
