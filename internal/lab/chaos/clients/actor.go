package clients

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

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

// awaiter is the client with which to wait for a run. A client that has seen a run end makes its next stale
// reads at the leaders, so with the actor's own client the followers would hardly be tested.
func (a *actor) awaiter() *keelson.Client { return a.awaiters[a.id%len(a.awaiters)] }

// newActorAlone is an actor with a session to itself, which it must provide.
func (l *Load) newActorAlone() *actor {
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
func (l *Load) read(what string, reader func(*actor) error) (awaitEnd Finish) {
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

// finishAll calls each in turn.
func finishAll(ctx context.Context, finishes []Finish) (err error) {
	for _, finish := range finishes {
		err = errors.Join(err, finish(ctx))
	}
	return err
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
	a.Record(op)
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

func (a *actor) pick(names []string) string { return names[a.IntN(len(names))] }

// insist repeats a harmless request until it is answered.
func (a *actor) insist(send func(ctx context.Context) error) {
	for a.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(a.ctx, a.upTo(2*time.Second))
		err := send(ctx)
		cancel()
		if !errors.Is(err, keelson.ErrUnavailable) && !errors.Is(err, keelson.ErrOverloaded) {
			return
		}
	}
}
