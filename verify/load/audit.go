package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

// Once faults have ended, each thing that the audit waits for gets auditPatience.
const (
	auditPatience = 90 * time.Second
	readPatience  = 30 * time.Second
)

// StopWriting returns once every writer's last request is over.
func (l *Load) StopWriting() { l.writers.stop() }

// Audit lets all work end and all readers catch up, and then reads everything. Faults must have ended.
func (l *Load) Audit() {
	l.eventually("the schedule is removed", func(context.Context) error {
		return l.audit(record.Op{Kind: record.Unschedule, Name: record.Schedule}, func(ctx context.Context, op *record.Op) error {
			return l.auditor.sdk.Unschedule(ctx, op.Name)
		})
	})
	l.eventually("the other schedules are removed", l.removeChimes)
	l.eventually("jobs and signals come to their carts", func(ctx context.Context) error {
		// A courier that starts a cart may be held, and its signal with it.
		return errors.Join(l.auditor.releaseHeldRuns(ctx), l.cartsAreOnTheirWay(ctx))
	})
	l.eventually("carts start for the signals that wait", l.startAddressees)
	if l.statues {
		l.eventually("counts become exact", l.countsAreInexact)
	}
	l.eventually("the sleepers are sent off", l.sendOffSleepers)
	l.eventually("every run ends", l.runsGoOn)
	l.eventually("what steps have sent arrives", l.sentIsMissing)
	l.eventually("expired keys and records go", l.expiredIsKept)
	l.eventually("readers and consumers catch up", func(ctx context.Context) error {
		var all []error
		for _, behind := range l.behind {
			all = append(all, behind(ctx))
		}
		return errors.Join(all...)
	})
	l.readers.stop()
	l.log.Expect("everything can be read", func() error {
		return errors.Join(l.readHistories(), l.readData(), l.repeatSignals(), l.repeatUpdates())
	})
}

func (l *Load) eventually(what string, try func(context.Context) error) {
	l.log.Expect(what, func() error {
		for deadline := time.Now().Add(auditPatience); ; time.Sleep(300 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(context.Background(), readPatience)
			err := try(ctx)
			cancel()
			if err == nil || time.Now().After(deadline) {
				return err
			}
		}
	})
}

func (l *Load) audit(op record.Op, send func(context.Context, *record.Op) error) error {
	if op = l.auditor.try(op, readPatience, send); op.Outcome != record.OK {
		return fmt.Errorf("%v", &op)
	}
	return nil
}

// runsGoOn names a run that has not ended. It resumes those that are paused, since a client's resume may have
// been lost to a fault, and records each so that the check can tell whether that is why.
func (l *Load) runsGoOn(ctx context.Context) (live error) {
	sdk := l.auditor.sdk
	if info, err := orders.Describe(ctx, sdk); err != nil {
		return err
	} else if info != (keelson.QueueInfo{}) {
		return fmt.Errorf("the queue of orders has %+v", info)
	}
	for run, err := range sdk.Runs(ctx, keelson.RunFilter{}) {
		if err != nil {
			return err
		} else if run.EndedAt.IsZero() {
			live = fmt.Errorf("%+v", run)
		}
		if run.Status == keelson.RunPaused {
			l.auditor.resume(run)
		}
	}
	return live
}

func (a *actor) resume(run keelson.RunInfo) {
	a.log.Note(record.Op{Kind: record.Paused, Name: run.ID, Value: fmt.Sprint(run.Err), Number: run.CreatedAt.UnixNano(), Generation: run.Generation})
	a.control(run.ID, "resume")
}

// ReleaseHeldRuns plays the operator who looks after the runs that a vouch has held, until the writers stop.
// It records each, and the check decides whether there was a reason to hold it.
func (l *Load) ReleaseHeldRuns() {
	operator := l.newActor(false)
	operator.name = record.Auditor
	l.writers.repeat(operator, time.Second, func(a *actor) { _ = a.releaseHeldRuns(l.writers.ctx) }) // the audit makes up for a failure
}

