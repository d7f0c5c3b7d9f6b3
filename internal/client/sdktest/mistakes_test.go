package sdktest_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// These tests make the mistakes that people make, and demand an error for each.

// serve runs a worker for one workflow, until the test ends.
func serve[In, Out any](f fixture, name string, fn func(*keelson.Run, In) (Out, error)) keelson.Workflow[In, Out] {
	flow, worker := keelson.NewWorkflow[In, Out](name), keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	flow.Handle(worker, fn)
	f.background(worker.Run)
	return flow
}

// trouble waits until a run is blocked or has ended, and returns its error.
func (f fixture) trouble(id string) error {
	f.Helper()
	for {
		run, err := f.client.DescribeRun(f.ctx, id)
		f.ok(err)
		if run.Err != nil || !run.EndedAt.IsZero() {
			return run.Err
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func TestAFailedConditionFailsItsTransactionEvenIfTheErrorIsDropped(t *testing.T) {
	f := newFixture(t, threePartitions)
	f.ok(accounts.Put(f.ctx, f.client, "taken", 1))
	losses := map[string]func(*keelson.Tx) error{
		"create": func(tx *keelson.Tx) error { return accounts.CreateTx(tx, "taken", 2) },
		"swap":   func(tx *keelson.Tx) error { return errorOf(accounts.SwapTx(tx, "taken", 1<<40, 2)) },
		"value":  func(tx *keelson.Tx) error { return errorOf(accounts.SwapValueTx(tx, "taken", 7, 2)) },
		"delete": func(tx *keelson.Tx) error { return accounts.DeleteVersionTx(tx, "taken", 1<<40) },
		"append": func(tx *keelson.Tx) error { return errorOf(ledgers.AppendAtTx(tx, "ledger", 3, 2)) },
	}
	careless := func(name string) func(*keelson.Tx) error {
		return func(tx *keelson.Tx) error {
			before := accounts.PutTx(tx, "before", 1)
			_ = losses[name](tx)
			_ = accounts.PutTx(tx, "after", 1)
			return before
		}
	}
	flow := serve(f, "careless", func(run *keelson.Run, name string) (bool, error) { return true, run.Commit("step", careless(name)) })
	for name := range losses {
		f.fails(f.client.Transact(f.ctx, careless(name)), keelson.ErrConflict, keelson.ErrNotApplied)
		f.fails(errorOf(flow.Execute(f.ctx, f.client, name, name)), keelson.ErrConflict)
	}
	f.gives([]string{"taken"})(gathered(accounts.Scan(f.ctx, f.client), func(e keelson.Entry[int64]) string { return e.Key }))
}

func TestAWriteThroughTheClientIsRefusedInsideATransaction(t *testing.T) {
	f := newFixture(t, threePartitions)
	jobs := keelson.NewQueue[int]("jobs")
	f.ok(errorOf(jobs.Push(f.ctx, f.client, 1)))
	add := func(ctx context.Context) error { return errorOf(accounts.Add(ctx, f.client, "stray", 1)) }
	var deep func(frames int) error
	deep = func(frames int) error {
		if frames == 0 {
			return add(f.ctx)
		}
		return deep(frames - 1)
	}
	strays := map[string]func(*keelson.Tx) error{
		"its context":      func(tx *keelson.Tx) error { return add(tx.Context()) },
		"an outer context": func(*keelson.Tx) error { return add(f.ctx) },
		"no context":       func(*keelson.Tx) error { return add(context.Background()) },
		"deep in a helper": func(*keelson.Tx) error { return deep(500) },
		"a goroutine": func(tx *keelson.Tx) error {
			ctx, done := tx.Context(), make(chan error)
			go func() { done <- add(ctx) }()
			return <-done
		},
		"a pop": func(*keelson.Tx) error { return errorOf(jobs.Pop(f.ctx, f.client)) },
		"a transaction": func(*keelson.Tx) error {
			return f.client.Transact(f.ctx, func(inner *keelson.Tx) error { return errorOf(accounts.AddTx(inner, "stray", 1)) })
		},
	}
	careless := func(name string) func(*keelson.Tx) error {
		return func(tx *keelson.Tx) error {
			if err := strays[name](tx); !errors.Is(err, keelson.ErrInvalid) {
				t.Errorf("with %s the write gave %v", name, err)
			}
			return accounts.PutTx(tx, "beside", 1)
		}
	}
	flow := serve(f, "careless", func(run *keelson.Run, name string) (bool, error) { return true, run.Commit("reserve", careless(name)) })
	for name := range strays {
		f.fails(f.client.Transact(f.ctx, careless(name)), keelson.ErrInvalid)
		f.ok(errorOf(flow.Start(f.ctx, f.client, name, name)))
		if why := f.trouble(name); !errors.Is(why, keelson.ErrPanic) || !strings.Contains(why.Error(), `the step "reserve"`) {
			t.Errorf("with %s the run is blocked by: %v", name, why)
		}
	}
	f.gives([]string(nil))(gathered(accounts.Scan(f.ctx, f.client), func(e keelson.Entry[int64]) string { return e.Key }))
	f.gives(keelson.QueueInfo{Ready: 1})(jobs.Describe(f.ctx, f.client))
}

func TestACallMayWriteAndAStepMayReadThroughTheClient(t *testing.T) {
	f := newFixture(t, threePartitions)
	flow := serve(f, "flow", func(run *keelson.Run, _ struct{}) (int64, error) {
		if err := run.Call("count", func(ctx context.Context, key string) error {
			return errorOf(accounts.Add(ctx, f.client, "calls", 1, keelson.WriteOptions{IdempotencyKey: key}))
		}); err != nil {
			return 0, err
		}
		return keelson.Commit(run, "read", func(tx *keelson.Tx) (int64, error) { return accounts.Get(tx.Context(), f.client, "calls") })
	})
	f.gives(int64(1))(flow.Execute(f.ctx, f.client, "r", struct{}{}))
}

func TestASecondStructOfOptionsIsRefused(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	jobs, delay, priority := keelson.NewQueue[int]("jobs"), keelson.PushOptions{Delay: time.Hour}, keelson.PushOptions{Priority: 3}
	f.fails(errorOf(jobs.Push(f.ctx, f.client, 1, delay, priority)), keelson.ErrInvalid)
	f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		_, _ = jobs.PushTx(tx, 1, delay, priority)
		return nil
	}), keelson.ErrInvalid)
	f.fails(errorOf(gathered(accounts.Scan(f.ctx, f.client, keelson.ScanOptions{Prefix: "a"}, keelson.ScanOptions{}),
		func(keelson.Entry[int64]) int { return 0 })), keelson.ErrInvalid)
	f.fails(keelson.NewWorker(f.client, keelson.WorkerOptions{}, keelson.WorkerOptions{}).Run(f.ctx), keelson.ErrInvalid)
	f.gives(keelson.QueueInfo{})(jobs.Describe(f.ctx, f.client))
}

