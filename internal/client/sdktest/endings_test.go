package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// hookedCodec changes nothing, and asks a function first.
type hookedCodec func() error

func (c hookedCodec) Encode(plain []byte) ([]byte, error)   { return plain, c() }
func (c hookedCodec) Decode(encoded []byte) ([]byte, error) { return encoded, c() }
func (hookedCodec) Digest(plain []byte) []byte              { return plain }

func (f fixture) hooked(codec hookedCodec) fixture {
	client, err := keelson.Connect(f.ctx, keelson.Options{Addr: strings.Join(f.cluster.Addrs, ","), Codec: codec, AcceptPlain: true})
	f.ok(err)
	f.Cleanup(func() { client.Close() })
	f.client = client
	return f
}

func TestAMisuseBlocksItsRunWhereItIsAndMendedCodeGoesOn(t *testing.T) {
	t.Parallel()
	type code = func(*keelson.Run) error
	for name, place := range map[string]func(*keelson.Run, code) error{
		"a branch":       func(run *keelson.Run, inner code) error { return keelson.Parallel(run, "all", inner) },
		"a race":         func(run *keelson.Run, inner code) error { return errorOf(keelson.Race(run, "all", inner)) },
		"a compensation": func(run *keelson.Run, inner code) error { run.Compensate(inner); return errors.New("no truck") },
	} {
		t.Run(name, func(t *testing.T) {
			f, began := newFixture(t, inMemory), make(chan bool)
			stop := f.serveCourier(0, func(run *keelson.Run, _ string) error {
				return place(run, func(*keelson.Run) error { return errorOf(keelson.Pending[int64]{}.Get()) })
			})
			f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
			f.fails(f.blockedOrEnded("r").Err, keelson.ErrPanic)
			stop()
			f.serveCourier(0, func(run *keelson.Run, _ string) error {
				return place(run, func(run *keelson.Run) error { return hang(run, "refund", began) })
			})
			received(f, began)
		})
	}
}

// lateAnswer matches a context's error as the time-outs of net/http do.
type lateAnswer struct{}

func (lateAnswer) Error() string        { return "no answer" }
func (lateAnswer) Is(target error) bool { return target == context.DeadlineExceeded }

func TestARecordedFailureMeansWhatItsErrorDid(t *testing.T) {
	f := newFixture(t, inMemory)
	var errs []error
	for i := range 2 * api.MaxCauses {
		errs = append(errs, keelson.NewError(fmt.Sprint("code", i), "no"))
	}
	f.serveCourier(0, func(run *keelson.Run, _ string) error {
		return run.Call("charge", func(context.Context, string) error {
			return keelson.Permanent(errors.Join(errors.Join(errs...), keelson.ErrRefused, lateAnswer{}))
		})
	})
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	err := f.blockedOrEnded("r").Err
	f.fails(err, errs[0], context.DeadlineExceeded)
	f.gives(false)(errors.Is(err, keelson.ErrRefused), nil)
}

func TestARequestThatCannotDecodeSaysWhetherItMayHaveApplied(t *testing.T) {
	f := newFixture(t, inMemory).hooked(func() error { return nil })
	f.serveCourier(0, func(_ *keelson.Run, in string) error {
		if in == "fail" {
			return errors.New("the card has expired")
		}
		return nil
	})
	notes, keyless := keelson.NewKeys[string](""), f.in("").client
	f.ok(notes.Put(f.ctx, f.client, "k", "text"))
	f.ok(errorOf(parcels.Push(f.ctx, f.client, "lamps")))
	for _, in := range []string{"fail", "complete"} {
		f.fails(errorOf(courier.Execute(f.ctx, keyless, in, in)), keelson.ErrCodec, keelson.ErrOutcomeUnknown)
	}
	f.fails(errorOf(parcels.Pop(f.ctx, keyless)), keelson.ErrCodec, keelson.ErrOutcomeUnknown)
	f.fails(errorOf(notes.Get(f.ctx, keyless, "k")), keelson.ErrCodec, keelson.ErrNotApplied)
	f.fails(errorOf(keelson.NewKeys[int]("").Get(f.ctx, f.client, "k")), keelson.ErrNotApplied)
	if _, err := parcels.PopFrom(f.ctx, f.client, keelson.PopOptions{Route: "empty"}); err != keelson.ErrNoJob { //nolint:errorlint // as users may
		t.Errorf("an empty queue gives %v", err)
	}
}

