package worker_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// byRival makes a write that stands for another client's, in the middle of a transaction's function. It needs
// a goroutine of its own, since the SDK refuses a write through the Client that comes from that function.
func byRival(write func() error) error {
	done := make(chan error)
	go func() { done <- write() }()
	return <-done
}

func errorOf[T any](_ T, err error) error { return err }

var (
	flow   = keelson.NewWorkflow[string, string]("flow")
	counts = keelson.NewCounters("")
	notes  = keelson.NewStreams[string]("")
	jobs   = keelson.NewQueue[string]("jobs")
	answer = keelson.NewSignal[string]("answer")
)

// site is one namespace of a cluster of three nodes and three partitions.
type site struct {
	*nodetest.Cluster
	t         testing.TB
	namespace string
	client    *keelson.Client
}

func newSite(t testing.TB) site {
	return site{Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 3})}.in(t, "default")
}

func (s site) in(t testing.TB, namespace string) site {
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: strings.Join(s.Addrs, ","), Namespace: namespace})
	check(t, err)
	t.Cleanup(func() { client.Close() })
	return site{s.Cluster, t, namespace, client}
}

// serve starts a worker. The result stops it, and returns when it has stopped.
func (s site) serve(opts keelson.WorkerOptions, fn func(*keelson.Run, string) (string, error)) (stop func()) {
	opts.Logger = slog.New(slog.NewTextHandler(s.t.Output(), nil))
	worker := keelson.NewWorker(s.client, opts)
	flow.HandleQueue(worker, jobs, fn)
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := worker.Run(ctx); err != nil {
			s.t.Error(err)
		}
	})
	s.t.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}

// name makes a route that lies in a partition, counted from 0.
func (s site) name(prefix string, partition int) string {
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, "-", i)
		if s.Layout.Owner(api.NameSlot(s.namespace, name)) == s.Layout.Partitions[partition] {
			return name
		}
	}
}

func (s site) start(id, input string) {
	s.t.Helper()
	check(s.t, errorOf(flow.Start(s.t.Context(), s.client, id, input, keelson.StartOptions{})))
}

func (s site) await(id string) string {
	s.t.Helper()
	result, err := flow.Await(s.t.Context(), s.client, id)
	check(s.t, err)
	return result
}

// until returns a run's description once it is as wanted.
func (s site) until(id string, wanted func(keelson.RunInfo) bool) keelson.RunInfo {
	s.t.Helper()
	for {
		info, err := s.client.DescribeRun(s.t.Context(), id)
		check(s.t, err)
		if wanted(info) {
			return info
		}
		time.Sleep(time.Millisecond)
	}
}

func (s site) count(key string) int {
	s.t.Helper()
	entry, err := counts.Lookup(s.t.Context(), s.client, key)
	check(s.t, err)
	return int(entry.Value)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// swap adds to a key by reading it first, so that it can conflict.
func swap(run *keelson.Run, name, key string, delta int) error {
	_, err := keelson.Commit(run, name, func(tx *keelson.Tx) (int, error) {
		entry, err := counts.LookupTx(tx, key)
		if err != nil {
			return 0, err
		}
		return int(entry.Value), counts.PutTx(tx, key, entry.Value+int64(delta))
	})
	return err
}

func waiting(info keelson.RunInfo) bool { return info.Status == keelson.RunWaiting }

func TestWaitingRunLeavesTheWorkersMemory(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const runs = 50
	var unwound sync.WaitGroup
	var once sync.Map
	unwound.Add(runs)
	s.serve(keelson.WorkerOptions{MaxRuns: 1}, func(run *keelson.Run, in string) (got string, err error) {
		if _, again := once.LoadOrStore(run.ID(), nil); !again {
			defer unwound.Done()
		}
		wait := func(run *keelson.Run) (err error) { got, err = answer.Wait(run, time.Hour); return err }
		if in == "alone" {
			err = wait(run)
		} else {
			err = keelson.Parallel(run, "both", wait, func(run *keelson.Run) error { return keelson.Sleep(run, "nap", 300*time.Millisecond) })
		}
		return got, err
	})
	for i := range runs {
		s.start(fmt.Sprint(i), []string{"alone", "forked"}[i%2])
	}
	unwound.Wait()
	for i := range runs {
		check(t, errorOf(answer.Send(t.Context(), s.client, fmt.Sprint(i), "yes", keelson.SignalOptions{})))
		want(t, "result", s.await(fmt.Sprint(i)), "yes")
	}
}

func TestHangingServiceHoldsUpNeitherNewRunsNorOtherCalls(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const hanging, slots = 12, 8
	var inside atomic.Int32
	recovered := make(chan struct{})
	s.serve(keelson.WorkerOptions{MaxRuns: 1, MaxCalls: slots}, func(run *keelson.Run, service string) (string, error) {
		return keelson.Call(run, service, func(ctx context.Context, _ string) (string, error) {
			if service == "dead" {
				if n := inside.Add(1); n > slots/2 {
					t.Errorf("%d calls of one name are in progress", n)
				}
				defer inside.Add(-1)
				select {
				case <-recovered:
				case <-ctx.Done():
				}
			}
			return "done", ctx.Err()
		}, keelson.StepOptions{Timeout: time.Hour, MaxAttempts: 1})
	})
	for i := range hanging {
		s.start(s.name(fmt.Sprint(i), 0), "dead")
	}
	putOff := s.until(s.name(fmt.Sprint(hanging-1), 0), waiting).OpenSteps[0]
	want(t, "the last call", fmt.Sprint(putOff.Attempts, " ", putOff.LastError), "0 the worker has too many calls in progress")

	s.start(s.name("other", 0), "healthy")
	want(t, "another service's call", s.await(s.name("other", 0)), "done")
	close(recovered)
	for i := range hanging {
		want(t, "a call that hung or was put off", s.await(s.name(fmt.Sprint(i), 0)), "done")
	}
}

func TestStoppedWorkerHasHandedOverItsRuns(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	entered := make(chan struct{})
	stop := s.serve(keelson.WorkerOptions{StopTimeout: time.Second}, func(run *keelson.Run, _ string) (string, error) {
		return keelson.Call(run, "call", func(ctx context.Context, _ string) (string, error) {
			close(entered)
			<-ctx.Done()
			return "the first worker", nil
		}, keelson.StepOptions{Timeout: time.Hour})
	})
	s.start("r", "")
	<-entered
	stop()
	want(t, "status", s.until("r", func(keelson.RunInfo) bool { return true }).Status, keelson.RunReady)

	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		return keelson.Call(run, "call", func(context.Context, string) (string, error) { return "the second worker", nil })
	})
	want(t, "result", s.await("r"), "the second worker")
}

