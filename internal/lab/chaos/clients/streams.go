package clients

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

var streams = keelson.NewStreams[string]("")

// routed makes names that each have a route of their own.
func routed(what string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("{%s-%d}", what, i))
	}
	return names
}

// routeOf undoes the braces of a routed name.
func routeOf(name string) string { return strings.Trim(name, "{}") }

// Streams appends to a few streams, which followers and a consumer group read.
func Streams(_ context.Context, l *Load) (Finish, error) {
	names := routed("stream", 4)
	var readers []Finish
	for _, name := range names {
		for _, stale := range []bool{false, true} {
			readers = append(readers, l.read("a follower of "+name, func(a *actor) error { return a.follow(name, stale) }))
		}
	}
	group := &consumerGroup{streams: names, sealed: map[string]bool{}}
	group.ctx, group.finished = context.WithCancel(l.ctx)
	for range 3 {
		readers = append(readers, l.read("a member of the consumer group", group.join))
	}
	l.write(2*len(l.sessions), 30*time.Millisecond, func(a *actor) { a.useStream(a.pick(names)) })
	return func(ctx context.Context) error {
		if err := l.seal(ctx, names); err != nil {
			return err
		}
		return finishAll(ctx, readers)
	}, nil
}

func (a *actor) useStream(name string) {
	write := history.Op{Kind: history.Append, Name: name}
	for range 1 + a.IntN(3) {
		write.Values = append(write.Values, a.token())
	}
	if !a.oneIn(3) {
		a.try(write, a.append)
		return
	}
	end := a.try(history.Op{Kind: history.End, Name: name}, func(ctx context.Context, op *history.Op) (err error) {
		op.Number, err = streams.End(ctx, a.client, name)
		return err
	})
	if end.Outcome == history.Done {
		write.Expect = strconv.FormatUint(end.Number, 10)
		a.try(write, func(ctx context.Context, op *history.Op) (err error) {
			op.Number, err = streams.AppendAt(ctx, a.client, name, end.Number, op.Values)
			return err
		})
	}
}

func (a *actor) append(ctx context.Context, op *history.Op) (err error) {
	op.Number, err = streams.Append(ctx, a.client, op.Name, op.Values)
	return err
}

func (a *actor) follow(name string, stale bool) error {
	for record, err := range streams.Follow(a.ctx, a.client, name, keelson.ReadOptions{Stale: stale}) {
		if err != nil {
			return err
		}
		a.note(history.Op{Kind: history.Record, Client: a.id, Name: name, Value: record.Value, Number: record.Offset})
		if record.Value == sealPrefix+name {
			return nil
		}
	}
	return errors.New("it stopped without an error")
}

// consumerGroup is finished once its members have handled the seal of every stream.
type consumerGroup struct {
	streams  []string
	ctx      context.Context
	finished context.CancelFunc

	mu     sync.Mutex
	sealed map[string]bool
}

// join is a member that leaves and comes back, so that streams keep moving.
func (g *consumerGroup) join(a *actor) error {
	opts := keelson.GroupOptions{Streams: g.streams, Lease: 2 * time.Second}
	for g.ctx.Err() == nil {
		ctx, leave := context.WithTimeout(g.ctx, time.Second+a.upTo(10*time.Second))
		err := streams.Consume(ctx, a.client, "group", opts, func(_ context.Context, r keelson.Record[string]) error {
			g.mu.Lock()
			defer g.mu.Unlock()
			if !g.sealed[r.Stream] {
				a.note(history.Op{Kind: history.Handled, Client: a.id, Name: r.Stream, Value: r.Value, Number: r.Offset})
			}
			if r.Value == sealPrefix+r.Stream {
				g.sealed[r.Stream] = true
				if len(g.sealed) == len(g.streams) {
					g.finished()
				}
			}
			return nil
		})
		leave()
		if err != nil {
			return err
		}
	}
	return a.ctx.Err()
}

// seal ends some streams, and records all that they hold. An append that nobody waits for any more may
// still land after the seal, and then counts as not applied.
func (l *Load) seal(ctx context.Context, names []string) error {
	return parallel.Each(names, func(name string) error {
		a, seal := l.newActor(), sealPrefix+name
		if err := a.must(ctx, history.Op{Kind: history.Append, Name: name, Values: []string{seal}}, a.append); err != nil {
			return err
		}
		return a.must(ctx, history.Op{Kind: history.Kept, Name: name}, func(ctx context.Context, op *history.Op) error {
			for record, err := range streams.Read(ctx, a.client, name, keelson.ReadOptions{}) {
				op.Values = append(op.Values, record.Value)
				if err != nil || record.Value == seal {
					return err
				}
			}
			return nil
		})
	})
}
