package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson"
)

var (
	texts   = keelson.NewKeys[string]("")
	numbers = keelson.NewCounters("")
	streams = keelson.NewStreams[string]("")
	jobs    = keelson.NewQueue[string]("jobs")
	nudge   = keelson.NewSignal[string]("nudge")
)

// perform does the ops that need a client, and leaves the rest to apply.
func perform(ctx context.Context, c *keelson.Client, r request) (any, error) {
	switch r.Op {
	case "transact":
		return transact(ctx, c, r)
	case "edit":
		return nil, editTrip(ctx, c, r)
	case "travel":
		if r.Edition == 0 {
			return nil, travel[string](ctx, c, r)
		}
		return nil, travel[knownMode](ctx, c, r)
	case "bump", "tally":
		return nil, useTally(ctx, c, r)
	case "scan":
		return collect(texts.Scan(ctx, c, keelson.ScanOptions{Prefix: r.Prefix, After: r.After}), 0, func(e keelson.Entry[string]) any { return e.Key })
	case "watch":
		return watch(ctx, c, r)
	case "read", "follow":
		read := streams.Read
		if r.Op == "follow" {
			read = streams.Follow
		}
		return collect(read(ctx, c, r.Name, keelson.ReadOptions{Offset: r.Offset, Epoch: r.Epoch, Provenance: r.Provenance}), r.Count, showRecord)
	case "retain":
		if r.Permanent {
			return nil, streams.Retain(ctx, c, r.Name, keelson.Retention{MaxAge: keelson.AnyAge, MaxBytes: keelson.AnySize})
		}
		return nil, streams.Retain(ctx, c, r.Name, keelson.Retention{MaxAge: r.Ms.duration()})
	case "erase":
		return nil, streams.Erase(ctx, c, r.Name, *r.Offset, *r.Epoch)
	case "group":
		return gather(ctx, r.Count, func(ctx context.Context, found func(any)) error {
			opts := keelson.GroupOptions{Streams: r.Values, Lease: r.Ms.duration()}
			return streams.Consume(ctx, c, r.Name, opts, func(_ context.Context, record keelson.Record[string]) error {
				if err := failAt(record.Value, r.Fails > 0); err != nil {
					return err
				}
				found(record.Stream + " " + record.Value)
				return nil
			})
		})
	case "pop":
		job, err := jobs.Pop(ctx, c, keelson.PopOptions{Lease: r.Ms.duration(), Route: r.Route})
		return showJob(job), err
	case "consume":
		return gather(ctx, r.Count, func(ctx context.Context, found func(any)) error {
			opts := keelson.ConsumeOptions{Lease: r.Ms.duration(), Logger: slog.New(slog.DiscardHandler)}
			return jobs.Consume(ctx, c, opts, func(_ context.Context, job keelson.Job[string]) error {
				if err := failAt(job.Payload, job.Attempt == 1); err != nil {
					return err
				}
				found(job.Payload + job.LastError)
				return nil
			})
		})
	case "slowJobs", "slowRecords":
		return nil, consumeSlowly(ctx, c, r)
	case "count":
		info, err := jobs.Describe(ctx, c)
		return object{
			"ready": info.Ready, "waiting": info.Waiting, "leased": info.Leased, "dead": info.Dead, "held": info.Held,
		}, err
	case "dead":
		return collect(jobs.DeadLetters(ctx, c), 0, showJob)
	case "undelivered":
		return collect(keelson.Undelivered.DeadLetters(ctx, c), 0, func(job keelson.Job[[]byte]) any {
			u := job.Undelivered
			return fmt.Sprintf("%s %s %s%s for %s: %s", u.Reason, u.Kind, u.Signal, u.Workflow, u.Target, job.Payload)
		})
	case "letters":
		return collect(keelson.Undelivered.DeadLetters(ctx, c), 0, func(job keelson.Job[[]byte]) any {
			u := job.Undelivered
			return object{"reason": u.Reason, "kind": u.Kind, "uid": u.UID, "step": u.Step}
		})
	case "discard":
		return keelson.Undelivered.DiscardAll(ctx, c)
	case "redrive":
		return jobs.RedriveAll(ctx, c)
	case "limit":
		return nil, jobs.SetLimit(ctx, c, keelson.Limit{Key: r.FairnessKey, Concurrency: r.Count})
	case "unlimit":
		return nil, jobs.RemoveLimit(ctx, c, keelson.RemoveLimitOptions{Key: r.FairnessKey})
	case "limits":
		return collect(c.Limits(ctx), 0, func(l keelson.LimitInfo) any { return []any{l.Queue, l.Key, l.Concurrency} })
	case "usage":
		return collect(c.LimitUsage(ctx, keelson.LimitUsageFilter{}), 0, func(u keelson.LimitUsage) any { return []any{u.Key, u.Active, u.Held} })
	}
	return operate(ctx, c, r)
}

