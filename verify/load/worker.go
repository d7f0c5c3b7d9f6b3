package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	order  = keelson.NewWorkflow[string, string](record.Order)
	child  = keelson.NewWorkflow[string, string](record.Child)
	gated  = keelson.NewWorkflow[string, string](record.Gated)
	rounds = keelson.NewWorkflow[string, string](record.Rounds)
	tick   = keelson.NewWorkflow[string, string](record.Tick)
	brief  = keelson.NewWorkflow[string, string](record.Brief)
	orders = keelson.NewQueue[string]("orders")
	answer = keelson.NewSignal[string](record.Answer)

	// An order's id begins with one of effects, and so has its route.
	effects = names(record.Effects, 12)
	sent    = names(record.Sent, 4)
)

// Work is a worker, until ctx ends. The version is that of its code for sales and invoices.
func Work(ctx context.Context, target Target, version uint32, log *record.Log) error {
	// A deadline of its own keeps it trying through the longest fault.
	patient, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	client, err := target.connect(patient, os.Getpid())
	if err != nil {
		return err
	}
	defer client.Close()
	w := worker{log: log, name: fmt.Sprint("worker", os.Getpid()), version: version}
	// A short StopTimeout makes stops cut calls short.
	engine := keelson.NewWorker(client, keelson.WorkerOptions{StopTimeout: time.Second, Observe: w.observe, Logger: slog.New(blockNoter{slog.NewTextHandler(os.Stderr, nil), w})})
	order.HandleQueue(engine, orders, w.order)
	child.Handle(engine, func(run *keelson.Run, _ string) (string, error) { return w.commit(run, record.Last, "") })
	gated.Handle(engine, passTheGate)
	rounds.Handle(engine, w.round)
	tick.Handle(engine, w.tick)
	brief.Handle(engine, func(*keelson.Run, string) (string, error) { return "", nil })
	cart.HandleQueue(engine, carts, fillACart)
	courier.Handle(engine, runAnErrand)
	echo.Handle(engine, echoTheInput)
	sale.Handle(engine, w.sale, keelson.HandleOptions{Version: version})
	invoice.Handle(engine, w.invoice, keelson.HandleOptions{Version: version})
	trip.Handle(engine, takeATrip)
	rush.Handle(engine, joinTheRush)
	refund.Handle(engine, w.refund)
	dawdler.Handle(engine, w.dawdle)
	roamer.Handle(engine, roam)
	family.Handle(engine, w.family)
	relative.Handle(engine, w.relative)
	chime.Handle(engine, func(*keelson.Run, string) (string, error) { return "", nil })
	desk.Handle(engine, w.desk)
	contest.Handle(engine, w.contest)
	sleeper.Handle(engine, sleepUntilSentOff)
	statue.Handle(engine, sleepUntilSentOff)
	killer.Handle(engine, killTheWorker)
	return engine.Run(ctx)
}

type worker struct {
	log     *record.Log
	name    string
	version uint32
}

func (w worker) observe(e keelson.StepEvent) {
	op := record.Op{Kind: record.Recorded, Client: w.name, Name: e.RunID, Key: e.Name}
	if e.Workflow == record.Sale { // two of its steps have one name
		op.Key += "@" + e.Place
	}
	switch {
	case e.Kind != keelson.StepCommit && e.Kind != keelson.StepCall:
	case e.Phase == keelson.StepStarting:
		op.Kind, op.Start, op.End = record.Leased, record.At(e.LeaseChecked), record.Now()
		w.log.Add(op)
	case e.Phase == keelson.StepAcknowledged || e.Phase == keelson.StepFound:
		w.log.Note(op)
	}
}

// blockNoter records each error that a worker logs, as it does when it blocks a run. Another worker may
// continue that run at once, so only the log shows it.
type blockNoter struct {
	slog.Handler
	worker worker
}

func (b blockNoter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return blockNoter{b.Handler.WithAttrs(attrs), b.worker}
}

func (b blockNoter) Handle(ctx context.Context, line slog.Record) error {
	if line.Level >= slog.LevelError {
		text := line.Message
		for attr := range line.Attrs {
			text += " " + attr.String()
		}
		b.worker.log.Note(record.Op{Kind: record.Blocked, Client: b.worker.name, Value: text})
	}
	return b.Handler.Handle(ctx, line)
}

func (w worker) executed(run *keelson.Run, step, value string) {
	w.log.Note(record.Op{Kind: record.Executed, Client: w.name, Name: run.ID(), Key: step, Value: value})
}

