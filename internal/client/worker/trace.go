package worker

import (
	"context"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"keelson.dev/keelson/api"
)

// A span lives in one process, and a run outlives many. So no span stays open for a run. Its first
// worker makes a short one, from the start to the claim, and its steps carry that to the partition,
// which hands it to every later holder. All other spans are its children:
//
//   - An attempt's is made where its code runs, which a replay never does.
//   - A wait's is made when it is over, from the times in its event, by the holder that first sees that.
//   - The last tells how the run has ended.
//
// So a replay makes none again, and a worker that dies or loses its lease loses only its own. If that
// comes before the first step is recorded, the next holder makes the run's span anew.

// TraceOf names the span of a context, or is nil.
func TraceOf(ctx context.Context) *api.Trace {
	headers := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(ctx, headers)
	return api.NewTrace(headers["traceparent"], headers["tracestate"])
}

// spanOf undoes TraceOf. For anything that is not a trace, the result is not valid.
func spanOf(t *api.Trace) trace.SpanContext {
	headers := propagation.MapCarrier{"traceparent": t.GetTraceparent(), "tracestate": t.GetTracestate()}
	return trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), headers))
}

// joinTrace puts the run's span in its context, and makes that span if no step has stored one.
func (r *run) joinTrace() {
	stored := spanOf(r.Trace)
	r.ctx = trace.ContextWithSpanContext(r.ctx, stored)
	if stored.IsValid() && !r.First && len(r.History)+len(r.OpenSteps) > 0 {
		return
	}
	began := time.Now()
	if created := time.UnixMilli(r.CreatedAtMs); r.First && created.Before(began) {
		began = created
	}
	var span trace.Span
	r.ctx, span = r.startSpan("run", r.Workflow, trace.WithTimestamp(began), trace.WithSpanKind(trace.SpanKindConsumer))
	span.End()
	r.Trace = TraceOf(r.ctx)
}

func (r *run) startSpan(kind, name string, opts ...trace.SpanStartOption) (context.Context, trace.Span) {
	ctx, span := r.worker.Tracer.Start(r.ctx, kind+" "+name, opts...)
	if span.IsRecording() {
		span.SetAttributes(
			attribute.String("keelson.namespace", r.worker.Namespace), attribute.String("keelson.workflow", r.Workflow),
			attribute.String("keelson.run", r.Hold.RunId), attribute.String("keelson.worker", r.worker.Name))
	}
	return ctx, span
}

func (s *step) startSpan(opts ...trace.SpanStartOption) (context.Context, trace.Span) {
	ctx, span := s.run.startSpan(KindName(s.kind), s.name, opts...)
	if span.IsRecording() {
		span.SetAttributes(attribute.String("keelson.place", PlaceName(&s.place)))
	}
	return ctx, span
}

// beginAttempt gives the context for one execution of the step's code.
func (s *step) beginAttempt() (ctx context.Context) {
	if s.run.worker.Tracer == nil {
		return s.run.ctx
	}
	ctx, s.span = s.startSpan()
	if s.span.IsRecording() {
		s.span.SetAttributes(attribute.Int("keelson.attempt", int(s.failures)+1))
	}
	return ctx
}

// attempted ends the span of an attempt whose code has returned, unless it has a commit to wait for.
func (s *step) attempted(attempt Attempt) {
	if s.span != nil && (s.kind == api.StepKind_STEP_KIND_CALL || attempt.Failure != nil) {
		markFailed(s.span, attempt.Failure)
		s.endAttempt(nil)
	}
}

// endAttempt ends the span of the last attempt, if that is still open.
func (s *step) endAttempt(refusal *api.Error) {
	if s.span == nil {
		return
	}
	if refusal.GetCode() == api.Code_CODE_CONFLICT {
		s.span.SetAttributes(attribute.Bool("keelson.conflict", true))
	} else if refusal != nil {
		markFailed(s.span, refusal.AsFailure())
	}
	s.span.End()
	s.span = nil
}

// traceWait makes the span of a wait that is over, unless an earlier holder was there to do so.
func (s *step) traceWait(event *api.Event) {
	r := s.run
	if r.worker.Tracer == nil || slices.Contains(r.History[:min(int(r.Seen), len(r.History))], event) {
		return
	}
	opts := []trace.SpanStartOption{trace.WithTimestamp(time.UnixMilli(event.BeganMs))}
	if event.Trace != nil {
		opts = append(opts, trace.WithLinks(trace.Link{SpanContext: spanOf(event.Trace)}))
	}
	_, span := s.startSpan(opts...)
	if event.Failure.GetKind() == api.Failure_KIND_TIMEOUT {
		span.SetAttributes(attribute.Bool("keelson.timer", true))
	} else {
		markFailed(span, event.Failure)
	}
	span.End(trace.WithTimestamp(time.UnixMilli(event.TimeMs)))
}

// traceOutcome makes a span with no length, for the run's "end", or for a "halt" after a panic or a mismatch.
func (r *run) traceOutcome(kind string, failure *api.Failure) {
	if r.worker.Tracer != nil {
		_, span := r.startSpan(kind, r.Workflow)
		markFailed(span, failure)
		span.End()
	}
}

func markFailed(span trace.Span, failure *api.Failure) {
	if failure != nil {
		span.SetStatus(codes.Error, failure.Message)
		span.SetAttributes(attribute.String("error.type", errorType(failure)))
	}
}

// errorType is what OpenTelemetry groups failures by: the outermost code of the error, or else that of its kind.
func errorType(failure *api.Failure) string {
	if len(failure.Causes) > 0 {
		return failure.Causes[0].Code
	}
	return "keelson." + strings.ToLower(strings.TrimPrefix(failure.Kind.String(), "KIND_"))
}
