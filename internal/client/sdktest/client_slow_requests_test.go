package sdktest_test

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
	"keelson.dev/keelson/internal/wire/transport"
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

// newSlowFixture gives a client whose answers from the cluster come as late as setDelay has last said.
func newSlowFixture(t *testing.T) (f fixture, slow *keelson.Client, setDelay func(time.Duration)) {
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
	return f, client, func(d time.Duration) { delay.Store(int64(d)) }
}

// The code does nothing but read. For one attempt the cluster is so slow that the reads together outlast the time-out.
func TestManySlowRequestsUseUpNoAttempt(t *testing.T) {
	f, slow, setDelay := newSlowFixture(t)
	worker := keelson.NewWorker(slow)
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
	began := time.Now()
	f.ok(errorOf(audit.Execute(f.ctx, f.client, "r", 0)))
	if time.Since(began) < 2*time.Second {
		t.Error("the reads were not slow")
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

// The code needs most of its time-out, and the cluster keeps its one request waiting for more than the rest.
// The request under context.Background() comes twice, since the first of a process is found in another way than later ones.
func TestAShortWaitDoesNotTipAStepOverItsTimeOut(t *testing.T) {
	for _, under := range []string{"its own context", "the background", "the background again"} {
		t.Run(under, func(t *testing.T) {
			f, slow, setDelay := newSlowFixture(t)
			worker := keelson.NewWorker(f.client)
			free, booking := keelson.NewKeys[int]("free/"), keelson.NewWorkflow[int, int]("booking")
			var attempts atomic.Int32
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				return 0, run.Call("reserve", func(ctx context.Context, _ string) error {
					attempts.Add(1)
					asking := ctx
					if under != "its own context" {
						asking = context.Background()
					}
					setDelay(450 * time.Millisecond)
					time.AfterFunc(100*time.Millisecond, func() { setDelay(0) }) // Only one write is held back.
					if _, err := free.Lookup(asking, slow, "{truck}"); err != nil {
						return err
					}
					select {
					case <-time.After(2600 * time.Millisecond):
						return nil
					case <-ctx.Done():
						return ctx.Err()
					}
				}, keelson.StepOptions{Timeout: 3 * time.Second, MaxAttempts: 1})
			})
			f.background(worker.Run)
			f.ok(errorOf(booking.Execute(f.ctx, f.client, "r", 0)))
			if n := attempts.Load(); n != 1 {
				t.Errorf("the call was made %d times", n)
			}
		})
	}
}

// The code hangs by itself, after a read that takes a third of its time-out at every attempt.
func TestCodeThatHangsAfterASlowRequestUsesUpItsAttempts(t *testing.T) {
	f, slow, setDelay := newSlowFixture(t)
	worker := keelson.NewWorker(slow)
	free, booking := keelson.NewKeys[int]("free/"), keelson.NewWorkflow[int, int]("booking")
	var attempts atomic.Int32
	booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("reserve", func(tx *keelson.Tx) error {
			attempts.Add(1)
			setDelay(200 * time.Millisecond)
			_, err := free.LookupTx(tx, "{truck}")
			setDelay(0)
			if err != nil {
				return err
			}
			<-tx.Context().Done()
			return tx.Context().Err()
		}, keelson.StepOptions{Timeout: 600 * time.Millisecond, MaxAttempts: 1})
	})
	f.background(worker.Run)
	f.ok(errorOf(booking.Start(f.ctx, f.client, "r", 0)))
	var info keelson.RunInfo
	f.cluster.Await("the run to end, or to go round", func() bool {
		info, _ = f.client.DescribeRun(f.ctx, "r")
		return !info.EndedAt.IsZero() || attempts.Load() > 5
	})
	if info.EndedAt.IsZero() {
		t.Fatalf("the code has timed out %d times, and the step is allowed one attempt", attempts.Load()-1)
	}
	f.fails(info.Err, context.DeadlineExceeded)
}
