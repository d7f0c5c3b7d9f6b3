package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"

	"keelson.dev/keelson"
)

var (
	texts   = keelson.NewKeys[string]("")
	numbers = keelson.NewKeys[int64]("")
	streams = keelson.NewStreams[string]("")
	jobs    = keelson.NewQueue[string]("jobs")
	nudge   = keelson.NewSignal[string]("nudge")
)

// perform does the ops that need a client, and leaves the rest to apply.
func perform(ctx context.Context, c *keelson.Client, r request) (any, error) {
	switch r.Op {
	case "transact":
		return transact(ctx, c, r)
	case "scan":
		return collect(texts.Scan(ctx, c, keelson.ScanOptions{Prefix: r.Prefix, After: r.After}), 0, func(e keelson.Entry[string]) any { return e.Key })
	case "watch":
		return watch(ctx, c, r)
	case "read", "follow":
		read := streams.Read
		if r.Op == "follow" {
			read = streams.Follow
		}
		return collect(read(ctx, c, r.Name, keelson.ReadOptions{Offset: r.Offset}), r.Count, showRecord)
	case "retain":
		return nil, streams.Retain(ctx, c, r.Name, keelson.Retention{MaxAge: r.Ms.duration()})
	case "group":
		return gather(ctx, r.Count, func(ctx context.Context, found func(any)) error {
			opts := keelson.GroupOptions{Streams: r.Values}
			return streams.Consume(ctx, c, r.Name, opts, func(_ context.Context, record keelson.Record[string]) error {
				found(record.Stream + " " + record.Value)
				return nil
			})
		})
	case "pop":
		job, err := jobs.Pop(ctx, c, keelson.PopOptions{Lease: r.Ms.duration(), Route: r.Route})
		return showJob(job), err
	case "consume":
		return gather(ctx, r.Count, func(ctx context.Context, found func(any)) error {
			return jobs.Consume(ctx, c, keelson.ConsumeOptions{Lease: r.Ms.duration()}, func(_ context.Context, job keelson.Job[string]) error {
				if job.Payload == "flaky" && job.Attempt == 1 {
					return errBoom
				}
				found(job.Payload + job.LastError)
				return nil
			})
		})
	case "count":
		info, err := jobs.Describe(ctx, c)
		return object{"ready": info.Ready, "waiting": info.Waiting, "leased": info.Leased, "dead": info.Dead, "held": info.Held}, err
	case "dead":
		return collect(jobs.DeadLetters(ctx, c), 0, showJob)
	case "redrive":
		return jobs.Redrive(ctx, c, "")
	case "limit":
		return nil, jobs.SetLimit(ctx, c, keelson.Limit{Key: r.FairnessKey, Concurrency: r.Count})
	case "limits":
		return collect(c.Limits(ctx), 0, func(l keelson.LimitInfo) any { return []any{l.Queue, l.Key, l.Concurrency} })
	case "usage":
		return collect(c.LimitUsage(ctx, keelson.LimitUsageFilter{}), 0, func(u keelson.LimitUsage) any { return []any{u.Key, u.Active, u.Held} })
	}
	return operate(ctx, c, r)
}

// operate does the ops on runs.
func operate(ctx context.Context, c *keelson.Client, r request) (any, error) {
	switch r.Op {
	case "work":
		return nil, work(ctx, c, r)
	case "execute":
		return script.Execute(ctx, c, r.Run, r.Steps)
	case "result":
		return script.Await(ctx, c, r.Run)
	case "describe":
		info, err := c.DescribeRun(ctx, r.Run)
		open := []string{}
		for _, step := range info.OpenSteps {
			open = append(open, fmt.Sprint(step.Place, " ", step.Kind, " ", step.Name))
		}
		return object{"status": info.Status, "open": open, "generation": info.Generation, "is": nameOf(info.Err), "message": fmt.Sprint(info.Err)}, err
	case "history":
		history, err := c.RunHistory(ctx, r.Run)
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
	case "cancel":
		return nil, c.CancelRun(ctx, r.Run, "")
	case "terminate":
		return nil, c.TerminateRun(ctx, r.Run, "")
	case "pause":
		return nil, c.PauseRun(ctx, r.Run, "")
	case "resume":
		return nil, c.ResumeRun(ctx, r.Run)
	case "fork":
		return nil, c.ForkRun(ctx, r.Run, r.Name, r.Count)
	case "schedule":
		return nil, script.Schedule(ctx, c, r.Name, r.Cron, r.Steps)
	case "unschedule":
		return nil, c.Unschedule(ctx, r.Name)
	case "schedules":
		return collect(c.Schedules(ctx), 0, func(s keelson.ScheduleInfo) any { return s.Name + " " + s.Cron })
	}
	scope := c.With(ctx).Once(r.Once)
	if r.Stale {
		scope = scope.Stale()
	}
	answer, err := apply(scope, r)
	if err != nil {
		return nil, err
	}
	return answer()
}

