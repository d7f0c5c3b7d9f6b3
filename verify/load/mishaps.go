package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// These workflows belong to extras. In each, something goes wrong or is changed at an awkward moment.
var (
	invoice = keelson.NewWorkflow[string, string](record.Invoice)
	trip    = keelson.NewWorkflow[string, string](record.Trip)
	rush    = keelson.NewWorkflow[string, string](record.Rush)
	refund  = keelson.NewWorkflow[string, string](record.Refund)
	dawdler = keelson.NewWorkflow[string, string](record.Dawdler)
	roamer  = keelson.NewWorkflow[string, string](record.Roamer)
	chime   = keelson.NewWorkflow[string, string](record.Chime)
	killer  = keelson.NewWorkflow[string, string](record.Killer)
)

func (l *Load) startInvoices() {
	l.repeat(l.writers, 2, 120*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Start, Name: "invoice-" + a.unique(), Key: record.Invoice})
	})
}

// invoice waits for so long that it leaves its worker, so one version opens the wait and another makes the call behind it.
// Each version replaces the call of one branch. The last wait has the run replayed once more.
func (w worker) invoice(run *keelson.Run, _ string) (string, error) {
	branch := func(version uint32, before, since string) func(*keelson.Run) error {
		return func(run *keelson.Run) error {
			if err := keelson.Sleep(run, record.Nap, 3*time.Second); err != nil {
				return err
			} else if w.version >= version && run.VersionAtLeast(version) {
				return w.callFor(run, since, since)
			}
			return w.callFor(run, before, before)
		}
	}
	return "", errors.Join(
		keelson.Parallel(run, "items", branch(1, record.Label, record.Weigh), branch(2, record.Fax, record.Warn)),
		keelson.Sleep(run, record.Nap, 3*time.Second),
		w.callFor(run, record.Settle, record.Settle))
}

const (
	busyKey   = "{busy}"
	oversized = "oversized-"
)

// startTrips keeps a key busy until the audit has seen every run end.
func (l *Load) startTrips() {
	l.repeat(l.writers, 1, time.Second, func(a *actor) {
		a.do(record.Op{Kind: record.Start, Name: a.pick([]string{"trip-", "trip-", oversized}) + a.unique(), Key: record.Trip, Value: record.Failing})
	})
	l.repeat(l.readers, 3, 3*time.Millisecond, func(a *actor) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = a.sdk.Transact(ctx, func(tx *keelson.Tx) error { return raise(tx, busyKey, 0) }) // it is only there to be in the way
	})
}

// raise gets and puts a number, and takes some time in between.
func raise(tx *keelson.Tx, key string, pause time.Duration) error {
	count, err := numbers.GetTx(tx, key)
	if err != nil && !errors.Is(err, keelson.ErrNotFound) {
		return err
	}
	time.Sleep(pause)
	return numbers.PutTx(tx, key, count+1)
}

// takeATrip has a second leg that writes too much, or that reads a busy key and then returns an error.
func takeATrip(run *keelson.Run, _ string) (string, error) {
	if err := run.Commit(record.Home, func(tx *keelson.Tx) error { return numbers.PutTx(tx, run.ID(), 1) }); err != nil {
		return "", err
	}
	run.Compensate(func(run *keelson.Run) error {
		return run.Commit(record.Undo, func(tx *keelson.Tx) error { return numbers.DeleteTx(tx, run.ID()) })
	})
	return "", run.Commit(record.Away, func(tx *keelson.Tx) error {
		if strings.HasPrefix(run.ID(), oversized) {
			return keys.PutTx(tx, record.Stray+run.ID(), strings.Repeat("x", 1<<20+1))
		}
		return errors.Join(raise(tx, busyKey, 30*time.Millisecond), errors.New("there is no room"))
	}, keelson.StepOptions{MaxAttempts: 3, FirstDelay: time.Millisecond})
}

// startARush starts more runs on one key than can have their turns within two time-outs. Its actor uses the SDK.
func startARush(a *actor) {
	key := "{rush-" + a.unique() + "}"
	var starts sync.WaitGroup
	for range 80 {
		op := record.Op{Kind: record.Launch, Name: key + a.unique(), Workflow: record.Rush, Value: key}
		starts.Go(func() { a.try(op, 8*time.Second, a.sendALaunch) })
	}
	starts.Wait()
}

func joinTheRush(run *keelson.Run, key string) (string, error) {
	return "", run.Commit(record.Count, func(tx *keelson.Tx) error { return raise(tx, key, 50*time.Millisecond) },
		keelson.StepOptions{Timeout: record.RushTimeout, MaxAttempts: 2})
}

