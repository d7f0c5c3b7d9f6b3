package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelson.dev/keelson"
)

var (
	script = keelson.NewWorkflow[[]request, string]("script")
	orders = keelson.NewQueue[[]request]("orders")
)

// worker plays scripts. Its request says which edition of the code it stands for, which is also the version,
// where it is to come to harm, and in Value which call is to hang.
type worker struct {
	request
	client   *keelson.Client
	mu       sync.Mutex
	attempts map[string]int // by idempotency key
}

func work(ctx context.Context, c *keelson.Client, r request) error {
	w := &worker{request: r, client: c, attempts: map[string]int{}}
	phases := map[keelson.StepPhase]string{
		keelson.StepStarting: "starting", keelson.StepWaiting: "waiting", keelson.StepAcknowledged: "recorded", keelson.StepFound: "recorded",
	}
	stopTimeout := cmp.Or(r.Ms, 1000).duration() // Most tests stop a worker in a call that hangs.
	engine := keelson.NewWorker(c, keelson.WorkerOptions{StopTimeout: stopTimeout, Logger: slog.New(slog.DiscardHandler), Observe: func(e keelson.StepEvent) {
		if phase := phases[e.Phase]; phase != "" {
			w.pass(phase+" "+e.Name, "")
		}
	}})
	script.HandleQueue(engine, orders, w.play, keelson.HandleOptions{Version: uint32(w.Edition)})
	return engine.Run(ctx)
}

// pass tells of a point, and if that is the worker's Name, does what Stop says.
func (w *worker) pass(point, key string) {
	say(object{"event": point, "key": key, "worker": w.ID})
	w.mu.Lock()
	defer w.mu.Unlock()
	if point == w.Name {
		w.Name = ""
		woken := make(chan os.Signal, 1)
		signal.Notify(woken, syscall.SIGCONT)
		_ = syscall.Kill(os.Getpid(), map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP}[w.Stop])
		<-woken // Another thread may take the signal, and this one would meanwhile go on past the point.
	}
}

// play answers with its steps' answers.
func (w *worker) play(run *keelson.Run, steps []request) (string, error) {
	var answers []string
	for _, step := range steps {
		if step.Edition > w.Edition {
			continue
		}
		answer, err := w.take(run, step)
		if err != nil && step.Catch {
			answer, err = "caught:"+nameOf(err), nil
		}
		if err != nil {
			return "", err
		}
		if answer != "" {
			answers = append(answers, answer)
		}
	}
	return strings.Join(answers, " "), nil
}

