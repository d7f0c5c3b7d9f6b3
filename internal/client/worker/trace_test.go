//go:build unix

package worker_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"keelson.dev/keelson"
)

// span is what the tests want to know of one, in a form that can leave a process.
type span struct {
	Name, Trace, ID, Parent, State, Link, Error, Worker string
	Took                                                time.Duration
}

// exporter hears of each span as it ends.
type exporter func(span)

func (exporter) Shutdown(context.Context) error { return nil }

func (export exporter) ExportSpans(_ context.Context, spans []sdktrace.ReadOnlySpan) error {
	for _, s := range spans {
		out := span{
			Name: s.Name(), Trace: s.SpanContext().TraceID().String(), ID: s.SpanContext().SpanID().String(),
			Parent: s.Parent().SpanID().String(), State: s.SpanContext().TraceState().String(), Took: s.EndTime().Sub(s.StartTime()),
		}
		if s.Status().Code == codes.Error {
			out.Error = s.Status().Description
		}
		for _, link := range s.Links() {
			out.Link = link.SpanContext.SpanID().String()
		}
		for _, a := range s.Attributes() {
			if a.Key == "keelson.worker" {
				out.Worker = a.Value.AsString()
			}
		}
		export(out)
	}
	return nil
}

// tracedSite is a site whose client traces, and the spans that have ended.
type tracedSite struct {
	site
	tracer trace.Tracer
	mu     sync.Mutex
	spans  []span
}

func (s site) traced(t *testing.T, namespace string) *tracedSite {
	ts := new(tracedSite)
	provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(exporter(ts.add)))
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: strings.Join(s.Addrs, ","), Namespace: namespace, Tracing: provider})
	check(t, err)
	t.Cleanup(func() { client.Close() })
	ts.site, ts.tracer = site{s.Cluster, t, namespace, client}, provider.Tracer("test")
	return ts
}

func (s *tracedSite) add(ended span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spans = append(s.spans, ended)
}

// within runs fn in a span that begins a trace.
func (s *tracedSite) within(name string, fn func(context.Context) error) {
	ctx, span := s.tracer.Start(s.t.Context(), name)
	defer span.End()
	check(s.t, fn(ctx))
}

func (s *tracedSite) named(name string) (spans []span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.spans), func(s span) bool { return s.Name != name })
}

// wantPaths waits for the ends of so many runs, and compares each span, as the names from its root down to it.
func (s *tracedSite) wantPaths(ends int, paths ...string) {
	s.t.Helper()
	s.Await("the runs' last spans", func() bool { return len(s.named("end flow")) >= ends })
	s.mu.Lock()
	defer s.mu.Unlock()
	var pathOf func(span) string
	pathOf = func(child span) string {
		text := strings.TrimSuffix(child.Name+" !"+child.Error, " !")
		if i := slices.IndexFunc(s.spans, func(p span) bool { return p.ID == child.Parent && p.Trace == child.Trace }); i >= 0 {
			return pathOf(s.spans[i]) + " > " + text
		}
		return text
	}
	var got []string
	for _, span := range s.spans {
		got = append(got, pathOf(span))
	}
	slices.Sort(got)
	slices.Sort(paths)
	want(s.t, "spans", "\n"+strings.Join(got, "\n"), "\n"+strings.Join(paths, "\n"))
}

// errand takes each kind of step that has a span. Its worker is to die during the call to "ship".
func errand(ship func()) func(*keelson.Run, string) (string, error) {
	var charges int
	return func(run *keelson.Run, key string) (string, error) {
		log := run.Logger()
		log.Info("reserving")
		err := swap(run, "reserve", key, 1)
		_, charged := keelson.Call(run, "charge", func(ctx context.Context, _ string) (string, error) {
			_, span := trace.SpanFromContext(ctx).TracerProvider().Tracer("gateway").Start(ctx, "POST")
			defer span.End()
			charges++
			if charges == 1 {
				return "", errors.New("declined")
			}
			return "", nil
		}, keelson.StepOptions{FirstDelay: 600 * time.Millisecond})
		log.Info("charged")
		err = cmp.Or(err, charged, keelson.Sleep(run, "nap", time.Millisecond))
		_, answered := answer.Wait(run, keelson.Forever)
		_, shipped := keelson.Call(run, "ship", func(context.Context, string) (string, error) { ship(); return "", nil })
		return "", cmp.Or(err, answered, shipped)
	}
}

