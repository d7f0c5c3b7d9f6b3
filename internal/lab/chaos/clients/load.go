// Package clients puts load of every kind on a cluster, and records each call and its answer for package history.
// All but the Wanderer use only the public SDK and HTTP.
package clients

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/wire/trust"
)

// A Workload sets some clients going.
type Workload func(ctx context.Context, l *Load) (Finish, error)

// Finish is called once the writers have stopped and the faults have ended. It makes the final reads
// by which the record is judged.
type Finish func(context.Context) error

func nothingToFinish(context.Context) error { return nil }

// Load is clients at work, and the record of all that they send and get back.
type Load struct {
	reach    trust.Client
	web      *http.Client
	gateways atomic.Pointer[[]string] // for plain HTTP
	sessions []*keelson.Client        // two begin at each node
	awaiters []*keelson.Client        // one begins at each node
	finishes []Finish

	seed           uint64
	actors, tokens atomic.Uint64 // number them
	acknowledged   atomic.Int64  // counts requests

	// Writers stop first, between two requests. Readers go on until they have seen all there is.
	stopping         atomic.Bool
	writers, readers sync.WaitGroup
	ctx              context.Context
	end              context.CancelCauseFunc

	// calls is read-locked for each request.
	calls sync.RWMutex

	mu  sync.Mutex
	ops []history.Op
}

// Start returns once the workloads are running. The caller must Close the Load.
func Start(ctx context.Context, c *cluster.Cluster, seed uint64, workloads ...Workload) (*Load, error) {
	reach, err := c.Credentials.Client()
	if err != nil {
		return nil, err
	}
	l, addrs := &Load{reach: reach, web: reach.HTTP(webSessions), seed: seed}, c.Addrs()
	l.UseNodes(addrs)
	l.ctx, l.end = context.WithCancelCause(ctx)
	for i, addr := range slices.Concat(addrs, addrs, addrs) {
		// Each node has one session that sends everything through it, and one that goes straight to the leaders.
		opts := c.Credentials.Options(addr+","+strings.Join(addrs, ","), "")
		opts.OneConnection = (i/len(addrs)+i%len(addrs))%2 == 1
		session, err := keelson.Connect(ctx, opts)
		if err != nil {
			l.Close()
			return nil, err
		}
		if len(l.sessions) < 2*len(addrs) {
			l.sessions = append(l.sessions, session)
		} else {
			l.awaiters = append(l.awaiters, session)
		}
	}
	for _, start := range workloads {
		finish, err := start(l.ctx, l)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.finishes = append(l.finishes, finish)
	}
	return l, nil
}

// AwaitProgress waits until so many more requests have succeeded.
func (l *Load) AwaitProgress(ctx context.Context, requests int64) error {
	goal := l.acknowledged.Load() + requests
	return wait.Until(ctx, func() error {
		if short := goal - l.acknowledged.Load(); short > 0 {
			return fmt.Errorf("the clients are %d requests short of %d", short, requests)
		}
		return nil
	})
}

// UseNodes sets the addresses that callers over plain HTTP choose from.
func (l *Load) UseNodes(addrs []string) { l.gateways.Store(&addrs) }

// RecordCalm notes that there has been a split and no fault since a time. It tells how long the slowest
// request has taken that began since.
func (l *Load) RecordCalm(since history.Time) (longest time.Duration) {
	l.note(history.Op{Kind: history.Calm, Call: since})
	l.awaitAnswers()
	waitOnPurpose := []history.Kind{history.Pop, history.Scan, history.StaleScan}
	for _, op := range l.Ops() {
		if op.Call > since && !slices.Contains(waitOnPurpose, op.Kind) {
			longest = max(longest, time.Duration(op.Return-op.Call))
		}
	}
	return longest
}

// awaitAnswers waits for the requests that are under way.
func (l *Load) awaitAnswers() {
	l.calls.Lock()
	defer l.calls.Unlock()
}

// finish completes the record. It needs a cluster that is healed.
func (l *Load) finish(ctx context.Context) error {
	l.stopping.Store(true)
	defer context.AfterFunc(ctx, func() { l.end(context.Cause(ctx)) })()
	l.writers.Wait()
	err := parallel.Each(l.finishes, func(finish Finish) error { return finish(l.ctx) })
	return errors.Join(context.Cause(l.ctx), err)
}

// Close stops the clients.
func (l *Load) Close() {
	l.end(nil)
	l.writers.Wait()
	l.readers.Wait()
	for _, session := range slices.Concat(l.sessions, l.awaiters) {
		_ = session.Close()
	}
}

// Ops is the record so far.
func (l *Load) Ops() []history.Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.ops)
}

// Record adds to the record.
func (l *Load) Record(ops ...history.Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, ops...)
}

// note records something that a client has just been shown.
func (l *Load) note(op history.Op) { l.Record(history.DoneNow(op)) }

// token is a value that nothing else writes.
func (l *Load) token() string { return fmt.Sprint("v", l.tokens.Add(1)) }

// Settle waits for a cluster to heal by itself and to serve its clients again, and completes their record.
// Every change of shape must have finished by then, and have left no folder behind.
func (l *Load) Settle(ctx context.Context, c *cluster.Cluster) error {
	ctx, cancel := context.WithTimeoutCause(ctx, cluster.HealTimeout, fmt.Errorf("%s have passed since the last fault", cluster.HealTimeout))
	defer cancel()
	if err := c.AwaitAtRest(ctx); err != nil {
		return fmt.Errorf("the cluster did not heal: %w", err)
	}
	if err := l.finish(ctx); err != nil {
		return err
	}
	return c.AwaitTidy(ctx)
}
