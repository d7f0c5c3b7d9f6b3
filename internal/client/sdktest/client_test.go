package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The cluster is down for a few seconds, just as a run gives its capacity back. That may cost time, but the capacity must come back.
// A compensation that only adds is the control.
func TestAnOutageUsesUpNoAttemptOfACommit(t *testing.T) {
	for _, reads := range []bool{false, true} {
		t.Run(fmt.Sprint("reads=", reads), func(t *testing.T) {
			f := newFixture(t, nodetest.Options{})
			free, booking := keelson.NewCounters("free/"), keelson.NewWorkflow[int, int]("booking")
			undoing, down := make(chan struct{}, 100), make(chan struct{})
			worker := keelson.NewWorker(f.client)
			booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
				if err := run.Commit("reserve", func(tx *keelson.Tx) error { return errorOf(free.AddTx(tx, "{truck}", -1)) }); err != nil {
					return 0, err
				}
				run.Compensate(func(run *keelson.Run) error {
					return run.Commit("give back", func(tx *keelson.Tx) error {
						undoing <- struct{}{}
						<-down
						if reads {
							if _, err := free.GetTx(tx, "{truck}"); err != nil {
								return err
							}
						}
						return errorOf(free.AddTx(tx, "{truck}", 1))
					}, keelson.StepOptions{Timeout: 2 * time.Second, MaxAttempts: 1})
				})
				return 0, errors.New("declined")
			})
			f.background(worker.Run)
			f.ok(errorOf(booking.Start(f.ctx, f.client, "{truck}/1", 0)))
			received(f, undoing)
			f.cluster.Stop(0)
			close(down)
			time.Sleep(3 * time.Second) // The outage outlasts the attempt.
			f.cluster.Restart(0)
			_, end := booking.Await(f.ctx, f.client, "{truck}/1")
			if n, err := free.Get(f.ctx, f.client, "{truck}"); n != 0 || err != nil {
				t.Errorf("the truck is left at %d (%v), and the run has ended with: %v", n, err, end)
			}
		})
	}
}

func TestAnOutageUsesUpNoAttemptOfACallThatUsesTheClient(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	notes, noting := keelson.NewKeys[string]("notes/"), keelson.NewWorkflow[int, int]("noting")
	calling, down, answers := make(chan struct{}, 100), make(chan struct{}), make(chan error, 100)
	worker := keelson.NewWorker(f.client)
	noting.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Call("note", func(ctx context.Context, _ string) error {
			calling <- struct{}{}
			<-down
			err := notes.Put(ctx, f.client, "n", "")
			answers <- err
			return err
		}, keelson.StepOptions{Timeout: 2 * time.Second, MaxAttempts: 1})
	})
	f.background(worker.Run)
	f.ok(errorOf(noting.Start(f.ctx, f.client, "r", 0)))
	received(f, calling)
	f.cluster.Stop(0)
	close(down)
	f.fails(received(f, answers), keelson.ErrUnavailable)
	f.cluster.Restart(0)
	f.ok(errorOf(noting.Await(f.ctx, f.client, "r")))
}

// Its read fails as unavailable too, but for no fault of Keelson's.
func TestCodeThatIsTooSlowByItselfUsesUpItsAttempts(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	free, booking := keelson.NewKeys[int]("free/"), keelson.NewWorkflow[int, int]("booking")
	worker := keelson.NewWorker(f.client)
	booking.Handle(worker, func(run *keelson.Run, _ int) (int, error) {
		return 0, run.Commit("reserve", func(tx *keelson.Tx) error {
			if _, err := free.LookupTx(tx, "{truck}/front"); err != nil {
				return err
			}
			<-tx.Context().Done()
			return errorOf(free.LookupTx(tx, "{truck}/back"))
		}, keelson.StepOptions{Timeout: 200 * time.Millisecond, MaxAttempts: 2})
	})
	f.background(worker.Run)
	f.fails(errorOf(booking.Execute(f.ctx, f.client, "r", 0)), context.DeadlineExceeded)
}

func TestTheClientWorksInAFunctionThatCHasCalled(t *testing.T) {
	program := filepath.Join(t.TempDir(), "callback")
	build := exec.Command("go", "build", "-o", program, "../../../examples/testdata/callback")
	build.Env = append(os.Environ(), "CGO_ENABLED=1")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("it does not build. It needs a C compiler, which `make test` installs: %v\n%s", err, out)
	}
	f := newFixture(t, nodetest.Options{})
	if out, err := exec.CommandContext(f.ctx, program, f.cluster.Addrs[0]).CombinedOutput(); err != nil {
		lines := strings.SplitAfter(string(out), "\n")
		t.Fatalf("%v\n%s", err, strings.Join(lines[:min(len(lines), 24)], ""))
	}
}
