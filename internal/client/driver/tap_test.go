package driver_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// request is a call as a tap sees it.
type request struct {
	addr    string
	command *api.Command
	query   *api.Query
	direct  bool
	// hangUp breaks the connection, and tell sends the driver an answer of the test's own.
	hangUp func()
	tell   func(*api.Answer)
}

// tap stands between a driver and real nodes. Its hooks run one at a time.
type tap struct {
	// onCall may answer in the node's place.
	onCall func(r *request) *api.Error
	// onAnswer may change an answer, or return false to lose it.
	onAnswer func(r *request, a *api.Answer) bool
	// deaf loses the layouts that nodes announce.
	deaf bool
	// warned is set once a node has said that it is cut off.
	warned bool

	mu sync.Mutex
}

func (p *tap) dial(ctx context.Context, addr string) (*transport.Conn, error) {
	node, err := transport.Dial(ctx, addr, api.CallsPath, nil)
	if err != nil {
		return nil, err
	}
	near, far := transport.Pipe()
	hangUp := func() { node.Close(); far.Close() }
	tell := func(a *api.Answer) { _ = far.Send(a) }
	requests := map[uint64]*request{}
	go relay(p, far, hangUp, func(call *api.Call) {
		r := &request{addr: addr, command: new(api.Command), query: new(api.Query), direct: call.Direct, hangUp: hangUp, tell: tell}
		_, _ = r.command.UnmarshalVT(call.Command), r.query.UnmarshalVT(call.Query)
		requests[call.Tag] = r
		if p.onCall != nil {
			if refusal := p.onCall(r); refusal != nil {
				tell(&api.Answer{Tag: call.Tag, Reply: refusal.Encoded()})
				return
			}
		}
		_ = node.Send(call)
	})
	go relay(p, node, hangUp, func(a *api.Answer) {
		p.warned = p.warned || a.CutOff
		if a.Tag == 0 && p.deaf {
			return
		}
		if a.Tag == 0 || p.onAnswer == nil || p.onAnswer(requests[a.Tag], a) {
			tell(a)
		}
	})
	return near, nil
}

func relay[T any, M interface {
	*T
	UnmarshalVT([]byte) error
}](p *tap, from *transport.Conn, hangUp func(), handle func(M)) {
	defer hangUp()
	for {
		messages, err := from.Receive()
		if err != nil {
			return
		}
		for _, data := range messages {
			message := M(new(T))
			if err := message.UnmarshalVT(data); err != nil {
				panic(err)
			}
			p.locked(func() { handle(message) })
		}
	}
}

func (p *tap) locked(fn func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fn()
}

// client fails the test on any error. Its context only keeps a broken test from hanging.
type client struct {
	*driver.Driver
	t   *testing.T
	ctx context.Context
}

func connect(t *testing.T, p *tap, addrs ...string) client {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	opts := driver.Options{Addrs: addrs}
	if p != nil {
		opts.Dial = p.dial
	}
	d, err := driver.Connect(ctx, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return client{d, t, ctx}
}

func (c client) do(cmd *api.Command) *api.Result {
	c.t.Helper()
	reply, err := c.Do(c.ctx, cmd)
	if err != nil {
		c.t.Fatal(err)
	}
	return reply.Results[0]
}

func (c client) get(key string, consistency api.Consistency) string {
	c.t.Helper()
	reply, err := c.Ask(c.ctx, &api.Query{Consistency: consistency, Kind: &api.Query_Get{Get: &api.Get{Key: key}}})
	if err != nil {
		c.t.Fatal(err)
	}
	return string(reply.GetKey().GetValue())
}

func command(effects ...*api.Effect) *api.Command { return &api.Command{Effects: effects} }

func increment(key string) *api.Command {
	return command(&api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: key, Delta: 1}}})
}

func push(p *api.Push) *api.Command { return command(&api.Effect{Kind: &api.Effect_Push{Push: p}}) }

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
