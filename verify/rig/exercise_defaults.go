//go:build linux

package rig

import (
	"context"
	"sync/atomic"
	"time"

	"keelson.dev/keelson"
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
