package worker

import (
	"context"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// A worker tells of a step that has failed logAfterFailures times, but of only one in logFailureEvery.
const (
	logAfterFailures = 5
	logFailureEvery  = 10 * time.Second
)

func (s *step) logFailure(failure *api.Failure) {
	if w := s.run.worker; s.failures >= logAfterFailures {
		w.failureLogs.Do(func() {
			w.Logger.Warn("keelson: a step keeps failing; `keelson workflow ls --stuck` lists all that do",
				"workflow", s.run.Workflow, "run", s.RunID(), "step", s.name, "attempts", s.failures, "error", failure.Message)
		})
	}
}

// logFullDisks has the worker say why nothing gets on, while the driver sends its refused requests again and again.
func logFullDisks(ctx context.Context, logger *slog.Logger) context.Context {
	logs := rate.Sometimes{Interval: logFailureEvery}
	return driver.OnFullDisk(ctx, func(refusal *api.Error) {
		logs.Do(func() {
			logger.Warn("keelson: runs wait, since a nearly full disk refuses their steps", "error", refusal.Message)
		})
	})
}

// Logger is the worker's, but is silent in code that the history shows an earlier activation to have run.
func (b *Branch) Logger() *slog.Logger {
	r := b.run
	if r.lease == nil {
		return slog.New(slog.DiscardHandler)
	}
	logger := slog.New(unlessReplaying{r.worker.Logger.Handler(), b}).With("workflow", r.Workflow, "run", b.RunID())
	if span := trace.SpanContextFromContext(r.ctx); r.worker.Tracer != nil && span.IsValid() {
		return logger.With("trace_id", span.TraceID().String())
	}
	return logger
}

type unlessReplaying struct {
	slog.Handler
	branch *Branch
}

// Enabled leaves the branch alone once a step has begun, since abandoned code may log while that goes on.
func (h unlessReplaying) Enabled(ctx context.Context, level slog.Level) bool {
	return (h.branch.run.wentLive.Load() || !h.branch.passedBefore()) && h.Handler.Enabled(ctx, level)
}

func (h unlessReplaying) WithAttrs(attrs []slog.Attr) slog.Handler {
	return unlessReplaying{h.Handler.WithAttrs(attrs), h.branch}
}

func (h unlessReplaying) WithGroup(name string) slog.Handler {
	return unlessReplaying{h.Handler.WithGroup(name), h.branch}
}
