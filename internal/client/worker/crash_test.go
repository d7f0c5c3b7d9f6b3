//go:build unix

package worker_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"keelson.dev/keelson"
)

// The test binary is also the victim: a worker in a process of its own, which signals itself at one
// point of a run, and prints each point that it passes.
const victimVariable = "KEELSON_TEST_VICTIM"

func TestMain(m *testing.M) {
	if order := os.Getenv(victimVariable); order != "" {
		log.Fatal(beVictim(strings.Split(order, "|")))
	}
	if addr := os.Getenv(tracedVariable); addr != "" {
		log.Fatal(beTracedVictim(addr))
	}
	goleak.VerifyTestMain(m)
}

func beVictim(order []string) error {
	namespace, point, signal := order[0], order[1], map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP}[order[2]]
	client, err := keelson.Connect(context.Background(), keelson.Options{Namespace: namespace})
	if err != nil {
		return err
	}
	input := bufio.NewReader(os.Stdin)
	worker := keelson.NewWorker(client, keelson.WorkerOptions{})
	flow.HandleQueue(worker, jobs, booking("victim", func(passed string) {
		fmt.Println(passed)
		if passed == point {
			_ = syscall.Kill(os.Getpid(), signal)
			_, _ = input.ReadByte() // The signal may take a moment to reach this thread.
		}
	}))
	return worker.Run(context.Background())
}

type victim struct {
	*exec.Cmd
	input  io.Writer
	output *bufio.Scanner
}

func (s site) startVictim(point, signal string) victim {
	cmd := exec.CommandContext(s.t.Context(), os.Args[0])
	cmd.Env = append(os.Environ(), "KEELSON_ADDR="+strings.Join(s.Addrs, ","), victimVariable+"="+s.namespace+"|"+point+"|"+signal)
	cmd.Stderr = s.t.Output()
	input, err := cmd.StdinPipe()
	check(s.t, err)
	output, err := cmd.StdoutPipe()
	check(s.t, err)
	check(s.t, cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() })
	return victim{cmd, input, bufio.NewScanner(output)}
}

// until gives the points that the victim passes, up to and including one.
func (v victim) until(t *testing.T, point string) (passed []string) {
	for v.output.Scan() {
		passed = append(passed, v.output.Text())
		if v.output.Text() == point {
			return passed
		}
	}
	t.Fatalf("the victim ended before %q, after %q", point, passed)
	return nil
}

// booking has a step of each kind. Its input is the name of a key at home, and of a stream and a key
// in other partitions.
func booking(who string, pass func(point string)) func(*keelson.Run, string) (string, error) {
	return func(run *keelson.Run, input string) (string, error) {
		if input == "child" {
			return "", swap(run, "count", "children", 1)
		}
		defer pass("unwound")
		names := strings.Fields(input)
		var errs []error
		step := func(name string, do func(name string) error) {
			pass("before " + name)
			errs = append(errs, do(name))
			pass("after " + name)
		}
		commit := func(run *keelson.Run, name string, write func(tx *keelson.Tx) error) error {
			_, err := keelson.Commit(run, name, func(tx *keelson.Tx) (string, error) {
				defer pass("inside " + name)
				return who, write(tx)
			})
			return err
		}
		add := func(key string) func(*keelson.Tx) error {
			return func(tx *keelson.Tx) error { return errorOf(counts.AddTx(tx, key, 1)) }
		}
		step("reserve", func(name string) error { return commit(run, name, add(names[0])) })
		step("announce", func(name string) error {
			return commit(run, name, func(tx *keelson.Tx) error {
				return errors.Join(errorOf(notes.AppendTx(tx, names[1], who)), errorOf(counts.AddTx(tx.Outbox(), "sent", 1)))
			})
		})
		step("nap", func(name string) error { return keelson.Sleep(run, name, 300*time.Millisecond) })
		step("legs", func(name string) error {
			return keelson.Parallel(run, name,
				func(run *keelson.Run) error { return commit(run, "leg", add(names[2])) },
				func(run *keelson.Run) error { return swap(run, "other leg", names[2], 1) })
		})
		step("child", func(name string) error {
			child, _ := flow.StartChild(run, name, "child", "child", keelson.StartOptions{})
			_, err := child.Wait(run)
			return err
		})
		step("charge", func(name string) error {
			_, err := keelson.Call(run, name, func(_ context.Context, key string) (string, error) {
				pass("key " + key)
				pass("inside " + name)
				return who, nil
			})
			return err
		})
		step("answer", func(string) error { _, err := answer.Wait(run, keelson.Forever); return err })
		return "", errors.Join(errs...)
	}
}

