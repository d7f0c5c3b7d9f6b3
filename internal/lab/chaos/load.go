package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	"keelson.dev/keelson/internal/trust"
)

// A Workload sets clients going. What it returns is called once they have stopped and the faults have
// ended, and makes the final reads by which the record is judged.
type Workload func(ctx context.Context, l *Load) (finish func(context.Context) error, err error)

// Load is clients at work, and the record of all that they send and get back. All but the wanderer use only the public SDK and HTTP.
type Load struct {
	reach    trust.Client
	web      *http.Client
	gateways atomic.Pointer[[]string] // for plain HTTP
	sessions []*keelson.Client        // two begin at each node
	finishes []func(context.Context) error

	seed           uint64
	actors, tokens atomic.Uint64
	acknowledged   atomic.Int64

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

// StartLoad returns once the workloads are running. The caller must Close the Load.
func StartLoad(ctx context.Context, c *cluster.Cluster, seed uint64, workloads ...Workload) (*Load, error) {
	reach, err := c.Credentials.Client()
	if err != nil {
		return nil, err
	}
	l, addrs := &Load{reach: reach, web: reach.HTTP(webSessions), seed: seed}, c.Addrs()
	l.gateways.Store(&addrs)
	l.ctx, l.end = context.WithCancelCause(ctx)
	for _, addr := range slices.Concat(addrs, addrs) {
		session, err := keelson.Connect(ctx, c.Credentials.Options(addr+","+strings.Join(addrs, ","), ""))
		if err != nil {
			l.Close()
			return nil, err
		}
		l.sessions = append(l.sessions, session)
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

// awaitAnswers waits for the requests that are under way.
func (l *Load) awaitAnswers() {
	l.calls.Lock()
	defer l.calls.Unlock()
}

// Finish completes the record. It needs a cluster that is healed.
func (l *Load) Finish(ctx context.Context) error {
	l.stopping.Store(true)
	defer context.AfterFunc(ctx, func() { l.end(context.Cause(ctx)) })()
	l.writers.Wait()
	err := parallel.Each(l.finishes, func(finish func(context.Context) error) error { return finish(l.ctx) })
	return errors.Join(context.Cause(l.ctx), err)
}

// Close stops the clients.
func (l *Load) Close() {
	l.end(nil)
	l.writers.Wait()
	l.readers.Wait()
	for _, session := range l.sessions {
		_ = session.Close()
	}
}

// Ops is the record so far.
func (l *Load) Ops() []history.Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.ops)
}

func (l *Load) record(ops ...history.Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, ops...)
}

// note records something that a client has just been shown.
func (l *Load) note(op history.Op) { l.record(shown(op)) }

func shown(op history.Op) history.Op {
	op.Return, op.Outcome = history.Now(), history.Done
	return op
}

// token is a value that nothing else writes.
func (l *Load) token() string { return fmt.Sprint("v", l.tokens.Add(1)) }

// actor is one goroutine of a session.
type actor struct {
	*Load
	*rand.Rand
	id      int
	session int
	client  *keelson.Client
}

func (l *Load) newActor() *actor {
	id := l.actors.Add(1)
	session := int(id) % len(l.sessions)
	return &actor{l, rand.New(rand.NewPCG(l.seed, id)), int(id), session, l.sessions[session]}
}

// newLoner is an actor with a session to itself, which it must provide.
func (l *Load) newLoner() *actor {
	a := l.newActor()
	a.session = len(l.sessions) + a.id
	return a
}

// write has some actors take turns again and again, with a rest of up to the given time after each.
func (l *Load) write(actors int, rest time.Duration, turn func(*actor)) {
	for range actors {
		a := l.newActor()
		l.writers.Go(func() {
			for !l.stopping.Load() && l.ctx.Err() == nil {
				turn(a)
				a.rest(rest)
			}
		})
	}
}

// read starts an actor that lasts until it returns. Reads ride out any fault, so an error ends the Load.
func (l *Load) read(what string, reader func(*actor) error) (awaitEnd func(context.Context) error) {
	a, ended := l.newActor(), make(chan struct{})
	l.readers.Go(func() {
		if err := reader(a); err != nil {
			l.end(fmt.Errorf("%s: %w", what, err))
			return
		}
		close(ended)
	})
	return func(ctx context.Context) error {
		select {
		case <-ended:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%s did not reach its end", what)
		}
	}
}

func (a *actor) upTo(d time.Duration) time.Duration { return time.Duration(a.Int64N(int64(d))) }

func (a *actor) rest(atMost time.Duration) { wait.For(a.ctx, a.upTo(atMost)) }

func (a *actor) oneIn(n int) bool { return a.IntN(n) == 0 }

// request makes one call, and fills in what the answer tells.
type request func(ctx context.Context, op *history.Op) error

// try records a request whose deadline may fall while it is under way, inside a failover, or after one.
func (a *actor) try(op history.Op, send request) history.Op {
	patience := 8 * time.Second
	switch a.IntN(16) {
	case 0:
		patience = a.upTo(4 * time.Millisecond)
	case 1, 2, 3, 4, 5, 6, 7:
		patience = a.upTo(time.Second)
	}
	op.Hurried = patience <= time.Second
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	return a.call(ctx, op, send)
}

// call records a request that lasts as long as ctx.
func (a *actor) call(ctx context.Context, op history.Op, send request) history.Op {
	a.calls.RLock()
	defer a.calls.RUnlock()
	op.Client, op.Call = a.session, history.Now()
	err := send(ctx, &op)
	op.Return = history.Now()
	op.Outcome, op.Code = outcomeOf(err)
	if err == nil {
		a.acknowledged.Add(1)
	}
	a.record(op)
	return op
}

// must is call for a request that has to succeed.
func (a *actor) must(ctx context.Context, op history.Op, send request) error {
	op = a.call(ctx, op, send)
	if op.Outcome != history.Done {
		return fmt.Errorf("a request failed while nothing was wrong: %v", op)
	}
	return nil
}

func outcomeOf(err error) (_ history.Outcome, code string) {
	var refusal *keelson.Error
	switch {
	case err == nil:
		return history.Done, ""
	case !errors.As(err, &refusal):
		return history.Unknown, "no code: " + err.Error()
	case errors.Is(err, keelson.ErrNotApplied):
		return history.NotApplied, refusal.Code
	}
	return history.Unknown, refusal.Code
}

// all waits for each in turn.
func all(ctx context.Context, waits []func(context.Context) error) (err error) {
	for _, wait := range waits {
		err = errors.Join(err, wait(ctx))
	}
	return err
}