// operate does the ops on runs.
func operate(ctx context.Context, c *keelson.Client, r request) (any, error) {
	which := keelson.RunOptions{UID: r.UID}
	switch r.Op {
	case "work":
		return nil, work(ctx, c, r)
	case "execute":
		return script.Execute(ctx, c, r.Run, r.Steps, r.startOptions())
	case "result":
		return script.Await(ctx, c, r.Run, which)
	case "describe":
		info, err := c.DescribeRun(ctx, r.Run, which)
		open, selects, deadline := []string{}, []string{}, int64(0)
		for _, step := range info.OpenSteps {
			open = append(open, fmt.Sprint(step.Place, " ", step.Kind, " ", step.Name))
			selects = slices.Concat(selects, step.Signals, step.ChildIDs)
			deadline = max(deadline, step.WakeAt.UnixMilli())
		}
		return object{"deadline": deadline, "status": info.Status, "open": open, "generation": info.Generation, "lostLeases": info.LostLeases,
			"retrying": slices.ContainsFunc(info.OpenSteps, func(step keelson.OpenStep) bool { return step.Attempts > 0 }),
			"served":   info.Served, "uid": info.UID, "previous": info.PreviousUID, "undelivered": info.UndeliveredSignals, "repeats": info.RepeatedStarts,
			"children": append([]string{}, info.UnfinishedChildIDs...), "awaitsChildren": info.AwaitsChildren,
			"unanswered": info.UnansweredUpdates, "unread": len(info.UnreadSignals), "selects": strings.Join(selects, " "),
			"owed": info.OwedCompensation, "is": nameOf(info.Err), "message": fmt.Sprint(info.Err)}, err
	case "history":
		history, err := c.RunHistory(ctx, r.Run, which)
		if err != nil {
			return nil, err
		}
		steps := []string{}
		for _, step := range history.Steps {
			steps = append(steps, fmt.Sprint(step.Place, " ", step.Kind, " ", step.Name))
		}
		return steps, nil
	case "runs":
		return collect(c.Runs(ctx, keelson.RunFilter{Status: keelson.RunStatus(r.Status)}), 0, func(run keelson.RunInfo) any { return run.ID })
	case "search", "countRuns", "bulk", "bulkResult", "bulkStop", "bulks":
		return search(ctx, c, r)
	case "cancel":
		return nil, c.CancelRun(ctx, r.Run, "", which)
	case "terminate":
		return nil, c.TerminateRun(ctx, r.Run, "", which)
	case "pause":
		return nil, c.PauseRun(ctx, r.Run, "")
	case "resume":
		return nil, c.ResumeRun(ctx, r.Run)
	case "stopWaiting":
		return nil, c.StopWaiting(ctx, r.Run)
	case "fork":
		return nil, c.ForkRun(ctx, r.Run, r.Name, r.Count)
	case "schedule":
		return nil, script.Schedule(ctx, c, r.Name, r.Cron, r.Steps, keelson.ScheduleOptions{Zone: r.Zone, OnlyLatest: r.OnlyLatest})
	case "unschedule":
		return nil, c.Unschedule(ctx, r.Name)
	case "scheduleInfos":
		return collect(c.Schedules(ctx), 0, func(s keelson.ScheduleInfo) any {
			return object{"name": s.Name, "zone": s.Zone, "onlyLatest": s.OnlyLatest, "next": s.NextAt.UTC().Format(time.RFC3339)}
		})
	case "schedules":
		return collect(c.Schedules(ctx), 0, func(s keelson.ScheduleInfo) any { return s.Name + " " + s.Cron })
	}
	return direct(ctx, c, r)
}