func TestASlowCodecTakesNoneOfAStepsTime(t *testing.T) {
	t.Parallel()
	once := keelson.StepOptions{Timeout: 500 * time.Millisecond, MaxAttempts: 1}
	for name, step := range map[string]func(*keelson.Run, *atomic.Bool) error{
		"a call's result": func(run *keelson.Run, slow *atomic.Bool) error {
			return run.Call("charge", func(context.Context, string) error { slow.Store(true); return nil }, once)
		},
		"a commit's write": func(run *keelson.Run, slow *atomic.Bool) error {
			return run.Commit("note", func(tx *keelson.Tx) error { slow.Store(true); return keelson.NewKeys[int]("").PutTx(tx, "k", 1) }, once)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var slow atomic.Bool
			f := newFixture(t, inMemory).hooked(func() error {
				if slow.Swap(false) {
					time.Sleep(3 * time.Second)
				}
				return nil
			})
			f.serveCourier(0, func(run *keelson.Run, _ string) error { return step(run, &slow) })
			f.ok(errorOf(courier.Execute(f.ctx, f.client, "r", "")))
		})
	}
}

func TestACallThatSucceedsAfterItsTimeOutIsRecorded(t *testing.T) {
	f := newFixture(t, inMemory)
	var attempts atomic.Int32
	retried := make(chan bool)
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return keelson.Call(run, "charge", func(ctx context.Context, _ string) (string, error) {
			switch attempts.Add(1) {
			case 1:
				<-retried
				return "receipt", nil
			case 2:
				close(retried)
			}
			<-ctx.Done()
			return "", ctx.Err()
		}, keelson.StepOptions{Timeout: 10 * time.Millisecond})
	})
	f.background(worker.Run)
	f.gives("receipt")(courier.Execute(f.ctx, f.client, "r", ""))
}

type customsError struct{ why string }

func (e *customsError) Error() string { return e.why }

func TestAHandlerThatEndsBadlyFailsOnlyItsOwnWork(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func() error{
		"it ends its goroutine":    func() error { runtime.Goexit(); return nil },
		"it returns a nil pointer": func() error { return (*customsError)(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f, handled := newFixture(t, inMemory), make(chan bool, 10)
			for _, payload := range []string{"bad", "sound"} {
				f.ok(errorOf(parcels.Push(f.ctx, f.client, payload, keelson.PushOptions{OrderKey: "k", MaxAttempts: 1})))
			}
			f.background(func(ctx context.Context) error {
				return parcels.Consume(ctx, f.client, keelson.ConsumeOptions{Concurrency: 1, Lease: time.Hour}, func(_ context.Context, job parcel) error {
					if job.Payload == "bad" {
						return end()
					}
					handled <- true
					return nil
				})
			})
			received(f, handled)

			scans := keelson.NewStreams[int]("")
			f.ok(errorOf(scans.Append(f.ctx, f.client, "s", []int{1})))
			err := scans.Consume(f.ctx, f.client, "g", keelson.GroupOptions{Streams: []string{"s"}},
				func(context.Context, keelson.Record[int]) error { return end() })
			f.gives(true)(err != nil && err.Error() != "", nil)
		})
	}
}