func (w *worker) take(run *keelson.Run, step request) (string, error) {
	switch step.Op {
	case "add":
		result, err := keelson.Commit(run, step.Name, func(tx *keelson.Tx) (keelson.Pending[int64], error) { return add(tx, step) })
		if err != nil {
			return "", err
		}
		sum, err := result.Get()
		return fmt.Sprint(sum), err
	case "commit":
		return keelson.Commit(run, step.Name, func(tx *keelson.Tx) (string, error) { return commit(tx, step) },
			keelson.StepOptions{MaxAttempts: step.MaxAttempts, Timeout: step.TimeoutMs.duration()})
	case "call", "pages":
		code := w.call
		if step.Op == "pages" {
			code = w.pages
		}
		return keelson.Call(run, step.Name, func(ctx context.Context, key string) (string, error) { return code(ctx, key, step) }, keelson.StepOptions{
			MaxAttempts: step.MaxAttempts, FirstDelay: cmp.Or(step.Ms, 1).duration(), Timeout: step.TimeoutMs.duration(), Cancelable: step.Cancelable,
		})
	case "echo":
		text, err := keelson.Call(run, step.Name, func(context.Context, string) (string, error) { return step.Value, nil })
		return "<" + text + ">", err
	case "grow":
		return "", w.grow(run, step)
	case "quit":
		return "", run.Call(step.Name, func(ctx context.Context, _ string) error { return w.client.CancelRun(ctx, run.ID(), "") })
	case "sleep":
		return "", keelson.Sleep(run, step.Name, step.Ms.duration())
	case "wait":
		payload, err := nudge.Wait(run, cmp.Or(step.Ms.duration(), keelson.Forever))
		if errors.Is(err, keelson.ErrTimeout) {
			return "late", nil
		}
		return payload, err
	case "amount":
		return w.amount(run, step)
	case "twins":
		first, _ := script.StartChild(run, "first", step.Run, step.Steps)
		second, _ := script.StartChild(run, "second", step.Run, step.Old)
		_, err := second.Wait(run)
		result, _ := first.Wait(run)
		return result + " " + nameOf(err), nil
	case "scheduledAt":
		if at, ok := run.ScheduledAt(); ok {
			return at.Format(time.RFC3339), nil
		}
		return "unscheduled", nil
	case "now":
		return fmt.Sprint(run.Now().Year() > 2000), nil
	case "change":
		return w.change(run, step)
	case "deposit":
		return takeDeposit(run, step)
	case "select":
		return choose(run, step)
	case "parallel", "race":
		return w.parallel(run, step)
	case "child":
		child, _ := script.StartChild(run, step.Name, strings.ReplaceAll(step.Run, "SELF", run.ID()), step.Steps, step.startOptions())
		return child.Wait(run)
	case "spawn":
		_, err := script.StartChild(run, step.Name, step.Run, step.Steps, step.startOptions())
		return "", err
	case "compensate":
		run.Compensate(func(run *keelson.Run) error {
			_, err := w.play(run, step.Steps)
			return err
		})
		return "", nil
	case "again":
		return "", script.ContinueAsNew(step.Steps)
	case "advised":
		if run.ShouldContinueAsNew() {
			return "", script.ContinueAsNew(step.Steps)
		}
		return "", nil
	case "decline":
		return "", run.Call(step.Name, func(context.Context, string) error {
			if step.Value == "" {
				return keelson.Permanent(errors.New("boom"))
			}
			return keelson.Permanent(fmt.Errorf("charge: %w", declined{step.Value}))
		})
	case "tour":
		return "", tour(run, step)
	case "export":
		return w.export(run, step), nil
	case "stray":
		return "", run.Commit(step.Name, func(tx *keelson.Tx) error {
			if w.Edition == 0 {
				_, _ = numbers.Add(context.Background(), w.client, step.Key, 1)
				return nil
			}
			_, err := numbers.AddTx(tx, step.Key, 1)
			return err
		})
	case "between":
		if w.Edition == 0 {
			_, _ = numbers.Add(context.Background(), w.client, step.Key, 1)
			return "", nil
		}
		step.Op = "stray"
		return w.take(run, step)
	case "meddle":
		return "", w.meddle(run, step)
	case "flawed":
		return "", w.flawed(run, step)
	case "large":
		return strings.Repeat("x", step.Count), nil
	case "bug":
		if w.Edition == 0 {
			panic("a bug")
		}
		return "mended", nil
	}
	return "", fmt.Errorf("it went %w", errBoom)
}

// flawed is a "call" or a "commit" whose code has a bug in edition 0, or a call whose "result" cannot be stored in that.
func (w *worker) flawed(run *keelson.Run, step request) (err error) {
	code := func() (float64, error) {
		switch {
		case w.Edition > 0:
			return 1, nil
		case step.Value == "result":
			return math.NaN(), nil
		}
		panic("a bug")
	}
	if step.Value == "commit" {
		_, err = keelson.Commit(run, step.Name, func(*keelson.Tx) (float64, error) { return code() }, keelson.StepOptions{MaxAttempts: 1})
	} else {
		_, err = keelson.Call(run, step.Name, func(context.Context, string) (float64, error) { return code() }, keelson.StepOptions{MaxAttempts: 1})
	}
	return err
}

// change has the steps Old before the edition Count, and Steps from then on. The edition Target no longer asks which to take.
func (w *worker) change(run *keelson.Run, step request) (string, error) {
	if w.Edition >= step.Count && (step.Target > 0 && w.Edition >= step.Target || run.VersionAtLeast(uint32(step.Count))) {
		answer, err := w.play(run, step.Steps)
		return "new(" + answer + ")", err
	}
	answer, err := w.play(run, step.Old)
	return "old(" + answer + ")", err
}

// grow is a call that has a result only in edition 1: an object if it has a Count, and otherwise a text.
func (w *worker) grow(run *keelson.Run, step request) (err error) {
	type counted struct{ Count int }
	switch {
	case w.Edition != 1:
		err = run.Call(step.Name, func(context.Context, string) error { return nil })
	case step.Count > 0:
		_, err = keelson.Call(run, step.Name, func(context.Context, string) (counted, error) { return counted{step.Count}, nil })
	default:
		_, err = keelson.Call(run, step.Name, func(context.Context, string) (string, error) { return "text", nil })
	}
	return err
}

// amount waits for a signal whose payload is a number. From edition 1 on, it takes any text.
func (w *worker) amount(run *keelson.Run, step request) (answer string, err error) {
	timeout := cmp.Or(step.Ms.duration(), keelson.Forever)
	if w.Edition > 0 {
		answer, err = keelson.NewSignal[string]("amount").Wait(run, timeout)
	} else {
		var number int
		number, err = keelson.NewSignal[int]("amount").Wait(run, timeout)
		answer = fmt.Sprint(number)
	}
	if errors.Is(err, keelson.ErrTimeout) {
		return "late", nil
	}
	return answer, err
}