const tracedVariable = "KEELSON_TEST_TRACED_VICTIM"

// beTracedVictim prints its spans, then an empty one when it is ready to be killed.
func beTracedVictim(addr string) error {
	show := func(s span) { _ = json.NewEncoder(os.Stdout).Encode(s) }
	provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(exporter(show)))
	client, err := keelson.Connect(context.Background(), keelson.Options{Addr: addr, Tracing: provider})
	if err != nil {
		return err
	}
	worker := keelson.NewWorker(client, keelson.WorkerOptions{Name: "victim", Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))})
	flow.HandleQueue(worker, jobs, errand(func() { show(span{}); select {} }))
	return worker.Run(context.Background())
}

// The victim is to die once, at the call to "ship". If it is starved and loses its lease earlier, that is one more death, at which
// spans may rightly be lost or made again. Such a round shows nothing, so another is played.
func TestATraceFollowsARunPastItsWorkersDeath(t *testing.T) {
	t.Parallel()
	for judged := false; !judged && !t.Failed(); {
		judged = true // It stays so if the round is filtered out.
		t.Run("round", func(t *testing.T) { judged = followPastDeath(t) })
	}
}

func followPastDeath(t *testing.T) (judged bool) {
	s := newSite(t).traced(t, "default")
	var logs strings.Builder
	victim := exec.CommandContext(t.Context(), os.Args[0])
	victim.Env, victim.Stderr = append(os.Environ(), tracedVariable+"="+s.Addrs[0]), &logs
	output, err := victim.StdoutPipe()
	check(t, err)
	check(t, victim.Start())

	id := s.name("errand", 0)
	s.within("order", func(ctx context.Context) error {
		return errorOf(jobs.Push(ctx, s.client, s.name("key", 1), keelson.PushOptions{RunID: id}))
	})
	s.Await("the wait for an answer", func() bool {
		info, _ := s.client.DescribeRun(t.Context(), id)
		return len(info.OpenSteps) == 1 && info.OpenSteps[0].Name == "answer"
	})
	s.within("accept", func(ctx context.Context) error {
		return errorOf(answer.Send(ctx, s.client, id, "yes", keelson.SignalOptions{}))
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var ended span
		check(t, json.Unmarshal(lines.Bytes(), &ended))
		if ended.Name == "" {
			break
		}
		s.add(ended)
	}
	check(t, victim.Process.Kill())
	_ = victim.Wait()
	if strings.Contains(logs.String(), fmt.Sprintf(`its runs will be claimed anew" partition=%d `, s.Layout.Partitions[0].Id)) {
		t.Log("the victim has lost its lease:\n", logs.String())
		return false
	}
	s.serve(keelson.WorkerOptions{Name: "heir"}, errand(func() {}))

	const run = "order > run flow"
	s.wantPaths(1, "order", "accept", run, run+" > commit reserve",
		run+" > call charge !declined", run+" > call charge !declined > POST", run+" > call charge", run+" > call charge > POST",
		run+" > wait nap", run+" > wait answer", run+" > call ship", run+" > end flow")
	if t.Failed() {
		return true
	}
	want(t, "the wait's link", s.named("wait answer")[0].Link, s.named("accept")[0].ID)
	want(t, "who reserved", s.named("commit reserve")[0].Worker, "victim")
	want(t, "who shipped", s.named("call ship")[0].Worker, "heir")
	want(t, "the nap lasted", s.named("wait nap")[0].Took > 0, true)
	for _, message := range []string{"reserving", "charged"} {
		line := fmt.Sprintf("msg=%s workflow=flow run=%s trace_id=%s\n", message, id, s.named("order")[0].Trace)
		want(t, "in three activations, "+line, strings.Count(logs.String(), line), 1)
	}
	return true
}

func TestATraceReachesARunHoweverItIsStarted(t *testing.T) {
	t.Parallel()
	cluster := newSite(t)
	// A run's input is how to start another, and that one's id.
	starter := func(run *keelson.Run, input string) (_ string, err error) {
		how, id, _ := strings.Cut(input, " ")
		switch how {
		case "child":
			_, err = flow.StartChild(run, "start", id, "", keelson.StartOptions{})
		case "step", "outbox":
			_, err = keelson.Commit(run, "start", func(tx *keelson.Tx) (string, error) {
				return "", errorOf(jobs.PushTx(map[string]keelson.Writer{"step": tx, "outbox": tx.Outbox()}[how], "", keelson.PushOptions{RunID: id}))
			})
		case "again":
			err = flow.ContinueAsNew("")
		case "fail":
			err = errors.New("no truck")
		}
		return "", err
	}
	const run = "start > run flow"
	plain := []string{"start", run, run + " > end flow"}
	nested := append(plain, run+" > run flow", run+" > run flow > end flow")
	for input, paths := range map[string][]string{
		"child": nested, "step": append(nested[:5:5], run+" > commit start"), "outbox": append(nested[:5:5], run+" > commit start"),
		"again": append(plain[:3:3], "run flow", "run flow > end flow"),
	} {
		for _, where := range []int{0, 1} {
			t.Run(fmt.Sprint(input, where), func(t *testing.T) {
				s := cluster.traced(t, fmt.Sprint(input, where))
				s.serve(keelson.WorkerOptions{}, starter)
				s.within("start", func(ctx context.Context) error {
					return s.client.Transact(ctx, func(tx *keelson.Tx) error {
						return errorOf(flow.StartTx(tx, s.name("first", 0), input+" "+s.name("second", where), keelson.StartOptions{}))
					})
				})
				s.wantPaths(2, paths...)
			})
		}
	}

	t.Run("by nobody who traces", func(t *testing.T) {
		s := cluster.traced(t, "default")
		s.serve(keelson.WorkerOptions{}, starter)
		cluster.start("lone", "fail")
		s.wantPaths(1, "run flow", "run flow > end flow !no truck")
	})

	t.Run("over HTTP", func(t *testing.T) {
		s := cluster.traced(t, "web")
		stop := s.serve(keelson.WorkerOptions{}, starter)
		const traceID, spanID = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
		post := func(id, traceparent string) {
			body := fmt.Sprintf(`{"runId": %q, "workflow": "flow", "input": ""}`, id)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+s.Addrs[0]+"/keelson.v1.Workflows/Start", strings.NewReader(body))
			check(t, err)
			request.Close, request.Header = true, http.Header{
				"Content-Type": {"application/json"}, "Keelson-Namespace": {"web"}, "Idempotency-Key": {id},
				"Traceparent": {traceparent}, "Tracestate": {"a=1", "b=2"},
			}
			response, err := http.DefaultClient.Do(request)
			check(t, err)
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			want(t, string(text), response.StatusCode, http.StatusOK)
			s.await(id)
		}
		post("sampled", "00-"+traceID+"-"+spanID+"-01")
		post("sampled", "00-"+traceID+"-00f067aa0ba902b7-01") // A repeat is the same request, whatever its span.
		post("unsampled", "00-"+traceID+"-"+spanID+"-00")
		post("garbled", strings.Repeat("\xff", 55))
		stop()
		s.wantPaths(2, "run flow", "run flow > end flow", "run flow", "run flow > end flow")
		first := s.named("run flow")[0]
		want(t, "the run's parent", first.Trace+first.Parent+first.State, traceID+spanID+"a=1,b=2")
	})
}
