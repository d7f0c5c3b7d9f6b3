//go:build linux

package rig

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
)

// labour is work that takes its time, and gives up if its context ends.
type labour struct {
	takes           time.Duration
	begun, finished atomic.Int32
}

func (l *labour) do(ctx context.Context) error {
	l.begun.Add(1)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(l.takes):
		l.finished.Add(1)
		return nil
	}
}

// asACall registers a workflow whose only step does the labour, with default options.
func (l *labour) asACall(w *keelson.Worker) {
	job.Handle(w, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("labour", func(ctx context.Context, _ string) error { return l.do(ctx) })
	})
}

// slowCall outlasts the default time-out of a commit.
func slowCall(s *script) {
	client, call := s.connect(), &labour{takes: 33 * time.Second}
	s.work(client, call.asACall)
	s.find("the run", codeOf(errorOf(job.Execute(s.within(call.takes+drillPatience), client, "slow", ""))), "ok")
	s.find("the attempts", call.begun.Load(), 1)
}

// orderlyStops stops workers and consumers in mid-work. Each job has one attempt.
func orderlyStops(s *script) {
	client, call := s.connect(), &labour{takes: 3 * time.Second}
	stop := s.work(client, call.asACall)
	need(job.Start(s.soon(), client, "stopped", ""))
	s.eventually("the call has begun", func() bool { return call.begun.Load() > 0 })
	stop()
	s.work(client, call.asACall)
	need(job.Await(s.soon(), client, "stopped"))
	s.find("the attempts of a call whose worker was stopped", call.begun.Load(), 1)

	queue := keelson.NewQueue[string]("stopped")
	stopAmid := func(work *labour, options keelson.ConsumeOptions) {
		need(queue.Push(s.soon(), client, "", keelson.PushOptions{MaxAttempts: 1}))
		stop := s.meanwhile(func(ctx context.Context) {
			s.find("a consumer's end", codeOf(queue.Consume(ctx, client, options, func(ctx context.Context, _ keelson.Job[string]) error { return work.do(ctx) })), "ok")
		})
		s.eventually("the handler has begun", func() bool { return work.begun.Load() > 0 })
		stop()
	}
	brief := &labour{takes: 3 * time.Second}
	stopAmid(brief, keelson.ConsumeOptions{Logger: quiet})
	s.find("the handlers that finished during a stop", brief.finished.Load(), 1)
	s.find("the queue after that", need(queue.Describe(s.soon(), client)), keelson.QueueInfo{})
	stopAmid(&labour{takes: time.Hour}, keelson.ConsumeOptions{Logger: quiet, StopTimeout: 300 * time.Millisecond})
	s.find("the attempt of a job that a stop had cut short", need(queue.Pop(s.soon(), client)).Attempt, 1)
}

// separateBounds sets and removes one bound at a time, with a kill of all nodes in between.
func separateBounds(s *script) {
	client, queue := s.connect(), keelson.NewQueue[string]("bounded")
	expect := func(when string, limit keelson.Limit, retention keelson.Retention) {
		var limits []keelson.Limit
		for info, err := range client.Limits(s.soon()) {
			s.must(err)
			limits = append(limits, info.Limit)
		}
		s.find("the limits "+when, limits, []keelson.Limit{limit})
		s.find("the retention "+when, need(lines.Describe(s.soon(), client, "bounded")).Retention, retention)
	}
	s.must(queue.SetLimit(s.soon(), client, keelson.Limit{Concurrency: 2}), lines.Retain(s.soon(), client, "bounded", keelson.Retention{MaxAge: time.Hour}))
	s.killAll()
	s.must(queue.SetLimit(s.soon(), client, keelson.Limit{Rate: 5, Burst: 3}), lines.Retain(s.soon(), client, "bounded", keelson.Retention{MaxBytes: 1 << 20}))
	s.find("a limit without a bound", codeOf(queue.SetLimit(s.soon(), client, keelson.Limit{})), "invalid")
	expect("with a second bound", keelson.Limit{Concurrency: 2, Rate: 5, Burst: 3}, keelson.Retention{MaxAge: time.Hour, MaxBytes: 1 << 20})
	s.must(queue.RemoveLimit(s.soon(), client, keelson.RemoveLimitOptions{Concurrency: true}), lines.Retain(s.soon(), client, "bounded", keelson.Retention{MaxAge: keelson.AnyAge}))
	expect("without the first", keelson.Limit{Rate: 5, Burst: 3}, keelson.Retention{MaxBytes: 1 << 20})
}