func TestAJobAndAStartWithTheSameTextAreRepeats(t *testing.T) {
	f := newFixture(t, inMemory).hooked(func() error { return nil })
	worker := keelson.NewWorker(f.client)
	courier.HandleQueue(worker, parcels, func(_ *keelson.Run, order string) (string, error) { return order, nil })
	f.background(worker.Run)
	f.ok(errorOf(parcels.Push(f.ctx, f.client, "40711", keelson.PushOptions{RunID: "pushed"})))
	f.gives("40711")(courier.Await(f.ctx, f.client, "pushed"))
	f.gives("40711")(courier.Execute(f.ctx, f.client, "pushed", "40711"))

	// Earlier releases, and callers over HTTP, may leave such a text bare.
	plain, bare := f.in("").client, keelson.NewWorkflow[[]byte, string]("courier")
	for i, text := range []string{"40711", "", `{"to": "a\\b"}`} {
		f.ok(errorOf(bare.Start(f.ctx, plain, fmt.Sprint("bare", i), []byte(text))))
		f.ok(errorOf(courier.Start(f.ctx, plain, fmt.Sprint("bare", i), text)))
		f.ok(errorOf(courier.Start(f.ctx, plain, fmt.Sprint("quoted", i), text)))
		f.ok(errorOf(bare.Start(f.ctx, plain, fmt.Sprint("quoted", i), []byte(text))))
		f.fails(errorOf(courier.Start(f.ctx, plain, fmt.Sprint("quoted", i), fmt.Sprintf("%q", text))), keelson.ErrAlreadyExists)
	}
}

func TestACodecThatFailsOnceCostsNoFailureItsMessage(t *testing.T) {
	var down, declined atomic.Bool
	f := newFixture(t, inMemory).hooked(func() error {
		if down.Swap(false) {
			return errors.New("the key service is down")
		}
		return nil
	})
	f.serveCourier(0, func(run *keelson.Run, _ string) error {
		return run.Call("charge", func(context.Context, string) error {
			down.Store(!declined.Swap(true))
			return keelson.Permanent(errors.New("stolen card"))
		})
	})
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	if _, err := courier.Await(f.ctx, f.client, "r"); err == nil || !strings.Contains(err.Error(), "stolen card") {
		t.Errorf("the run has ended with %v", err)
	}
}

func TestHomeCanReadUnderACodecThatCodeWasAbandoned(t *testing.T) {
	bare := newFixture(t, nodetest.Options{})
	f := bare.encoding(keyring(1))
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("export", func(context.Context, string) error {
			<-t.Context().Done()
			return nil
		}, keelson.StepOptions{Timeout: 10 * time.Millisecond, FirstDelay: time.Hour})
	})
	f.background(worker.Run)
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	var info keelson.RunInfo
	f.cluster.Await("the attempt to fail", func() bool {
		info, _ = bare.client.DescribeRun(f.ctx, "r")
		return len(info.OpenSteps) > 0 && info.OpenSteps[0].Attempts > 0
	})
	f.gives(true)(strings.Contains(info.OpenSteps[0].LastError, "its code did not return when its context ended"), nil)
}

func TestALateSuccessIsRecordedThoughAnotherWorkerHasTheRun(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"in the back-off": time.Hour, "in the next attempt": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			f, began, succeed := newFixture(t, nodetest.Options{}), make(chan bool, 100), make(chan bool)
			serve := func(timeout time.Duration, code func(context.Context) (string, error)) (stop func()) {
				worker := keelson.NewWorker(f.client)
				courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
					return keelson.Call(run, "export", func(ctx context.Context, _ string) (string, error) {
						return code(ctx)
					}, keelson.StepOptions{Timeout: timeout, FirstDelay: delay})
				})
				return f.background(worker.Run)
			}
			stop := serve(10*time.Millisecond, func(context.Context) (string, error) { <-succeed; return "receipt", nil })
			f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
			f.cluster.Await("the time-out", func() bool {
				info, _ := f.client.DescribeRun(f.ctx, "r")
				return len(info.OpenSteps) > 0 && info.OpenSteps[0].Attempts > 0
			})
			stop()
			serve(time.Hour, func(ctx context.Context) (string, error) { began <- true; <-ctx.Done(); return "", ctx.Err() })
			if delay < time.Hour {
				received(f, began)
			}
			close(succeed)
			f.gives("receipt")(courier.Await(f.ctx, f.client, "r"))
		})
	}
}
