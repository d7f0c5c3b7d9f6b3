package console_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/client/worker/workertest"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func errorOf[T any](_ T, err error) error { return err }

// scene is a real cluster, a client of it, and a browser for its first node.
type scene struct {
	*browser
	cluster *nodetest.Cluster
	client  *keelson.Client
}

func newScene(t *testing.T, opts nodetest.Options) *scene {
	t.Parallel()
	s := &scene{cluster: nodetest.Start(t, opts)}
	connect, scheme := keelson.Options{Addr: s.cluster.Addrs[0]}, "http://"
	if opts.Secure {
		connect.Certs, scheme = s.cluster.CertsDir+"/operator", "https://"
	}
	s.client = must(keelson.Connect(t.Context(), connect))(t)
	t.Cleanup(func() { s.client.Close() })
	s.browser = newBrowser(t, scheme+connect.Addr)
	return s
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (s *scene) check(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

// work runs a worker until the test ends.
func (s *scene) work(register func(*keelson.Worker)) {
	worker, done := keelson.NewWorker(s.client, keelson.WorkerOptions{Name: "w1", Logger: slog.New(slog.DiscardHandler)}), make(chan struct{})
	register(worker)
	go func() {
		defer close(done)
		_ = worker.Run(s.t.Context()) // one that fails leaves its runs stuck, which the test sees
	}()
	s.t.Cleanup(func() { <-done })
}

// kill makes a job a dead letter.
func (s *scene) kill(queue string, payload []byte, why string) {
	s.t.Helper()
	queues := apiconnect.NewQueuesClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	must(queues.Push(s.t.Context(), &api.Push{Queue: queue, Payload: payload, MaxAttempts: 1}))(s.t)
	jobs := must(queues.Pop(s.t.Context(), &api.PopRequest{Queue: queue, WaitMs: 30_000}))(s.t).Jobs
	must(queues.Release(s.t.Context(), &api.Release{Lease: jobs[0].Lease, Error: why}))(s.t)
}

func TestAStuckBookingIsFoundExplainedAndMoved(t *testing.T) {
	s := newScene(t, nodetest.Options{Partitions: 3})
	var mended atomic.Bool
	payments := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !mended.Load() {
			http.Error(w, "down for repairs", http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(payments.Close)
	notices := func(tidewell.Order) [][]byte { return [][]byte{[]byte("booked")} }
	s.work((&tidewell.Service{Gateway: gateway.NewClient(payments.Listener.Addr().String()), Notices: notices}).Register)
	for i := range 3 {
		order := tidewell.Order{
			ID: fmt.Sprint("order-", i), Shipper: "acme", Trucks: []string{fmt.Sprint("truck-", i)}, Pallets: 2, Deadline: time.Now().Add(time.Hour),
		}
		s.check(tidewell.Capacity.Put(t.Context(), s.client, tidewell.Truck(order.Trucks[0]), 10))
		must(tidewell.Place(t.Context(), s.client, order))(t)
	}
	s.do(chromedp.Navigate(s.site)) // which leads to the console
	s.see("booking 0 0 0 0 0 3")
	s.do(chromedp.KeyEvent("der-1" + kb.Enter))
	s.see("Waiting for the signal accepted until", "no:order-2")
	s.press("{truck-1}/order-1")
	s.see("Timeline", "reserve commit", "put free/{truck-1} version", "announce commit", "append shipper/acme at offset", `"shipper": "acme"`)

	s.press("Signal")
	s.submit("Name", "acepted")
	s.see("It has been sent acepted, which it has not read.")
	s.press("Signal")
	s.fill("Payload", "Swift Haulage")
	s.press("Send signal")
	s.see("Signal sent.")
	s.see("accepted wait Swift Haulage", "Step charge has failed", "down for repairs", "will be tried again at")
	s.press("Runs")
	s.see("booking 1 1")
	s.press("Stuck")
	s.see("five times or more", "no:order-2")
	s.press("{truck-1}/order-1")
	s.press("Pause")
	s.submit("Reason (optional)", "the gateway is down")
	s.see("Paused, because the gateway is down.")
	mended.Store(true)
	s.press("Resume")
	s.press("Resume run")
	s.see("Completed", "charge call", "Result")

	s.press("free/{truck-1}")
	s.see("Value 8")
	s.do(chromedp.KeyEvent("/"))
	s.submit("Run id, or any part of one", "{truck-2}/order-2")
	s.press("{truck-2}/order-2")
	s.press("Cancel")
	s.press("Cancel run")
	s.see("Ended canceled", "give_back_reserve commit · compensation")

	s.do(chromedp.KeyEvent("/"))
	s.submit("Run id, or any part of one", "{truck-1}/order-1")
	s.press("{truck-1}/order-1")
	s.press("1 signal undelivered")
	s.see("Undelivered messages", "signal acepted", "ended as completed without reading")
	s.press("Discard the 1 shown")
	s.press("Discard")
	s.see("1 job discarded.", "Nothing is undelivered.")
}

func TestEachReasonToBeStuckHasItsSentence(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	flow, unserved := keelson.NewWorkflow[string, string]("flow"), keelson.NewWorkflow[string, string]("unserved")
	s.work(func(w *keelson.Worker) {
		flow.Handle(w, func(run *keelson.Run, what string) (string, error) {
			switch what {
			case "panic":
				panic("out of cheese")
			case "fail":
				return "", errors.New("no such truck")
			case "child":
				child, err := flow.StartChild(run, "delegate", "the child", "sleep", keelson.StartOptions{})
				if err != nil {
					return "", err
				}
				return child.Wait(run)
			case "long":
				for i := range 120 {
					_, _ = keelson.Commit(run, fmt.Sprint("step", i), func(*keelson.Tx) (int, error) { return i, nil })
				}
			case "call":
				_, _ = keelson.Commit(run, "prepare", func(*keelson.Tx) (int, error) { return 0, nil })
				return keelson.Call(run, "hang", func(context.Context, string) (string, error) {
					<-t.Context().Done()
					return "", nil
				}, keelson.StepOptions{Timeout: time.Hour})
			}
			return "", keelson.Sleep(run, "nap", time.Hour)
		})
	})
	for _, what := range []string{"panic", "fail", "child", "call", "long"} {
		s.check(errorOf(flow.Start(t.Context(), s.client, what, what, keelson.StartOptions{})))
	}
	s.check(errorOf(flow.Start(t.Context(), s.client, "later", "", keelson.StartOptions{Delay: time.Hour})), errorOf(unserved.Start(t.Context(), s.client, "lonely", "", keelson.StartOptions{})))
	limited := keelson.NewWorkflow[string, string]("limited")
	s.check(limited.SetLimit(t.Context(), s.client, keelson.Limit{Concurrency: 1}))
	s.check(errorOf(limited.Start(t.Context(), s.client, "first", "", keelson.StartOptions{})), errorOf(limited.Start(t.Context(), s.client, "second", "", keelson.StartOptions{})))
	for id, sentence := range map[string][]string{
		"panic":     {"Its code crashed with", "out of cheese", "The whole error", "console_test.go"},
		"fail":      {"Failed", ": no such truck."},
		"child":     {"Waiting for the child the child, with no deadline.", "start the child"},
		"the child": {"Sleeping until", "Parent child"},
		"call":      {"Running on the worker w1. Step hang has begun."},
		"later":     {"Waiting to start at"},
		"lonely":    {"No worker serves unserved, so nothing can run it."},
		"second":    {"Held back by the limit of 1 at once on limited."},
		"nobody":    {"There is no run with this id"},
	} {
		s.open("run", "name", id)
		s.see(sentence...)
	}
	s.open("run", "name", "long")
	s.see("Sleeping until")
	s.open("run", "name", "long")
	s.press("Show earlier steps (20)")
	s.see("step0 commit 0", "step119 commit 119")
	s.press("Runs")
	s.see("unserved no worker")
	s.press("Failing")
	s.see("panic flow blocked", "no:lonely")
	s.press("Terminated")
	s.see("No run matches.")
}

func TestQueuesStreamsKeysAndTheCluster(t *testing.T) {
	s := newScene(t, nodetest.Options{Nodes: 3, Partitions: 2})
	s.kill("emails", []byte(`{"to":"ada"}`), "mailbox full")
	s.open("queues")
	s.see("emails 0 – 0 0 0 1")
	s.press("emails")
	s.see("mailbox full", `{"to":"ada"}`)
	s.press("Redrive the 1 shown")
	s.press("Redrive")
	s.see("1 job redriven.")
	s.see("Ready 1", "No job has used up its attempts.")
	emails := keelson.NewQueue[string]("emails")
	s.check(emails.SetLimit(t.Context(), s.client, keelson.Limit{Key: "acme", Concurrency: 1}))
	for range 3 {
		s.check(errorOf(emails.Push(t.Context(), s.client, "hello", keelson.PushOptions{FairnessKey: "acme"})))
	}
	s.see("Held by a limit 2", "acme 1 at once 1 2")

	events := keelson.NewStreams[string]("")
	s.check(errorOf(events.Append(t.Context(), s.client, "events", []string{"one", "two", "three"})))
	streams := apiconnect.NewStreamsClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	sync := &api.SyncGroup{Group: "billing", Member: "m1", AddStreams: []string{"events"}, LeaseMs: time.Hour.Milliseconds()}
	must(streams.SyncGroup(t.Context(), sync))(t)
	sync.Holding = []*api.Position{{Stream: "events", Offset: 1}}
	must(streams.SyncGroup(t.Context(), sync))(t)
	s.press("Streams")
	s.press("events")
	s.see("billing m1 1 2", "three")
	s.check(errorOf(events.Append(t.Context(), s.client, "events", []string{"four"})))
	s.see("four")
	s.press("billing")
	s.see("events m1 1 4 3")
	s.open("stream", "name", "events", "offset", "2")
	s.see("Records from offset 2", "three", "four", "no:two")

	for i := range 60 {
		s.check(keelson.NewKeys[int]("k").Put(t.Context(), s.client, fmt.Sprint(100+i), i))
	}
	s.press("Keys")
	s.see("k149 49", "no:k150")
	s.press("Show more")
	s.see("k149 49", "k150 50", "k159 59")
	s.submit("Namespace", "другой")
	s.see("This namespace has no keys yet.")

	s.press("Cluster")
	s.see("Nodes answering 3 of 3", "Partitions with a leader 3 of 3", "behind")
	s.cluster.Stop(2)
	s.see("Nodes answering 2 of 3", "Partitions with a leader 3 of 3", "node 3: no answer")
	s.cluster.Stop(1)
	s.see("Partitions with a leader 0 of 3", "no:Data on disk 0 B")
	s.open("run", "name", "any")
	s.press("See the cluster")
	s.see("Nodes answering 1 of 3")
	s.cluster.Stop(0)
	s.see("No answer from", "What you see is from", "Nodes answering")
}

func TestTheClusterPageShowsWhereLeadersArePreferred(t *testing.T) {
	s := newScene(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.Zone = "north" }})
	operator := apiconnect.NewClusterClient(s.cluster.Client.At(s.cluster.Addrs[0]))
	must(operator.Configure(t.Context(), &api.Configure{LeaderZones: &api.Zones{Names: []string{"north"}}}))(t)
	s.open("cluster")
	s.see("Led in zone north, as preferred 1 of 1", "node 1, zone north")
}

func TestThePlotsShowWhatTheClusterDoes(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	s.open("cluster")
	s.see("commands 0", "p99 –")
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for keelson.NewKeys[int]("").Put(t.Context(), s.client, "busy", 1) == nil {
		}
	}()
	t.Cleanup(func() { <-stopped })
	s.see("no:commands 0", "no:p99 –")
	if paths := eval[[]string](s.browser, `() => [...document.querySelectorAll(".plot path")].map((path) => path.getAttribute("d"))`); len(paths) != 4 ||
		strings.Count(strings.Join(paths, ""), "M") < 4 {
		t.Errorf("the lines are %q", paths)
	}
}

func TestARunThatKillsItsWorkersIsExplained(t *testing.T) {
	s := newScene(t, nodetest.Options{})
	must(keelson.NewWorkflow[string, string]("killer").Start(t.Context(), s.client, "k1", ""))(t)
	s.check(workertest.Crash(t.Context(), s.cluster.Addrs, "default", "killer", 2, "k1"))
	s.do(chromedp.Navigate(s.site))
	s.see("k1")
	s.press("k1")
	s.see("it is being tried apart from other runs", "Lost with its worker")
	s.check(workertest.Crash(t.Context(), s.cluster.Addrs, "default", "killer", 2, "k1"))
	s.see("Paused, because its code kills the workers that run it.", "2 with no other run at work")
}