func TestAPendingIsFilledInAtAnyDepthOfItsOwnStepOnly(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	type sums struct {
		First keelson.Pending[int64]
		Rest  map[string][]*keelson.Pending[int64]
		Unset keelson.Pending[int64]
	}
	flow := serve(f, "flow", func(run *keelson.Run, passOn bool) (string, error) {
		got, err := keelson.Commit(run, "add", func(tx *keelson.Tx) (sums, error) {
			first, err1 := accounts.AddTx(tx, run.ID(), 1)
			second, err2 := accounts.AddTx(tx, run.ID(), 10)
			return sums{First: first, Rest: map[string][]*keelson.Pending[int64]{"a": {nil, &second}}}, errors.Join(err1, err2)
		})
		if err == nil && passOn { // Its number would now point at another step's write.
			got, err = keelson.Commit(run, "again", func(tx *keelson.Tx) (sums, error) { return got, errorOf(accounts.AddTx(tx, run.ID(), 100)) })
		}
		if err != nil {
			return "", err
		}
		first, err1 := got.First.Get()
		second, err2 := got.Rest["a"][1].Get()
		return fmt.Sprint(first, second, errors.Is(errorOf(got.Unset.Get()), keelson.ErrInvalid)), errors.Join(err1, err2)
	})
	f.gives("1 11 true")(flow.Execute(f.ctx, f.client, "r1", false))
	f.ok(errorOf(flow.Start(f.ctx, f.client, "r2", true)))
	if why := f.trouble("r2"); !strings.Contains(fmt.Sprint(why), "a Pending can be stored only") {
		t.Errorf("the run's error is: %v", why)
	}
}