// direct does the ops that could also be part of a transaction, each as a request of its own.
func direct(ctx context.Context, c *keelson.Client, r request) (any, error) {
	once, stale := keelson.WriteOptions{IdempotencyKey: r.Once}, keelson.GetOptions{Stale: r.Stale}
	switch r.Op {
	case "get":
		return showEntry(texts.Lookup(ctx, c, r.Key, stale))
	case "put":
		if r.IfVersion != nil {
			return texts.Swap(ctx, c, r.Key, *r.IfVersion, r.Value, once)
		} else if r.IfValue != nil {
			return texts.SwapValue(ctx, c, r.Key, *r.IfValue, r.Value, once)
		}
		return nil, expiring(texts, r.Ms).Put(ctx, c, r.Key, r.Value, once)
	case "delete":
		if r.IfVersion != nil {
			return nil, texts.DeleteVersion(ctx, c, r.Key, *r.IfVersion, once)
		}
		return nil, texts.Delete(ctx, c, r.Key, once)
	case "putString": // Go has one way to store a string, where TypeScript has JSON as well.
		return nil, texts.Put(ctx, c, r.Key, r.Value)
	case "expires":
		entry, err := texts.Lookup(ctx, c, r.Key)
		return !entry.ExpiresAt.IsZero(), err
	case "add":
		if r.Min == nil && r.Max == nil {
			return expiring(numbers, r.Ms).Add(ctx, c, r.Key, r.By, once)
		}
		least, most := r.bounds()
		return expiring(numbers, r.Ms).AddWithin(ctx, c, r.Key, r.By, least, most, once)
	case "append":
		if r.IfEnd != nil {
			return streams.AppendAt(ctx, c, r.Name, *r.IfEnd, r.Values, once)
		}
		return streams.Append(ctx, c, r.Name, r.Values, once)
	case "end":
		return streams.End(ctx, c, r.Name, stale)
	case "push":
		return jobs.Push(ctx, c, r.Value, r.pushOptions())
	case "ack":
		return nil, keelson.Lease(r.Lease).Ack(ctx, c)
	case "extend":
		return nil, keelson.Lease(r.Lease).Extend(ctx, c, r.Ms.duration())
	case "release":
		return nil, keelson.Lease(r.Lease).ReleaseAfter(ctx, c, errBoom, r.Ms.duration())
	case "start":
		started, err := script.Start(ctx, c, r.Run, r.Steps, r.startOptions())
		return started.Created, err
	case "update":
		return ask(ctx, c, r)
	case "begin":
		started, err := script.Start(ctx, c, r.Run, r.Steps, r.startOptions())
		return started.UID, err
	case "order":
		return orders.Push(ctx, c, r.Steps, keelson.PushOptions{RunID: r.Run})
	case "signal":
		return r.signal().Send(ctx, c, r.Run, r.Value, r.signalOptions())
	}
	return nil, fmt.Errorf("there is no op %q", r.Op)
}

func (r request) bounds() (least, most int64) {
	return *cmp.Or(r.Min, new(int64(math.MinInt64))), *cmp.Or(r.Max, new(int64(math.MaxInt64)))
}

func (r request) pushOptions() keelson.PushOptions {
	return keelson.PushOptions{Route: r.Route, Delay: r.Ms.duration(), Priority: uint8(r.Priority),
		OrderKey: r.OrderKey, FairnessKey: r.FairnessKey, MaxAttempts: r.MaxAttempts, IdempotencyKey: r.Once}
}