func TestWorkerSaysWhyItCannotWork(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	worker := keelson.NewWorker(s.client, keelson.WorkerOptions{})
	flow.HandleQueue(worker, keelson.NewQueue[string]("bad\nname"), nil)
	if err := worker.Run(t.Context()); !errors.Is(err, keelson.ErrInvalid) {
		t.Errorf("with a bad queue name: %v", err)
	}
	worker = keelson.NewWorker(s.client, keelson.WorkerOptions{})
	flow.Handle(worker, nil)
	s.client.Close()
	if err := worker.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "closed") {
		t.Errorf("with a closed client: %v", err)
	}
}

// audit fails the test if a step's code starts after the step was acknowledged.
func audit(t *testing.T) func(keelson.StepEvent) {
	var acknowledged sync.Map
	return func(e keelson.StepEvent) {
		step := e.RunID + " " + e.Place
		if _, done := acknowledged.Load(step); done && (e.Phase == keelson.StepStarting || e.Phase == keelson.StepAcknowledged) {
			t.Errorf("after step %s was acknowledged: %+v", step, e)
		}
		if e.Phase != keelson.StepStarting && e.Phase != keelson.StepWaiting && e.Kind != keelson.StepTake {
			acknowledged.Store(step, nil)
		}
	}
}

func TestEachEffectAppliesOnceWhileNodesAndWorkersRestart(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	const trucks = 9
	var keys sync.Map
	book := func(run *keelson.Run, truck string) (string, error) {
		err := keelson.Parallel(run, "both",
			func(run *keelson.Run) error { return swap(run, "reserve", truck, 1) },
			func(run *keelson.Run) error { return keelson.Sleep(run, "nap", 20*time.Millisecond) })
		_, callErr := keelson.Call(run, "charge", func(_ context.Context, key string) (int, error) {
			if first, _ := keys.LoadOrStore(run.ID(), key); first != key {
				t.Errorf("run %s has the keys %s and %s", run.ID(), first, key)
			}
			if rand.N(4) == 0 {
				return 0, errors.New("503")
			}
			return 0, nil
		}, keelson.StepOptions{FirstDelay: time.Millisecond})
		return "", errors.Join(err, callErr)
	}
	opts := keelson.WorkerOptions{Observe: audit(t)}
	s.serve(opts, book)

	var booked atomic.Int64
	var shippers sync.WaitGroup
	var done atomic.Bool
	progress := make(chan struct{})
	for shipper := range 2 * trucks {
		shippers.Go(func() {
			for i := 0; !done.Load(); i++ {
				id := fmt.Sprint(shipper, "-", i)
				_, err := jobs.Push(t.Context(), s.client, fmt.Sprint("truck", shipper%trucks), keelson.PushOptions{RunID: id})
				if _, awaitErr := flow.Await(t.Context(), s.client, id); err != nil || awaitErr != nil {
					t.Error(err, awaitErr)
				}
				booked.Add(1)
				select {
				case progress <- struct{}{}:
				default:
				}
			}
		})
	}
	goOn := func() {
		for range 30 {
			<-progress
		}
	}
	for node := range s.Addrs {
		stop := s.serve(opts, book)
		goOn()
		s.Stop(node)
		goOn()
		s.Restart(node)
		stop()
	}
	done.Store(true)
	shippers.Wait()

	reserved := 0
	for truck := range trucks {
		reserved += s.count(fmt.Sprint("truck", truck))
	}
	want(t, "reservations", int64(reserved), booked.Load())
}