func TestAnAddHonoursItsTTLAndALookupAfterItKnowsTheExpiry(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.gives(int64(1))(accounts.WithTTL(time.Hour).Add(f.ctx, f.client, "a", 1))
	stored, err := accounts.Lookup(f.ctx, f.client, "a")
	if f.ok(err); stored.ExpiresAt.IsZero() {
		t.Error("the add has set no expiry")
	}
	f.ok(accounts.WithTTL(time.Hour).Put(f.ctx, f.client, "b", 1))
	stored, err = accounts.Lookup(f.ctx, f.client, "b")
	f.ok(err)
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		expiry := func(key string) time.Time {
			entry, err := accounts.LookupTx(tx, key)
			f.ok(err)
			return entry.ExpiresAt
		}
		f.ok(errorOf(accounts.AddTx(tx, "b", 1)))
		f.gives(stored.ExpiresAt)(expiry("b"), nil)
		f.ok(errorOf(accounts.WithTTL(48*time.Hour).AddTx(tx, "b", 1)))
		f.ok(accounts.WithTTL(48*time.Hour).PutTx(tx, "c", 1))
		tomorrow := time.Now().Add(24 * time.Hour)
		f.gives([]bool{true, true})([]bool{expiry("b").After(tomorrow), expiry("c").After(tomorrow)}, nil)
		return nil
	}))
}

// The leases are far longer than the fixture's context, so a consumer that waits for one fails the test.
func TestConsumersStopWhileTheClusterIsDown(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	jobs := keelson.NewQueue[int]("jobs")
	f.ok(errors.Join(errorOf(jobs.Push(f.ctx, f.client, 1)), errorOf(ledgers.Append(f.ctx, f.client, "ledger", []int{1}))))
	ctx, stop := context.WithCancel(f.ctx)
	handling, returned := make(chan bool), make(chan error)
	handle := func() error {
		handling <- true
		<-ctx.Done()
		return nil
	}
	go func() {
		returned <- ledgers.Consume(ctx, f.client, "group", keelson.GroupOptions{Streams: []string{"ledger"}, Lease: time.Hour},
			func(context.Context, keelson.Record[int]) error { return handle() })
	}()
	go func() {
		returned <- jobs.Consume(ctx, f.client, keelson.ConsumeOptions{Lease: time.Hour, Logger: slog.New(slog.DiscardHandler)},
			func(context.Context, keelson.Job[int]) error { return handle() })
	}()
	received(f, handling)
	received(f, handling)
	f.cluster.Stop(0)
	stop()
	f.ok(received(f, returned))
	f.ok(received(f, returned))
}

func TestTheClientIsRefusedBetweenAWorkflowsSteps(t *testing.T) {
	f := newFixture(t, threePartitions)
	jobs := keelson.NewQueue[int]("jobs")
	f.ok(errorOf(jobs.Push(f.ctx, f.client, 1)))
	add := func(*keelson.Run) error { return errorOf(accounts.Add(f.ctx, f.client, "stray", 1)) }
	strays := map[string]func(*keelson.Run) error{
		"a write": add,
		"a read":  func(*keelson.Run) error { return errorOf(accounts.Lookup(f.ctx, f.client, "a")) },
		"a scan": func(*keelson.Run) error {
			return errorOf(gathered(accounts.Scan(f.ctx, f.client), func(keelson.Entry[int64]) int { return 0 }))
		},
		"a count": func(*keelson.Run) error { return errorOf(jobs.Describe(f.ctx, f.client)) },
		"a pop":   func(*keelson.Run) error { return errorOf(jobs.Pop(f.ctx, f.client)) },
		"a transaction": func(*keelson.Run) error {
			return f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return errorOf(accounts.AddTx(tx, "stray", 1)) })
		},
		"a branch": func(run *keelson.Run) error { return keelson.Parallel(run, "both", add, add) },
		"a compensation": func(run *keelson.Run) error {
			run.Compensate(add)
			return errors.New("no luck")
		},
		"a deferred write": func(run *keelson.Run) error {
			defer func() { _ = add(run) }() // This also runs when the run leaves memory for its sleep.
			return keelson.Sleep(run, "nap", 300*time.Millisecond)
		},
	}
	flow := serve(f, "careless", func(run *keelson.Run, name string) (bool, error) {
		if err := run.Call("first", func(context.Context, string) error { return nil }); err != nil {
			return false, err
		}
		return true, strays[name](run)
	})
	for name := range strays {
		f.ok(errorOf(flow.Start(f.ctx, f.client, name, name)))
		if why := f.trouble(name); !errors.Is(why, keelson.ErrPanic) || !strings.Contains(why.Error(), "between a workflow's steps") {
			t.Errorf("with %s the run is blocked by: %v", name, why)
		}
	}
	f.gives([]string(nil))(gathered(accounts.Scan(f.ctx, f.client), func(e keelson.Entry[int64]) string { return e.Key }))
	f.gives(keelson.QueueInfo{Ready: 1})(jobs.Describe(f.ctx, f.client))
}