// trial is one booking, which a victim begins and a survivor ends.
type trial struct {
	site
	id    string
	names []string

	mu     sync.Mutex
	passed []string
}

func (s site) newTrial(t *testing.T, namespace string) *trial {
	s = s.in(t, namespace)
	tr := &trial{site: s, id: s.name("run", 0), names: []string{s.name("truck", 0), s.name("shipper", 1), s.name("leg", 2)}}
	check(t, errorOf(jobs.Push(t.Context(), s.client, strings.Join(tr.names, " "), keelson.PushOptions{RunID: tr.id})))
	return tr
}

func (tr *trial) history() []keelson.StepRecord {
	history, err := tr.client.RunHistory(tr.t.Context(), tr.id)
	check(tr.t, err)
	return history.Steps
}

// survive starts the second worker, which must run the code of no step that is recorded by now.
func (tr *trial) survive() {
	recorded := tr.history()
	tr.serve(keelson.WorkerOptions{}, booking("survivor", func(point string) {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		tr.passed = append(tr.passed, point)
		if slices.ContainsFunc(recorded, func(step keelson.StepRecord) bool { return point == "inside "+step.Name }) {
			tr.t.Errorf("the survivor came %s, which was recorded", point)
		}
	}))
}

func (tr *trial) signal() {
	check(tr.t, errorOf(answer.Send(tr.t.Context(), tr.client, tr.id, "", keelson.SignalOptions{BeforeStart: true})))
}

func (tr *trial) audit(victimPassed []string) {
	tr.await(tr.id)
	for tr.count("sent") == 0 { // It arrives some time after its step.
		time.Sleep(time.Millisecond)
	}
	events, err := notes.End(tr.t.Context(), tr.client, tr.names[1])
	check(tr.t, err)
	want(tr.t, "pallets, events, legs, children, sent",
		fmt.Sprint(tr.count(tr.names[0]), events, tr.count(tr.names[2]), tr.count("children"), tr.count("sent")), "1 1 2 1 1")

	tr.mu.Lock()
	defer tr.mu.Unlock()
	keys := slices.DeleteFunc(slices.Concat(victimPassed, tr.passed), func(point string) bool { return !strings.HasPrefix(point, "key ") })
	want(tr.t, "idempotency keys", len(slices.Compact(keys)), 1)
}

// atEach runs the trials all at once, whatever -parallel says, since each waits for a lease to expire.
func atEach(t *testing.T, points []string, try func(t *testing.T, tr *trial, point string)) {
	t.Parallel()
	s := newSite(t)
	var all sync.WaitGroup
	for _, point := range points {
		all.Go(func() { t.Run(point, func(t *testing.T) { try(t, s.newTrial(t, point), point) }) })
	}
	all.Wait()
}

func TestWorkerIsKilledBeforeInsideAndAfterEveryStep(t *testing.T) {
	points := []string{"inside reserve", "inside announce", "inside leg", "inside charge"}
	for _, step := range []string{"reserve", "announce", "nap", "legs", "child", "charge", "answer"} {
		points = append(points, "before "+step, "after "+step)
	}
	// The first unwinding is in the middle of the nap.
	atEach(t, append(points, "unwound"), func(t *testing.T, tr *trial, point string) {
		tr.signal()
		passed := tr.startVictim(point, "kill").until(t, point)
		tr.survive()
		tr.audit(passed)
	})
}

func TestFrozenWorkerStartsAndCommitsNothingWhenItWakes(t *testing.T) {
	points := []string{"before reserve", "inside reserve", "before announce", "inside announce", "before charge", "inside charge"}
	atEach(t, points, func(t *testing.T, tr *trial, point string) {
		victim := tr.startVictim(point, "freeze")
		passed := victim.until(t, point)
		tr.survive()
		tr.until(tr.id, func(info keelson.RunInfo) bool { return waiting(info) && info.OpenSteps[0].Signal != "" })

		check(t, victim.Process.Signal(syscall.SIGCONT))
		_, err := victim.input.Write([]byte{0})
		check(t, err)
		want(t, "what the victim did on waking", fmt.Sprint(victim.until(t, "unwound")), "[unwound]")
		check(t, victim.Process.Kill())

		steps := tr.history()
		frozenIn := slices.IndexFunc(steps, func(step keelson.StepRecord) bool { return step.Name == strings.Fields(point)[1] })
		want(t, "who recorded the step", string(steps[frozenIn].Result), "survivor")
		tr.signal()
		tr.audit(passed)
	})
}