func TestControlsRaceAStepInAnotherPartition(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var starting sync.Map
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, truck string) (string, error) {
		if _, err := keelson.Commit(run, "reserve", func(tx *keelson.Tx) (int, error) {
			if started, first := starting.LoadAndDelete(run.ID()); first {
				close(started.(chan struct{}))
			}
			return 0, errorOf(counts.AddTx(tx, truck, 1))
		}); err != nil {
			return "", err
		}
		run.Compensate(func(run *keelson.Run) error { return swap(run, "give back", truck, -1) })
		return answer.Wait(run, keelson.Forever)
	})
	ctx, c := t.Context(), s.client
	var all sync.WaitGroup
	for i := range 90 {
		all.Go(func() {
			id, truck, started := s.name(fmt.Sprint("run", i), 0), s.name(fmt.Sprint("truck", i), 1), make(chan struct{})
			starting.Store(id, started)
			s.start(id, truck)
			<-started
			time.Sleep(rand.N(5 * time.Millisecond))
			status := []keelson.RunStatus{keelson.RunCanceled, keelson.RunTerminated, keelson.RunCompleted}[i%3]
			switch status {
			case keelson.RunCanceled:
				check(t, c.CancelRun(ctx, id, ""))
			case keelson.RunTerminated:
				check(t, c.TerminateRun(ctx, id, ""))
			default:
				check(t, errors.Join(c.PauseRun(ctx, id, ""), errorOf(answer.Send(ctx, c, id, "", keelson.SignalOptions{})), c.ResumeRun(ctx, id)))
			}
			_, _ = flow.Await(ctx, c, id)
			history, err := c.RunHistory(ctx, id)
			check(t, err)
			want(t, "status of "+id, history.Run.Status, status)
			held := 0
			if status != keelson.RunCanceled && len(history.Steps) > 0 {
				held = 1
			}
			want(t, fmt.Sprint("pallets of a run that is ", status), s.count(truck), held)
		})
	}
	all.Wait()
}

// A worker checks only its lease before a step, and a pause leaves that lease alive.
func TestResumedRunWaitsForTheWorkerThatItWasTakenFrom(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	slow, resumed := make(chan struct{}), make(chan struct{})
	var activations atomic.Int32
	s.serve(keelson.WorkerOptions{Observe: audit(t)}, func(run *keelson.Run, in string) (string, error) {
		if in == "slow" && activations.Add(1) == 1 {
			close(slow)
			<-resumed
		}
		return keelson.Call(run, "charge", func(context.Context, string) (string, error) { return "paid", nil })
	})
	id, later := s.name("slow", 0), s.name("later", 0)
	s.start(id, "slow")
	<-slow
	check(t, errors.Join(s.client.PauseRun(t.Context(), id, ""), s.client.ResumeRun(t.Context(), id)))
	s.start(later, "")
	s.await(later)
	want(t, "activations while the first is in the way", activations.Load(), 1)
	close(resumed)
	want(t, "result", s.await(id), "paid")
}

// A stall of a second may rightly cost a roused lease, so the test is content with one try of three.
func TestARunThatRousesADozingLeaseStaysWithItsWorker(t *testing.T) {
	t.Parallel()
	cluster := newSite(t)
	for try := range 3 {
		s := cluster.in(t, fmt.Sprint("try", try))
		var activations atomic.Int64
		s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, input string) (string, error) {
			if input == "clock" {
				return "", nil
			}
			activations.Add(1)
			return keelson.Call(run, "slow", func(ctx context.Context, _ string) (string, error) {
				return flow.Await(ctx, s.client, s.name("clock", 1))
			})
		})
		// The run comes after the lease's own end, and its call outlasts what a claim leaves of a doze.
		for id, delay := range map[string]time.Duration{"late": 4 * time.Second, "clock": 6 * time.Second} {
			check(t, errorOf(flow.Start(t.Context(), s.client, s.name(id, 1), id, keelson.StartOptions{Delay: delay})))
		}
		s.await(s.name("late", 1))
		if activations.Load() == 1 {
			return
		}
	}
	t.Fatal("each time, the run was claimed anew")
}