func TestAnObserverMayUseTheClient(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Observe: func(keelson.StepEvent) {
		_, _ = accounts.Add(f.ctx, f.client, "seen", 1)
	}})
	flow := keelson.NewWorkflow[int, bool]("flow")
	flow.Handle(worker, func(run *keelson.Run, _ int) (bool, error) { return !run.Now().IsZero(), nil })
	f.background(worker.Run)
	f.ok(errorOf(flow.Start(f.ctx, f.client, "r", 0)))
	f.ok(f.trouble("r"))
}

func TestATransactionCannotOverwriteAKeyThatItReadThroughTheClient(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(accounts.Put(f.ctx, f.client, "{a}", 1))
	increment := func(ctx context.Context, tx *keelson.Tx, target string) error {
		balance, err := accounts.Get(ctx, f.client, "{a}")
		return errors.Join(err, accounts.PutTx(tx, target, balance+1))
	}
	f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return increment(f.ctx, tx, "{a}") }), keelson.ErrInvalid)
	f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return increment(tx.Context(), tx, "{a}") }), keelson.ErrInvalid)
	f.gives(int64(1))(accounts.Get(f.ctx, f.client, "{a}"))

	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return increment(f.ctx, tx, "{a}copy") }))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { // A swap has a condition of its own.
		seen, err := accounts.Lookup(f.ctx, f.client, "{a}")
		return errors.Join(err, errorOf(accounts.SwapTx(tx, "{a}", seen.Version, seen.Value+1)))
	}))
}

func TestAStringInARunIsNeverStoredAsSomeOtherValueInJSON(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	flow := serve(f, "echo", func(run *keelson.Run, input string) (string, error) {
		return keelson.Call(run, "echo", func(context.Context, string) (string, error) { return input, nil })
	})
	for i, text := range []string{"", "123", " -1.5e3\n", "true", "null", `{"a":[1]}`, `"quoted"`, "12 Main Street", "{truck-7}"} {
		id := strconv.Itoa(i)
		f.gives(text)(flow.Execute(f.ctx, f.client, id, text))
		history, err := f.client.RunHistory(f.ctx, id)
		f.ok(err)
		for _, stored := range [][]byte{history.Input, history.Steps[0].Result} {
			var asJSON any // This is how TypeScript reads it by default. There, no bytes are undefined.
			if err := json.Unmarshal(stored, &asJSON); len(stored) == 0 || err == nil && asJSON != text {
				t.Errorf("%q is stored as %q", text, stored)
			}
		}
	}
}

func TestNeitherAScanNorManyReadsHideAReadThroughTheClient(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(accounts.Put(f.ctx, f.client, "{a}1", 1))
	scanThenPut := func(opts keelson.ScanOptions, key string) error {
		return f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
			balances, err := gathered(accounts.Scan(f.ctx, f.client, opts), func(e keelson.Entry[int64]) int64 { return e.Value })
			return errors.Join(err, accounts.PutTx(tx, key, int64(len(balances))))
		})
	}
	f.fails(scanThenPut(keelson.ScanOptions{Prefix: "{a}"}, "{a}1"), keelson.ErrInvalid)
	f.fails(scanThenPut(keelson.ScanOptions{Prefix: "{a}"}, "{a}absent"), keelson.ErrInvalid)
	f.ok(scanThenPut(keelson.ScanOptions{Prefix: "{a}"}, "{b}"))
	f.ok(scanThenPut(keelson.ScanOptions{Prefix: "{a}", After: "{a}1"}, "{a}0"))

	f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		ended, cancel := context.WithCancel(f.ctx) // These reads count, but take no time.
		cancel()
		for i := range 4096 {
			_, _ = accounts.Lookup(ended, f.client, strconv.Itoa(i))
		}
		balance, err := accounts.Get(f.ctx, f.client, "{a}1")
		return errors.Join(err, accounts.PutTx(tx, "{a}1", balance+1))
	}), keelson.ErrInvalid)
	f.gives(int64(1))(accounts.Get(f.ctx, f.client, "{a}1"))
}

