package sdktest_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
	_ "time/tzdata"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The nodes are down for a moment, and their wall clocks are set meanwhile, as they are at a boot. Every monotonic clock is right.
func TestWallClocksThatAreSteppedForwardEndNoLeaseEarly(t *testing.T) {
	const lease = 5 * time.Minute
	for name, c := range map[string]struct {
		nodes int
		step  time.Duration
	}{
		"three nodes, no step": {3, 0},
		"three nodes":          {3, 10 * time.Minute},
		"one node":             {1, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			var behind atomic.Int64
			behind.Store(int64(c.step))
			f := newFixture(t, nodetest.Options{Nodes: c.nodes, Configure: func(_ int, cfg *node.Config) {
				cfg.Now = func() time.Time { return time.Now().Round(0).Add(-time.Duration(behind.Load())) }
			}})
			f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{Route: "home"})))
			asked := time.Now()
			first, err := chores.Pop(f.ctx, f.client, keelson.PopOptions{Route: "home", Lease: lease})
			f.ok(err)

			for i := range c.nodes {
				f.cluster.Stop(i)
			}
			behind.Store(0)
			for i := range c.nodes {
				f.cluster.Restart(i)
			}

			f.ok(keelson.NewKeys[int]("").Put(f.ctx, f.client, "a leader serves", 1))
			brief, cancel := context.WithTimeout(f.ctx, 3*time.Second)
			defer cancel()
			if second, err := chores.Pop(brief, f.in("").client, keelson.PopOptions{Route: "home", Lease: lease}); err == nil {
				t.Errorf("job %s was leased again %v into a lease of %v (fencing tokens %d and %d)",
					second.ID, time.Since(asked).Round(time.Millisecond), lease, first.FencingToken, second.FencingToken)
			}
		})
	}
}

var dispatch = keelson.NewWorkflow[string, string]("dispatch")

// dispatchByDay depends on nothing but what its steps return.
func dispatchByDay(run *keelson.Run, _ string) (string, error) {
	shift := "day shift"
	if hour := run.Now().Hour(); hour < 6 || hour >= 18 {
		shift = "night shift"
	}
	return shift, run.Call("page the "+shift, func(context.Context, string) error { return nil })
}

func TestNowIsTheSameOnAWorkerInAnotherTimeZone(t *testing.T) {
	replaysInZones(t, dispatch, dispatchByDay, "", nil, "Etc/GMT+6", "Etc/GMT-6") // twelve hours apart
}

type (
	// term has a time in each kind of place.
	term struct {
		At       time.Time
		Next     *term
		List     []time.Time
		Embedded struct{ time.Time }
		Map      map[time.Time][1]time.Time
	}
	overdueError struct{ Term term }
)

func (overdueError) Error() string       { return "it is overdue" }
func (overdueError) FailureCode() string { return "overdue" }

// renewals gives the instants at which half a year has passed.
func (t term) renewals() string {
	times := []time.Time{t.At, t.Next.At, t.List[0], t.Embedded.Time}
	for key, value := range t.Map {
		times = append(times, key, value[0])
	}
	var text string
	for _, at := range times {
		text += " " + at.AddDate(0, 6, 0).UTC().Format("15h")
	}
	return text
}

// Berlin and Lagos have the same offset in winter, and only Berlin changes its clocks.
func TestARecordedTimeIsTheSameOnAWorkerInAnotherTimeZone(t *testing.T) {
	at := time.Date(2026, 1, 2, 12, 0, 0, 0, time.FixedZone("", 3600))
	winter := term{at, &term{At: at}, []time.Time{at}, struct{ time.Time }{at}, map[time.Time][1]time.Time{at: {at}}}
	renew, changed, terms := keelson.NewWorkflow[term, string]("renew"), keelson.NewSignal[term]("changed"), keelson.NewQueue[term]("terms")
	code := func(run *keelson.Run, input term) (string, error) {
		result, _ := keelson.Call(run, "result", func(context.Context, string) (term, error) { return winter, nil })
		overdue, _ := errors.AsType[overdueError](run.Call("details", func(context.Context, string) error {
			return keelson.Permanent(overdueError{winter})
		}))
		popped, _ := keelson.Commit(run, "job", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[term]], error) {
			return terms.PopTx(tx, keelson.PopOptions{Route: "r"})
		})
		job, _ := popped.Get()
		signal, _ := changed.Wait(run, time.Hour)
		for _, each := range []term{input, result, overdue.Term, job.Payload, signal} {
			if err := run.Call("renew at"+each.renewals(), func(context.Context, string) error { return nil }); err != nil {
				return "", err
			}
		}
		return "", nil
	}
	replaysInZones(t, renew, code, winter, func(f fixture) {
		f.ok(errorOf(terms.Push(f.ctx, f.client, winter, keelson.PushOptions{Route: "r"})))
		f.ok(errorOf(changed.Send(f.ctx, f.client, "r", winter)))
	}, "Europe/Berlin", "Africa/Lagos")
}

// replaysInZones runs the workflow as "r", and has a process in each zone replay that. prepare comes before the worker.
func replaysInZones[In any](t *testing.T, workflow keelson.Workflow[In, string], code func(*keelson.Run, In) (string, error),
	input In, prepare func(fixture), zones ...string,
) {
	if file := os.Getenv("HISTORY_TO_REPLAY"); file != "" {
		data, _ := os.ReadFile(file)
		var history keelson.History
		if err := json.Unmarshal(data, &history); err != nil {
			t.Fatal(err)
		}
		worker := keelson.NewWorker(nil)
		workflow.Handle(worker, code)
		if err := worker.Replay(&history); err != nil {
			t.Fatal(err)
		}
		return
	}
	f := newFixture(t, nodetest.Options{})
	worker := keelson.NewWorker(f.client)
	workflow.Handle(worker, code)
	f.ok(errorOf(workflow.Start(f.ctx, f.client, "r", input)))
	if prepare != nil {
		prepare(f)
	}
	f.background(worker.Run)
	f.ok(errorOf(workflow.Await(f.ctx, f.client, "r")))
	history, err := f.client.RunHistory(f.ctx, "r")
	f.ok(err)
	data, err := json.Marshal(history)
	f.ok(err)
	file := filepath.Join(t.TempDir(), "history.json")
	f.ok(os.WriteFile(file, data, 0o600))
	for _, zone := range zones {
		other := exec.CommandContext(f.ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		other.Env = append(os.Environ(), "TZ="+zone, "HISTORY_TO_REPLAY="+file)
		if out, err := other.CombinedOutput(); err != nil {
			t.Errorf("with TZ=%s:\n%s", zone, out)
		}
	}
}