func (r request) signalOptions() keelson.SignalOptions {
	opts := keelson.SignalOptions{Key: r.Key, BeforeStart: r.Early, UID: r.UID}
	if r.Steps != nil {
		opts.Start = script.NewRun(r.Steps)
	}
	return opts
}

// signal sends text under any name, whatever type the waiting code expects.
func (r request) signal() keelson.Signal[string] {
	return keelson.NewSignal[string](cmp.Or(r.Name, "nudge"))
}

func (r request) startOptions() keelson.StartOptions {
	policies := map[string]keelson.IDPolicy{
		"use_existing": keelson.IDUseExisting, "fail": keelson.IDFail, "replace": keelson.IDReplace, "replace_if_failed": keelson.IDReplaceIfFailed,
	}
	return keelson.StartOptions{IfRunning: policies[r.IfRunning], IfEnded: policies[r.IfEnded], IdempotencyKey: r.Once, Detached: r.Detached, Tags: r.Tags}
}

func showEntry(entry keelson.Entry[string], err error) (any, error) {
	if entry.Version == 0 {
		return nil, err
	}
	return entry.Value, err
}

// answer may be called only after the commit.
type answer func() (any, error)

func later[T any](pending keelson.Pending[T], err error) (answer, error) {
	return func() (any, error) { return pending.Get() }, err
}

func now(value any, err error) (answer, error) {
	return func() (any, error) { return value, nil }, err
}

// apply does an op in a transaction.
func apply(tx *keelson.Tx, r request) (answer, error) {
	switch {
	case r.Op == "get":
		return now(showEntry(texts.LookupTx(tx, r.Key)))
	case r.Op == "put" && r.IfVersion != nil:
		return later(texts.SwapTx(tx, r.Key, *r.IfVersion, r.Value))
	case r.Op == "put" && r.IfValue != nil:
		return later(texts.SwapValueTx(tx, r.Key, *r.IfValue, r.Value))
	case r.Op == "delete" && r.IfVersion != nil:
		return now(nil, texts.DeleteVersionTx(tx, r.Key, *r.IfVersion))
	case r.Op == "expires":
		entry, err := texts.LookupTx(tx, r.Key)
		return now(!entry.ExpiresAt.IsZero(), err)
	case r.Op == "add":
		return later(add(tx, r))
	case r.Op == "swap":
		before, err := numbers.GetTx(tx, r.Key)
		if err != nil && !errors.Is(err, keelson.ErrNotFound) {
			return nil, err
		}
		return now(before+1, numbers.PutTx(tx, r.Key, before+1))
	case r.Op == "append" && r.IfEnd != nil:
		return later(streams.AppendAtTx(tx, r.Name, *r.IfEnd, r.Values...))
	case r.Op == "end":
		return now(streams.EndTx(tx, r.Name))
	case r.Op == "take":
		_, err := jobs.PopTx(tx, keelson.PopOptions{Lease: r.Ms.duration(), Route: r.Route})
		return now(nil, err)
	case r.Op == "ack":
		return now(nil, keelson.Lease(r.Lease).AckTx(tx))
	case r.Op == "extend":
		return now(nil, keelson.Lease(r.Lease).ExtendTx(tx, r.Ms.duration()))
	case r.Op == "release":
		return now(nil, keelson.Lease(r.Lease).ReleaseAfterTx(tx, errBoom, r.Ms.duration()))
	case r.Op == "fail":
		return nil, fmt.Errorf("it went %w", errBoom)
	}
	return send(tx, r)
}