// lineWriter passes on the lines of a log, and drops those that there is no room for.
type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) {
	select {
	case w <- string(line):
	default:
	}
	return len(line), nil
}

func TestWhatAGoroutineDoesTooLateIsReportedByName(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	var leaked *keelson.Tx
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		leaked = tx
		return accounts.PutTx(tx, "{a}debit", 1)
	}))
	if err := accounts.PutTx(leaked, "{a}credit", 1); !strings.Contains(fmt.Sprint(err), "{a}debit") {
		t.Errorf("the late write got %v", err)
	}

	lines, ended, left := make(lineWriter, 16), make(chan struct{}), make(chan struct{}, 16)
	flow := keelson.NewWorkflow[string, string]("hasty")
	logger := slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelError}))
	w := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: logger})
	flow.Handle(w, func(run *keelson.Run, _ string) (string, error) {
		go func() {
			defer func() { left <- struct{}{} }()
			<-ended
			_ = keelson.Sleep(run, "forgotten", 0)
		}()
		return "done", nil
	})
	f.background(w.Run)
	f.gives("done")(flow.Execute(f.ctx, f.client, "r", ""))
	close(ended)
	received(f, left)
	if len(lines) == 0 || !strings.Contains(<-lines, "run=r step=forgotten") {
		t.Error("the late step was not logged")
	}
}

func TestACancelDuringTheLastCallIsCompensatedThoughTheRunWouldContinueAsNew(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	flow := keelson.NewWorkflow[bool, bool]("renewing")
	serve(f, "renewing", func(run *keelson.Run, renewed bool) (bool, error) {
		if renewed {
			return true, keelson.Sleep(run, "rest", time.Hour)
		}
		run.Compensate(func(run *keelson.Run) error {
			return run.Commit("undo", func(tx *keelson.Tx) error { return accounts.PutTx(tx, "undone", 1) })
		})
		if err := run.Call("last", func(ctx context.Context, _ string) error { return f.client.CancelRun(ctx, "r", "") }); err != nil {
			return false, err
		}
		return false, flow.ContinueAsNew(true)
	})
	f.fails(errorOf(flow.Execute(f.ctx, f.client, "r", false)), keelson.ErrCanceled)
	f.gives(int64(1))(accounts.Get(f.ctx, f.client, "undone"))
}

func TestAFailedReadFailsItsTransactionEvenIfTheErrorIsDropped(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	texts := keelson.NewKeys[string]("")
	f.ok(texts.Put(f.ctx, f.client, "a", "no number"))
	increment := func(key string) func(*keelson.Tx) error {
		return func(tx *keelson.Tx) error {
			numbers := keelson.NewKeys[int]("")
			n, _ := numbers.GetTx(tx, key)
			return numbers.PutTx(tx, key, n+1)
		}
	}
	flow := serve(f, "careless", func(run *keelson.Run, key string) (bool, error) {
		return true, run.Commit("step", increment(key), keelson.StepOptions{MaxAttempts: 1})
	})
	for _, err := range []error{f.client.Transact(f.ctx, increment("a")), errorOf(flow.Execute(f.ctx, f.client, "r", "a"))} {
		if !strings.Contains(fmt.Sprint(err), "one of its reads has failed") {
			t.Errorf("got %v", err)
		}
	}
	f.gives("no number")(texts.Get(f.ctx, f.client, "a"))
	f.ok(f.client.Transact(f.ctx, increment("absent")))
}

