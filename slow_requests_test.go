package keelson_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/transport"
)

// slowConn holds each write back for as long as delay says.
type slowConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Load()))
	return c.Conn.Write(p)
}

// newSlowFixture gives a worker whose answers from the cluster come as late as setDelay has last said.
func newSlowFixture(t *testing.T) (f fixture, worker *keelson.Worker, setDelay func(time.Duration)) {
	var delay atomic.Int64
	f = newFixture(t, nodetest.Options{Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if delay.Load() > 0 { // The worker must find no quicker way.
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			})
		}
	}})
	cable, err := net.Listen("tcp", "127.0.0.1:0")
	f.ok(err)
	t.Cleanup(func() { cable.Close() })
	go func() {
		for near, err := cable.Accept(); err == nil; near, err = cable.Accept() {
			if far, err := net.Dial("tcp", f.cluster.Addrs[0]); err == nil {
				go transport.Splice(f.ctx, slowConn{near, &delay}, far)
			}
		}
	}()
	client, err := keelson.Connect(f.ctx, keelson.Options{Addr: cable.Addr().String()})
	f.ok(err)
	t.Cleanup(func() { client.Close() })
	return f, keelson.NewWorker(client), func(d time.Duration) { delay.Store(int64(d)) }
}

// The code does nothing but read. For one attempt the cluster is slow, though no single read takes a quarter of the time-out.
func TestManySlowRequestsUseUpNoAttempt(t *testing.T) {
	f, worker, setDelay := newSlowFixture(t)
	shelves, audit := keelson.NewKeys[int]("{shelves}/"), keelson.NewWorkflow[int, int]("audit")
	var attempts atomic.Int32
	audit.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("count", func(tx *keelson.Tx) error {
			if attempts.Add(1) == 1 {
				setDelay(150 * time.Millisecond)
				defer setDelay(0)
			}
			for shelf := range 20 {
				if _, err := shelves.LookupTx(tx, fmt.Sprint(shelf)); err != nil {
					return err
				}
			}
			return nil
		}, keelson.StepOptions{Timeout: 2 * time.Second, MaxAttempts: 1})
	})
	f.background(worker.Run)
	f.ok(errorOf(audit.Execute(f.ctx, f.client, "r", 0)))
	if attempts.Load() < 2 {
		t.Error("the first attempt has not timed out, so its reads were not slow")
	}
}

// However many requests it makes, code that polls a healthy cluster in vain is slow by itself.
func TestCodeThatPollsUntilItsTimeOutUsesUpItsAttempts(t *testing.T) {
	f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory})
	flags, polling := keelson.NewKeys[int]("flags/"), keelson.NewWorkflow[int, int]("polling")
	worker := keelson.NewWorker(f.client)
	polling.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Call("poll", func(ctx context.Context, _ string) error {
			for ctx.Err() == nil {
				_, _ = flags.Lookup(ctx, f.client, "ready") // It never is.
			}
			return ctx.Err()
		}, keelson.StepOptions{Timeout: 2 * time.Second, MaxAttempts: 1})
	})
	f.background(worker.Run)
	f.fails(errorOf(polling.Execute(f.ctx, f.client, "r", 0)), context.DeadlineExceeded)
}