// forkDuringARefund forks a run from just after its charge, while that may be being refunded.
func forkDuringARefund(a *actor) {
	id := "{refund-" + a.unique() + "}"
	a.launch(record.Op{Name: id, Workflow: record.Refund})
	time.Sleep(a.upTo(time.Second))
	a.control(id, "pause")
	a.try(record.Op{Kind: record.Fork, Name: id + "-fork", Key: id, Number: 1}, a.patience(), func(ctx context.Context, op *record.Op) error {
		return a.sdk.ForkRun(ctx, op.Key, op.Name, int(op.Number))
	})
	a.control(id, "resume")
}

func (w worker) refund(run *keelson.Run, _ string) (string, error) {
	if err := w.charge(run, record.Charge); err != nil {
		return "", err
	}
	run.Compensate(func(run *keelson.Run) error { return w.callFor(run, record.Refund, record.Refund) })
	return "", errors.Join(keelson.Sleep(run, record.Nap, 200*time.Millisecond), errors.New("the goods cannot be shipped"))
}

func terminateADawdler(a *actor) {
	id := a.launch(record.Op{Name: "dawdler-" + a.unique(), Workflow: record.Dawdler}).Name
	time.Sleep(a.upTo(time.Second))
	a.control(id, "terminate")
}

func (w worker) dawdle(run *keelson.Run, _ string) (string, error) {
	if err := run.Commit(record.Home, func(tx *keelson.Tx) error { return numbers.PutTx(tx, run.ID(), 1) }); err != nil {
		return "", err
	}
	time.Sleep(2 * time.Second) // It stands for code that computes.
	came := record.Now()
	return "", run.Call(record.Pay, func(context.Context, string) error {
		w.log.Add(record.Op{Kind: record.Acted, Client: w.name, Name: run.ID(), Key: record.Pay, Start: came, End: record.Now()})
		return nil
	})
}

// restartARoamer terminates a run and starts it again, or replaces it twice in a row. It stops at a request that
// may yet apply, so each start that may replace a run has to.
func restartARoamer(a *actor) {
	start := record.Op{Name: record.Roamer + "-" + a.unique(), Workflow: record.Roamer}
	if a.launch(start).Outcome != record.OK {
		return
	}
	time.Sleep(a.upTo(40 * time.Millisecond))
	start.IfEnded = record.PolicyReplace
	if a.IntN(2) == 0 {
		if a.control(start.Name, "terminate").Outcome == record.OK {
			a.launch(start)
		}
	} else if start.IfRunning = record.PolicyReplace; a.launch(start).Outcome == record.OK {
		a.launch(start)
	}
}

// roam gives its steps names that no other run with its id has.
func roam(run *keelson.Run, _ string) (string, error) {
	for i := range 12 {
		if err := run.Commit(fmt.Sprint("hop-", run.Rand().Uint64()), func(tx *keelson.Tx) error {
			return keys.PutTx(tx, fmt.Sprintf("{hop%d}", i), strings.Repeat("x", 5<<10))
		}); err != nil {
			return "", err
		}
	}
	return "", nil
}

// planAChime makes a schedule, at times replaces it with a rarer one, and removes it. It stops at a request that may yet apply.
func planAChime(a *actor) {
	name := record.Chime + "-" + a.unique()
	for _, every := range []time.Duration{time.Second, time.Hour}[:1+a.IntN(2)] {
		if a.try(record.Op{Kind: record.Plan, Name: name, Span: every}, a.patience(), func(ctx context.Context, op *record.Op) error {
			return chime.Schedule(ctx, a.sdk, op.Name, "@every "+op.Span.String(), "")
		}).Outcome == record.Unknown {
			break
		}
		time.Sleep(a.upTo(3 * time.Second))
	}
	a.try(record.Op{Kind: record.Unplan, Name: name}, 8*time.Second, a.unplan)
}

func (a *actor) unplan(ctx context.Context, op *record.Op) error {
	return a.sdk.Unschedule(ctx, op.Name)
}

// removeChimes is for the schedules whose removal a fault has kept back.
func (l *Load) removeChimes(ctx context.Context) error {
	for schedule, err := range l.auditor.sdk.Schedules(ctx) {
		if err == nil && schedule.Workflow == record.Chime {
			err = l.audit(record.Op{Kind: record.Unplan, Name: schedule.Name}, l.auditor.unplan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func killTheWorker(run *keelson.Run, _ string) (string, error) {
	return "", run.Call(record.Killer, func(context.Context, string) error {
		os.Exit(1)
		return nil
	})
}