func (a *actor) releaseHeldRuns(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for run, err := range a.sdk.Runs(ctx, keelson.RunFilter{Status: keelson.RunPaused}) {
		if err != nil {
			return err
		} else if strings.Contains(fmt.Sprint(run.Err), record.KeyInDoubt) {
			a.resume(run)
		}
	}
	return nil
}

func (l *Load) sentIsMissing(ctx context.Context) error {
	missing := 0
	for _, stream := range slices.Concat(effects, sent) {
		for r, err := range streams.Read(ctx, l.auditor.sdk, stream, keelson.ReadOptions{}) {
			switch {
			case err != nil:
				return err
			case slices.Contains(sent, stream):
				missing--
			case record.StepOf(r.Value) == record.Home:
				missing++
			}
		}
	}
	if missing > 0 {
		return fmt.Errorf("%d records are missing", missing)
	}
	return nil
}

func (l *Load) expiredIsKept(ctx context.Context) error {
	for entry, err := range keys.Scan(ctx, l.auditor.sdk, keelson.ScanOptions{Prefix: record.Expiring}) {
		return errors.Join(err, fmt.Errorf("the key %+v is still there", entry))
	}
	for _, stream := range trimmed {
		if info, err := streams.Describe(ctx, l.auditor.sdk, stream); err != nil || info.First < info.End {
			return errors.Join(err, fmt.Errorf("the stream %s still has %+v", stream, info))
		}
	}
	return nil
}

func (l *Load) readHistories() error {
	ctx, cancel := context.WithTimeout(context.Background(), auditPatience)
	defer cancel()
	var readers errgroup.Group
	readers.SetLimit(32)
	for run, err := range l.auditor.sdk.Runs(ctx, keelson.RunFilter{}) {
		if err != nil {
			return errors.Join(err, readers.Wait())
		}
		readers.Go(func() error { return l.audit(record.Op{Kind: record.History, Name: run.ID}, l.auditor.history) })
		if run.Workflow == record.Cart || run.Workflow == record.Echo {
			readers.Go(func() error { return l.readSuccession(run) })
		}
	}
	return readers.Wait()
}

func (a *actor) history(ctx context.Context, op *record.Op) error {
	history, err := a.sdk.RunHistory(ctx, op.Name)
	if err != nil {
		return err
	}
	op.Key, op.Value, op.Items = history.Run.Workflow, string(history.Run.Status), stepsOf(history)
	return nil
}

// textOf undoes what docs/protocol.md says of an input or a result: a text that is empty, or is JSON itself, is stored as JSON.
func textOf(stored []byte) (text string) {
	if !bytes.HasPrefix(stored, []byte(`"`)) || json.Unmarshal(stored, &text) != nil || text != "" && !json.Valid([]byte(text)) {
		return string(stored)
	}
	return text
}

func stepsOf(history *keelson.History) (items []record.Item) {
	for _, step := range history.Steps {
		item := record.Item{Name: step.Name, Value: textOf(step.Result)}
		if step.Err != nil {
			item.Error = step.Err.Error()
		}
		if step.Kind == keelson.StepSetAside {
			item.Name = record.SetAside
		}
		items = append(items, item)
	}
	return items
}

func (l *Load) readData() error {
	var all []error
	read := func(kind record.Kind, send func(context.Context, *record.Op) error, names ...string) {
		for _, name := range names {
			all = append(all, l.audit(record.Op{Kind: kind, Name: name}, send))
		}
	}
	a := l.auditor
	read(record.Scan, a.door.send, record.Registers, record.Entries, record.Deleted, record.Stray)
	read(record.Get, a.door.send, record.Guard)
	read(record.Dead, a.deadLetters, append(l.unseen.all(), record.DoomedQueue)...)
	read(record.Undelivered, a.undelivered, "")
	read(record.Get, a.door.send, slices.Concat(counters, l.twins)...)
	read(record.Read, a.door.send, slices.Concat(logs, banks, effects, sent, served, []string{record.Ticks, record.Receipts})...)
	read(record.Balance, a.transact, banks...)
	return errors.Join(all...)
}