func TestTheValuesOfAMapAreNotStoredEmpty(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	type account struct{ Balance big.Int }
	five := big.NewInt(5)
	f.fails(keelson.NewKeys[map[string]big.Int]("").Put(f.ctx, f.client, "a", map[string]big.Int{"x": *five}), keelson.ErrInvalid)
	f.fails(keelson.NewKeys[map[string]account]("").Put(f.ctx, f.client, "a", map[string]account{"x": {*five}}), keelson.ErrInvalid)
	f.ok(keelson.NewKeys[map[string]*big.Int]("").Put(f.ctx, f.client, "a", map[string]*big.Int{"x": five}))
	f.ok(keelson.NewKeys[map[string]time.Time]("").Put(f.ctx, f.client, "a", map[string]time.Time{"x": time.Now()}))
}

func TestARunCannotBeItsOwnChild(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	flow := keelson.NewWorkflow[string, string]("selfish")
	serve(f, "selfish", func(run *keelson.Run, _ string) (string, error) {
		_, err := flow.StartChild(run, "child", run.ID(), "", keelson.StartOptions{IfRunning: keelson.IDUseExisting})
		return "", err
	})
	f.ok(errorOf(flow.Start(f.ctx, f.client, "r", "")))
	if err := f.trouble("r"); !strings.Contains(fmt.Sprint(err), "its own child") {
		t.Errorf("got %v", err)
	}
}

func TestAStepWithoutAResultIsNotReplayedAsAString(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	flow, called := keelson.NewWorkflow[string, string]("changing"), make(chan struct{}, 16)
	old := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	flow.Handle(old, func(run *keelson.Run, _ string) (string, error) {
		_ = run.Call("a", func(context.Context, string) error { return nil })
		run.Now()
		called <- struct{}{}
		return keelson.NewSignal[string]("go").Wait(run, time.Hour)
	})
	stop := f.background(old.Run)
	f.ok(errorOf(flow.Start(f.ctx, f.client, "r", "")))
	received(f, called)
	stop()
	serve(f, "changing", func(run *keelson.Run, _ string) (string, error) {
		text, _ := keelson.Call(run, "a", func(context.Context, string) (string, error) { return "{}", nil })
		run.Now()
		_, err := keelson.NewSignal[string]("go").Wait(run, time.Hour)
		return text, err
	})
	f.ok(errorOf(keelson.NewSignal[string]("go").Send(f.ctx, f.client, "r", "")))
	if err := f.trouble("r"); !strings.Contains(fmt.Sprint(err), "does not fit the code") {
		t.Errorf("got %v", err)
	}
}

func TestTheTxOfAnEarlierAttemptCannotWriteIntoTheNext(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	leaky := func(key string) func(*keelson.Tx) error {
		var first *keelson.Tx
		return func(tx *keelson.Tx) error {
			_, err := accounts.LookupTx(tx, key)
			if first == nil {
				first = tx
				return errors.Join(err, byRival(func() error { return accounts.Put(f.ctx, f.client, key, 1) }))
			}
			for _, stale := range []keelson.Writer{first, first.Outbox()} {
				if late := accounts.PutTx(stale, "stale", 1); !strings.Contains(fmt.Sprint(late), "after its function had returned") {
					t.Errorf("in the %s, a write through the first attempt's Tx got %v", key, late)
				}
			}
			return errors.Join(err, accounts.PutTx(tx, key, 2))
		}
	}
	f.ok(f.client.Transact(f.ctx, leaky("transaction")))
	step := leaky("step")
	flow := serve(f, "leaky", func(run *keelson.Run, _ string) (bool, error) { return true, run.Commit("step", step) })
	f.gives(true)(flow.Execute(f.ctx, f.client, "r", ""))
	f.gives([]string{"step=2", "transaction=2"})(gathered(accounts.Scan(f.ctx, f.client), func(e keelson.Entry[int64]) string {
		return fmt.Sprint(e.Key, "=", e.Value)
	}))
}

func TestAWatchDoesNotHideAReadThroughTheClient(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	watch, err := accounts.Watch(f.ctx, f.client)
	f.ok(errors.Join(err, accounts.Put(f.ctx, f.client, "a", 1)))
	f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		for change, err := range watch.Changes(f.ctx) {
			return errors.Join(err, accounts.PutTx(tx, "a", change.Value+1))
		}
		return nil
	}), keelson.ErrInvalid)
}