// commit answers with what its swaps have left. Its Branches go through the outbox.
func commit(tx *keelson.Tx, step request) (sums string, err error) {
	ignoreContext(step)
	for _, op := range step.Steps {
		answer, err := apply(tx, op)
		if op.Catch {
			continue
		}
		if err != nil {
			return "", keelson.Permanent(err)
		}
		if op.Op == "swap" {
			sum, _ := answer()
			sums += fmt.Sprint(sum)
		}
	}
	for _, branch := range step.Branches {
		if _, err := send(tx.Outbox(), branch[0]); err != nil {
			return "", err
		}
	}
	return sums, nil
}

// meddle is a swap whose first attempt spoils its own read, and whose second has the run canceled.
func (w *worker) meddle(run *keelson.Run, step request) error {
	var attempts int
	return run.Commit(step.Name, func(tx *keelson.Tx) error {
		if _, err := apply(tx, request{Op: "swap", Key: step.Key}); err != nil {
			return err
		}
		outside := request{Op: "cancel", Run: run.ID()}
		if attempts++; attempts == 1 {
			outside = request{Op: "add", Key: step.Key, By: 1}
		}
		done := make(chan error)
		go func() { // It stands for another client, so it must not be seen to come from the step.
			_, err := perform(context.Background(), w.client, outside)
			done <- err
		}()
		return <-done
	})
}

func (w *worker) call(ctx context.Context, key string, step request) (string, error) {
	w.mu.Lock()
	w.attempts[key]++
	attempt := w.attempts[key]
	w.mu.Unlock()
	label := cmp.Or(step.Value, step.Name)
	w.pass("called "+label, key)
	switch {
	case step.Crash && w.Edition == 0:
		os.Exit(1)
	case step.Deaf:
		ignoreContext(step)
	case step.Hang || label == w.Value:
		<-ctx.Done()
		w.pass("aborted "+step.Name, key)
		return "", ctx.Err()
	case step.TakesMs > 0:
		return "ok", takeTime(ctx, step.TakesMs)
	case step.Permanent:
		return "", keelson.Permanent(fmt.Errorf("it went %w", errBoom))
	case attempt <= step.Fails:
		return "", errBoom
	}
	return "ok", nil
}

// ignoreContext has a step that is Deaf go on only once there is a file with the name Key.
func ignoreContext(step request) {
	for step.Deaf && !exists(step.Key) {
		time.Sleep(250 * time.Millisecond)
	}
}

// tour pops a job for each of Steps in one commit, sleeps, and acks the first in another.
func tour(run *keelson.Run, step request) error {
	batch, err := keelson.Commit(run, "take", func(tx *keelson.Tx) (batch []keelson.Pending[keelson.Job[string]], _ error) {
		for _, pop := range step.Steps {
			job, err := jobs.PopTx(tx, keelson.PopOptions{Lease: pop.Ms.duration(), Route: step.Route})
			if err != nil {
				return nil, err
			}
			batch = append(batch, job)
		}
		return batch, nil
	})
	if err != nil {
		return err
	}
	if err := keelson.Sleep(run, "drive", step.Ms.duration()); err != nil {
		return err
	}
	return run.Commit("done", func(tx *keelson.Tx) error {
		job, err := batch[0].Get()
		if err != nil {
			return err
		}
		return job.AckTx(tx)
	})
}

// export reads the stream Name from its first offset in a call, and tells what the recorded error says of an erasure.
func (w *worker) export(run *keelson.Run, step request) string {
	err := run.Call("export", func(ctx context.Context, _ string) error {
		for _, err := range streams.Read(ctx, w.client, step.Name, keelson.ReadOptions{Offset: new(uint64(0))}) {
			return keelson.Permanent(err)
		}
		return nil
	})
	if gone, ok := errors.AsType[*keelson.Error](err); ok && gone.Erased {
		return fmt.Sprint("erased below ", gone.Offset)
	}
	return "not erased"
}

// takeTime stands for work that heeds its context.
func takeTime(ctx context.Context, ms millis) error {
	select {
	case <-time.After(ms.duration()):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *worker) parallel(run *keelson.Run, step request) (string, error) {
	answers := make([]string, len(step.Branches))
	var branches []func(*keelson.Run) error
	for i, steps := range step.Branches {
		branches = append(branches, func(run *keelson.Run) (err error) {
			answers[i], err = w.play(run, steps)
			return err
		})
	}
	if step.Op == "race" {
		winner, err := keelson.Race(run, step.Name, branches...)
		return answers[max(winner, 0)], err
	}
	err := keelson.Parallel(run, step.Name, branches...)
	return "(" + strings.Join(answers, "|") + ")", err
}