// send does the ops that an outbox takes as well.
func send(w keelson.Writer, r request) (answer, error) {
	switch r.Op {
	case "put":
		return now(nil, expiring(texts, r.Ms).PutTx(w, r.Key, strings.Repeat(r.Value, max(r.Count, 1))))
	case "delete":
		return now(nil, texts.DeleteTx(w, r.Key))
	case "add":
		return later(expiring(numbers, r.Ms).AddTx(w, r.Key, r.By))
	case "append":
		return later(streams.AppendTx(w, r.Name, r.Values...))
	case "push":
		return later(jobs.PushTx(w, r.Value, r.pushOptions()))
	case "start":
		pending, err := script.StartTx(w, r.Run, r.Steps, r.startOptions())
		return func() (any, error) {
			started, err := pending.Get()
			return started.Created, err
		}, err
	case "order":
		return later(orders.PushTx(w, r.Steps, keelson.PushOptions{RunID: r.Run}))
	case "signal":
		return later(r.signal().SendTx(w, r.Run, r.Value, r.signalOptions()))
	}
	return nil, fmt.Errorf("there is no op %q", r.Op)
}

func add(tx *keelson.Tx, r request) (keelson.Pending[int64], error) {
	for name, value := range r.Tags {
		_ = tx.Tag(name, value) // The next write gives the error too.
	}
	least, most := r.bounds()
	return expiring(numbers, r.Ms).AddWithinTx(tx, r.Key, r.By, least, most)
}

// transact answers with a list of its steps' answers, or with whether it applied if it has a key.
func transact(ctx context.Context, c *keelson.Client, r request) (any, error) {
	var answers []answer
	code := func(tx *keelson.Tx) error {
		answers = nil
		for _, step := range r.Steps {
			answer, err := apply(tx, step)
			if step.Catch && errors.Is(err, keelson.ErrConflict) {
				answer, err = now("conflict", nil)
			} else if step.Catch && err != nil {
				answer, err = now("caught", nil)
			}
			if answers = append(answers, answer); err != nil {
				return err
			}
		}
		return nil
	}
	if r.Once != "" {
		return c.TransactOnce(ctx, r.Once, code)
	}
	err := c.Transact(ctx, code)
	values := make([]any, len(answers))
	for i := 0; i < len(answers) && err == nil; i++ {
		values[i], err = answers[i]()
	}
	return values, err
}

func watch(ctx context.Context, c *keelson.Client, r request) (any, error) {
	w, err := texts.Watch(ctx, c, keelson.WatchOptions{Key: r.Key, Prefix: r.Prefix, Cursor: r.Cursor})
	if err != nil {
		return nil, err
	}
	changes := []any{}
	if r.Count > 0 {
		changes, err = collect(w.Changes(ctx), r.Count, func(change keelson.Change[string]) any {
			if change.Deleted {
				return change.Key + " deleted"
			}
			return change.Key + "=" + change.Value
		})
	}
	return object{"changes": changes, "cursor": w.Cursor()}, err
}

// collect stops after count items, unless that is 0.
func collect[T any](items iter.Seq2[T, error], count int, show func(T) any) ([]any, error) {
	shown := []any{}
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		if shown = append(shown, show(item)); len(shown) == count {
			break
		}
	}
	return shown, nil
}

// gather runs a consumer until it has found count things.
func gather(ctx context.Context, count int, consume func(ctx context.Context, found func(any)) error) (all []any, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	err = consume(ctx, func(item any) {
		mu.Lock()
		defer mu.Unlock()
		if all = append(all, item); len(all) == count {
			stop()
		}
	})
	return all, err
}

func showRecord(record keelson.Record[string]) any {
	return fmt.Sprint(record.Offset, " ", record.Value)
}

func showJob(job keelson.Job[string]) any {
	return object{"id": job.ID, "lease": job.Lease, "payload": job.Payload, "attempt": job.Attempt, "lastError": job.LastError}
}

// expiring gives a handle the TTL of a request, if that has one.
func expiring[Handle interface{ WithTTL(time.Duration) Handle }](handle Handle, ttl millis) Handle {
	if ttl == 0 {
		return handle
	}
	return handle.WithTTL(ttl.duration())
}

func failAt(payload string, now bool) error {
	switch {
	case now && payload == "flaky":
		return errBoom
	case now && payload == "buggy":
		panic(errBoom)
	}
	return nil
}
