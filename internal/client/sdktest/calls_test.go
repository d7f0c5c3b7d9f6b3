package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

// The worker is cut off from the cluster, and not from the service that it calls.
func TestACallIsToldToStopOnceItsCutOffWorkerHasLostTheRun(t *testing.T) {
	var cutOff atomic.Bool
	f := newFixture(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if cutOff.Load() { // f.client keeps the connection that it has.
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			})
		}
	}})
	wire, cut := context.WithCancel(f.ctx)
	defer cut()
	cable, err := net.Listen("tcp", "127.0.0.1:0")
	f.ok(err)
	go func() {
		defer cable.Close()
		if near, err := cable.Accept(); err == nil {
			if far, err := net.Dial("tcp", f.cluster.Addrs[0]); err == nil {
				go transport.Splice(wire, near, far)
			}
		}
	}()
	client, err := keelson.Connect(f.ctx, keelson.Options{Addr: cable.Addr().String()})
	f.ok(err)
	defer client.Close()

	export := keelson.NewWorkflow[string, string]("export")
	calls := make(chan context.Context, 10)
	worker := keelson.NewWorker(client)
	export.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("send mails", func(ctx context.Context, _ string) error {
			calls <- ctx
			<-ctx.Done()
			return ctx.Err()
		}, keelson.StepOptions{Timeout: time.Hour})
	})
	defer f.background(worker.Run)()
	f.ok(errorOf(export.Start(f.ctx, f.client, "r", "")))
	call := received(f, calls)

	cutOff.Store(true)
	cut()
	f.cluster.Await("the lease to end", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "r")
		return info.LostLeases > 0
	})
	f.ok(f.client.TerminateRun(f.ctx, "r", "stop sending"))
	select {
	case <-call.Done():
	case <-time.After(20 * time.Second):
		t.Error("the call goes on, 20 s after its lease has ended and its run was terminated")
	}
}

// The order comes between the answer to one step and the start of the next.
func TestNoCallBeginsAfterItsRunWasStopped(t *testing.T) {
	for name, stop := range map[string]func(*keelson.Client, context.Context, string, string, ...keelson.RunOptions) error{
		"cancel": (*keelson.Client).CancelRun, "pause": (*keelson.Client).PauseRun, "terminate": (*keelson.Client).TerminateRun,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			var late atomic.Bool
			between, left := make(chan struct{}, 10), make(chan struct{}, 10)
			ordered := make(chan struct{})
			order, worker := keelson.NewWorkflow[string, string]("order"), keelson.NewWorker(f.client)
			order.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
				defer func() { left <- struct{}{} }()
				if err := run.Commit("reserve", func(*keelson.Tx) error { return nil }); err != nil {
					return "", err
				}
				between <- struct{}{}
				<-ordered
				time.Sleep(200 * time.Millisecond) // It works something out.
				return "", run.Call("charge", func(context.Context, string) error {
					late.Store(true)
					return nil
				})
			})
			f.background(worker.Run)
			f.ok(errorOf(order.Start(f.ctx, f.client, "order", "")))
			received(f, between)
			f.ok(stop(f.client, f.ctx, "order", "fraud"))
			close(ordered)
			received(f, left)
			if late.Load() {
				t.Errorf("the charge began after the %s was acknowledged", name)
			}
		})
	}
}

func TestOnlyTheDefaultTimeoutOfACallGrows(t *testing.T) {
	t.Parallel()
	for name, timeout := range map[string]time.Duration{"default": 0, "set": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			var given []time.Duration
			export, worker := keelson.NewWorkflow[string, string]("export"), keelson.NewWorker(f.client)
			export.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
				return "", run.Call("mail", func(ctx context.Context, _ string) error {
					deadline, _ := ctx.Deadline()
					if given = append(given, time.Until(deadline)); len(given) > 1 {
						return nil
					}
					time.Sleep(2 * time.Second)
					return errors.New("it took too long")
				}, keelson.StepOptions{Timeout: timeout, FirstDelay: time.Second}) // The run leaves the worker in between.
			})
			stop := f.background(worker.Run)
			f.ok(errorOf(export.Start(f.ctx, f.client, "r", "")))
			f.ok(errorOf(export.Await(f.ctx, f.client, "r")))
			stop()
			f.gives(5*time.Minute)(given[0].Round(time.Minute), nil)
			f.gives(timeout == 0)(given[1] > 5*time.Minute, nil)
		})
	}
}

// A process that shuts down closes its Client, perhaps while its worker is still at work. That must count against no step.
func TestClosingAWorkersClientFailsNoStep(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 3, Partitions: 3, Configure: nodetest.InMemory})
	stock, audit := keelson.NewKeys[int]("stock/"), keelson.NewWorkflow[int, int]("audit")
	const runs, shutdowns = 300, 10
	for round := range shutdowns {
		f := f.in(fmt.Sprint("round", round))
		for i := range runs {
			go func() { _, _ = audit.Start(f.ctx, f.client, fmt.Sprint(i), i) }() // Any number of them will do.
		}
		closing := f.in(fmt.Sprint("round", round)).client
		worker := keelson.NewWorker(closing, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
		var attempts atomic.Int64
		audit.Handle(worker, func(run *keelson.Run, shelf int) (int, error) {
			for range 5000 {
				if err := run.Commit("count", func(tx *keelson.Tx) error {
					attempts.Add(1)
					return errorOf(stock.LookupTx(tx, fmt.Sprint("shelf", shelf)))
				}, keelson.StepOptions{MaxAttempts: 1}); err != nil {
					return 0, err
				}
			}
			return 0, nil
		})
		stopped := make(chan error)
		go func() { stopped <- worker.Run(f.ctx) }()
		f.cluster.Await("steps", func() bool { return attempts.Load() > runs })
		time.Sleep(600 * time.Millisecond) // The client opens links to the leaders meanwhile.
		closing.Close()
		_ = received(f, stopped) // It says that the client is closed.

		for i := range runs {
			history, err := f.client.RunHistory(f.ctx, fmt.Sprint(i))
			if err != nil || len(history.Steps) == 0 {
				continue
			}
			if last := history.Steps[len(history.Steps)-1]; last.Err != nil && strings.Contains(last.Err.Error(), "closed") {
				t.Fatalf("after shutdown %d, step %s of run %d is recorded for good as failed: %v", round+1, last.Place, i, last.Err)
			}
		}
	}
}