func (w worker) order(run *keelson.Run, input string) (string, error) {
	if _, err := w.commit(run, record.Home, ""); err != nil {
		return "", err
	}
	away, err := w.commit(run, record.Away, "")
	if err != nil {
		return "", err
	}
	run.Compensate(func(run *keelson.Run) error {
		_, err := w.commit(run, record.Undo, away)
		return err
	})
	if err := keelson.Sleep(run, record.Nap, record.NapTime); err != nil {
		return "", err
	}
	if err := w.charge(run, record.Charge); err != nil {
		return "", err
	}
	for _, timeout := range []time.Duration{record.WaitTime, time.Millisecond} {
		if _, err := answer.Wait(run, timeout); err != nil && !errors.Is(err, keelson.ErrTimeout) {
			return "", err
		}
	}
	switch input {
	case record.Failing:
		return "", errors.New("the order fails, as it was told to")
	case record.WithChild:
		started, err := child.StartChild(run, record.Child, "child-"+strings.NewReplacer("{", "", "}", "").Replace(run.ID()), "", keelson.StartOptions{})
		if err != nil {
			return "", err
		}
		return started.Wait(run)
	}
	return w.commit(run, record.Last, "")
}

// commit appends its own result, which differs in each execution. So the streams tell which
// executions took effect, and the histories which were recorded. A compensation's ends with what it undoes.
func (w worker) commit(run *keelson.Run, step, undoes string) (string, error) {
	return keelson.Commit(run, step, func(tx *keelson.Tx) (string, error) {
		result := strings.TrimSpace(step + ":" + rand.Text()[:13] + " " + undoes)
		w.executed(run, step, result)
		hash := int(crc32.ChecksumIEEE([]byte(run.ID() + step)))
		stream := effects[hash%len(effects)]
		if step == record.Home {
			stream = run.ID()[:strings.Index(run.ID(), "}")+1]
			if _, err := streams.AppendTx(tx.Outbox(), sent[hash%len(sent)], result); err != nil {
				return "", err
			}
		}
		if _, err := streams.AppendTx(tx, stream, result); err != nil {
			return "", err
		}
		// Reading and writing a shared key makes steps conflict, and take turns.
		count, err := numbers.GetTx(tx, stream+"count")
		if err != nil && !errors.Is(err, keelson.ErrNotFound) {
			return "", err
		}
		return result, numbers.PutTx(tx, stream+"count", count+1)
	})
}

func (w worker) charge(run *keelson.Run, step string) error {
	_, err := keelson.Call(run, step, func(_ context.Context, key string) (string, error) {
		w.executed(run, step, key)
		luck := rand.Text()[0]
		time.Sleep(time.Duration(luck%32) * 2 * time.Millisecond)
		if luck%4 == 0 {
			return "", errors.New("the outside service is busy")
		}
		return key, nil
	})
	return err
}

// round has a mark in its input for each generation before it. Its steps have names of their own in each.
func (w worker) round(run *keelson.Run, marks string) (string, error) {
	branch := func(name string) func(*keelson.Run) error {
		return func(run *keelson.Run) error {
			_, err := keelson.Commit(run, record.Count+name+marks, func(tx *keelson.Tx) (int64, error) {
				w.executed(run, record.Count+name+marks, "")
				count, err := numbers.LookupTx(tx, run.ID()+name)
				if err != nil {
					return 0, err
				}
				return count.Value + 1, numbers.PutTx(tx, run.ID()+name, count.Value+1)
			})
			return errors.Join(err, w.charge(run, record.Charge+name+marks))
		}
	}
	if err := keelson.Parallel(run, "branches", branch("a"), branch("b"), branch("c")); err != nil {
		return "", err
	} else if len(marks)+1 < record.Generations {
		return "", rounds.ContinueAsNew(marks + "'")
	}
	return "", nil
}

// passTheGate counts in the log how many of its kind have begun and not ended, which needs no clock.
func passTheGate(run *keelson.Run, _ string) (string, error) {
	count := func(step string, delta int64) error {
		_, err := keelson.Commit(run, step, func(tx *keelson.Tx) (string, error) {
			inside, err := numbers.LookupTx(tx, "gate")
			if err != nil {
				return "", err
			}
			return fmt.Sprint(inside.Value + delta), numbers.PutTx(tx, "gate", inside.Value+delta)
		})
		return err
	}
	return "", errors.Join(count(record.Enter, 1), keelson.Sleep(run, record.Nap, 40*time.Millisecond), count("leave", -1))
}

func (w worker) tick(run *keelson.Run, _ string) (string, error) {
	return keelson.Commit(run, record.Tick, func(tx *keelson.Tx) (string, error) {
		w.executed(run, record.Tick, "")
		_, err := streams.AppendTx(tx, record.Ticks, run.ID())
		return "", err
	})
}
