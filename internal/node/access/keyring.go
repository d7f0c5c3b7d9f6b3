package access

import (
	"cmp"
	"context"
	"crypto/subtle"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// catchUpTime is how long a token that may be new waits for the directory.
	catchUpTime = time.Second
	// catchUpGap separates a node's reads of the directory, since anyone can cause one with a made-up token.
	catchUpGap = 50 * time.Millisecond
)

// Keyring checks tokens against the node's own layout, so it works while the directory is down.
//
// A token's id is the version of the layout that it first was in. If the node's layout is that new,
// it has the last word. If not, the token may have been made a moment ago, and the node fetches the
// newest layout before it judges. It never calls a token unknown that it has merely not heard of.
type Keyring struct {
	fetch func(context.Context) (*api.Layout, error)
	// fetching is held for each fetch. fetched is when the last one that worked began.
	fetching chan struct{}
	fetched  time.Time
	// firstUse asks the directory, since the layout on the disk may be from before a revocation.
	firstUse sync.Once

	mu     sync.Mutex
	layout *api.Layout
	// inUse has the good tokens that have been shown to this node, by id.
	inUse map[uint64]standing
}

type standing struct {
	context.Context
	end context.CancelCauseFunc
}

// NewKeyring takes a function that reads the directory, and has called SetLayout when it succeeds.
func NewKeyring(layout *api.Layout, fetch func(context.Context) (*api.Layout, error)) *Keyring {
	return &Keyring{fetch: fetch, fetching: make(chan struct{}, 1), layout: layout, inUse: map[uint64]standing{}}
}

// SetLayout takes a newer layout. When it returns, the Standing of each revoked or suspended token has ended.
func (k *Keyring) SetLayout(layout *api.Layout) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.layout = layout
	for id, standing := range k.inUse {
		if refusal := barred(k.token(id), time.Now()); refusal != nil {
			standing.end(refusal)
			delete(k.inUse, id)
		}
	}
}

func (k *Keyring) token(id uint64) *api.Token {
	i, found := slices.BinarySearchFunc(k.layout.Tokens, id, func(t *api.Token, id uint64) int { return cmp.Compare(t.Id, id) })
	if !found {
		return nil
	}
	return k.layout.Tokens[i]
}

// Identify finds the holder of a secret.
func (k *Keyring) Identify(ctx context.Context, secret string) (Caller, *api.Error) {
	id, ok := idOf(secret)
	if !ok {
		return Caller{}, errUnknown
	}
	if !k.hasHeardOf(id) {
		caughtUp := k.catchUp(ctx)
		if !caughtUp && !k.hasHeardOf(id) { // Gossip may have brought it meanwhile.
			return Caller{}, errUnheard
		}
	} else {
		k.CatchUpOnce(ctx)
	}
	caller, refusal := k.admit(id, hash(secret))
	if refusal != errSuspended {
		return caller, refusal
	}
	caughtUp := k.catchUp(ctx) // It may have been reinstated a moment ago.
	if caller, refusal = k.admit(id, hash(secret)); refusal == errSuspended && !caughtUp {
		return Caller{}, errMaybeReinstated
	}
	return caller, refusal
}

// CatchUpOnce comes before a credential is judged by the layout that the node had on its disk.
func (k *Keyring) CatchUpOnce(ctx context.Context) { k.firstUse.Do(func() { k.catchUp(ctx) }) }

func (k *Keyring) hasHeardOf(id uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return id <= k.layout.Version
}

func (k *Keyring) admit(id uint64, hash []byte) (Caller, *api.Error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	token := k.token(id)
	if subtle.ConstantTimeCompare(hash, token.GetHash()) == 0 {
		return Caller{}, errUnknown
	}
	if refusal := barred(token, time.Now()); refusal != nil {
		return Caller{}, refusal
	}
	s, ok := k.inUse[id]
	if !ok || s.Err() != nil { // The clock may have been set back since it expired.
		s = standingUntil(time.UnixMilli(token.ExpiresAtMs), errExpired)
		k.inUse[id] = s
	}
	return Caller{Token: token, Standing: s.Context}, nil
}

// standingUntil lasts for ever if expiry is the start of 1970.
func standingUntil(expiry time.Time, cause *api.Error) (s standing) {
	s.Context, s.end = context.WithCancelCause(context.Background())
	if expiry.UnixMilli() != 0 {
		timer := time.AfterFunc(time.Until(expiry), func() { s.end(cause) })
		context.AfterFunc(s.Context, func() { timer.Stop() })
	}
	return s
}

// catchUp reports whether the layout is now as new as any that there was when it was called. Callers who wait together share a fetch.
func (k *Keyring) catchUp(ctx context.Context) bool {
	called := time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), catchUpTime) // or a caller could spoil the others' fetch by leaving
	defer cancel()
	select {
	case k.fetching <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	if k.fetched.After(called) {
		<-k.fetching
		return true
	}
	defer time.AfterFunc(catchUpGap, func() { <-k.fetching })
	began := time.Now()
	if _, err := k.fetch(ctx); err != nil {
		return false
	}
	k.fetched = began
	return true
}