// answer may be called only after the commit.
type answer func() (any, error)

func later[T any](result keelson.Result[T]) (answer, error) {
	return func() (any, error) { return result.Get() }, result.Err()
}

func now(value any, err error) (answer, error) {
	return func() (any, error) { return value, nil }, err
}

// apply does the ops that can be part of a transaction.
func apply(s keelson.Scope, r request) (answer, error) {
	switch r.Op {
	case "get":
		entry, err := texts.Lookup(s, r.Key)
		if entry.Version == 0 {
			return now(nil, err)
		}
		return now(entry.Value, err)
	case "put":
		if r.IfVersion != nil {
			return later(texts.Swap(s, r.Key, *r.IfVersion, r.Value))
		} else if r.IfValue != nil {
			return later(texts.SwapValue(s, r.Key, *r.IfValue, r.Value))
		}
		return now(nil, texts.WithTTL(r.Ms.duration()).Put(s, r.Key, r.Value))
	case "delete":
		if r.IfVersion != nil {
			return now(nil, texts.DeleteVersion(s, r.Key, *r.IfVersion))
		}
		return now(nil, texts.Delete(s, r.Key))
	case "add":
		return later(add(s, r))
	case "swap":
		before, err := numbers.Get(s, r.Key)
		if err != nil && !errors.Is(err, keelson.ErrNotFound) {
			return nil, err
		}
		return now(before+1, numbers.Put(s, r.Key, before+1))
	case "append":
		if r.IfEnd != nil {
			return later(streams.AppendAt(s, r.Name, *r.IfEnd, r.Values...))
		}
		return later(streams.Append(s, r.Name, r.Values...))
	case "end":
		return now(streams.End(s, r.Name))
	case "push":
		return later(jobs.Push(s, r.Value, keelson.PushOptions{Route: r.Route, Delay: r.Ms.duration(), Priority: uint8(r.Priority),
			OrderKey: r.OrderKey, FairnessKey: r.FairnessKey, MaxAttempts: r.MaxAttempts}))
	case "ack":
		return now(nil, keelson.Lease(r.Lease).Ack(s))
	case "extend":
		return now(nil, keelson.Lease(r.Lease).Extend(s, r.Ms.duration()))
	case "release":
		return now(nil, keelson.Lease(r.Lease).ReleaseAfter(s, errBoom, r.Ms.duration()))
	case "start":
		return later(script.Start(s, r.Run, r.Steps, keelson.StartOptions{}))
	case "order":
		return later(orders.Push(s, r.Steps, keelson.PushOptions{RunID: r.Run}))
	case "signal":
		return later(nudge.Send(s, r.Run, r.Value, keelson.SignalOptions{Key: r.Key, BeforeStart: r.Early}))
	case "fail":
		return nil, fmt.Errorf("it went %w", errBoom)
	}
	return nil, fmt.Errorf("there is no op %q", r.Op)
}

func add(s keelson.Scope, r request) keelson.Result[int64] {
	if r.Min == nil && r.Max == nil {
		return numbers.Add(s, r.Key, r.By)
	}
	return numbers.AddWithin(s, r.Key, r.By, *cmp.Or(r.Min, new(int64(math.MinInt64))), *cmp.Or(r.Max, new(int64(math.MaxInt64))))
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