// fullHistory lets two runs loop until they are blocked. One is then canceled, and the other gets code that continues as new.
func fullHistory(s *script) {
	client, page := s.connect(), strings.Repeat("x", api.MaxHistoryBytes/100)
	code := func(mended bool) func(*keelson.Worker) {
		return func(w *keelson.Worker) {
			job.Handle(w, func(run *keelson.Run, input string) (_ string, err error) {
				run.Compensate(func(run *keelson.Run) error {
					return run.Commit("refund", func(tx *keelson.Tx) error { return errorOf(bait.AddTx(tx, run.ID(), 1)) })
				})
				for input == "" && err == nil {
					if mended && run.ShouldContinueAsNew() {
						return "", job.ContinueAsNew("continued")
					}
					_, err = keelson.Call(run, "poll", func(context.Context, string) (string, error) { return page, nil })
				}
				return input, err
			})
		}
	}
	refunds := func(id string) int64 { return need(bait.Lookup(s.soon(), client, id)).Value }
	stop := s.work(client, code(false))
	for _, id := range []string{"canceled", "mended"} {
		need(job.Start(s.soon(), client, id, ""))
		s.find("whether a full history blocks its run", errors.Is(s.endOrBlock(client, id, true), keelson.ErrTooLarge), true)
		s.find("the refunds of a blocked run", refunds(id), 0)
	}
	s.killAll()
	s.must(client.CancelRun(s.soon(), "canceled", ""))
	s.find("whether a cancel ends it", errors.Is(errorOf(job.Await(s.soon(), client, "canceled")), keelson.ErrCanceled), true)
	s.find("the refunds of the canceled run", refunds("canceled"), 1)
	stop()
	s.work(client, code(true))
	s.find("the result under mended code", need(job.Await(s.within(settleTime), client, "mended")), "continued")
	s.find("the refunds of that run", refunds("mended"), 0)
}

// olderCode changes a key with a type that lacks one of its fields.
func olderCode(s *script) {
	type older struct{ Points int }
	type newer struct {
		Points int
		Frozen bool
	}
	client, olds, news := s.connect(), keelson.NewKeys[older](""), keelson.NewKeys[newer]("")
	addAPoint := func(key string) func(*keelson.Tx) error {
		return func(tx *keelson.Tx) error {
			account, err := olds.GetTx(tx, key)
			return errors.Join(err, olds.PutTx(tx, key, older{account.Points + 1}))
		}
	}
	s.work(client, func(w *keelson.Worker) {
		job.Handle(w, func(run *keelson.Run, key string) (string, error) { return "", run.Commit("add", addAPoint(key)) })
	})
	for way, change := range map[string]func(key string) error{
		"transaction": func(key string) error { return client.Transact(s.soon(), addAPoint(key)) },
		"step":        func(key string) error { return errorOf(job.Execute(s.soon(), client, key, key)) },
		"far-step":    func(key string) error { return errorOf(job.Execute(s.soon(), client, "elsewhere", key)) },
		"swap": func(key string) error {
			entry := need(olds.Lookup(s.soon(), client, key))
			return errorOf(olds.Swap(s.soon(), client, key, entry.Version, older{entry.Value.Points + 1}))
		},
	} {
		s.must(news.Put(s.soon(), client, way, newer{10, true}), change(way))
		s.find("a key after older code's "+way, need(news.Get(s.soon(), client, way)), newer{11, true})
	}
}
