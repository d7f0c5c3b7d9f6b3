package worker_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

const meleeSites = 3

// melee is a workflow with every kind of step that is answered before home has recorded it. Each commit
// counts itself under the run's id at its site. The input has a digit for each step of a branch.
func (s site) melee(run *keelson.Run, plan string) (string, error) {
	follow := func(run *keelson.Run) error {
		for _, digit := range plan {
			n := int(digit - '0')
			route := "{" + s.name("site", n%meleeSites) + "}"
			_, err := keelson.Commit(run, "count", func(tx *keelson.Tx) (int, error) {
				switch n / meleeSites {
				case 1:
					_, _ = notes.AppendTx(tx, route, strings.Repeat("x", 8<<10))
				case 2:
					busy, _ := counts.GetTx(tx, route+"busy") // absent at first
					_ = counts.PutTx(tx, route+"busy", busy+1)
				}
				return 0, errorOf(counts.AddTx(tx, route+run.ID(), 1))
			})
			if err == nil && n%2 == 0 {
				_, err = charge(run, new(atomic.Int32), "")
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return "", errors.Join(follow(run), keelson.Parallel(run, "both", follow, follow), follow(run))
}

// brawl starts a run, disturbs it, and holds its effects against its history.
func (s site) brawl(ctx context.Context, id string) error {
	c, plan := s.client, fmt.Sprintf("%d%d%d", rand.N(9), rand.N(9), rand.N(9))
	if _, err := flow.Start(ctx, c, id, plan, keelson.StartOptions{}); err != nil {
		return err
	}
	time.Sleep(rand.N(100 * time.Millisecond))
	action := rand.N(4)
	// The run may have ended already.
	switch action {
	case 0:
		_ = c.CancelRun(ctx, id, "")
	case 1:
		_ = c.TerminateRun(ctx, id, "")
	case 2:
		_, _ = c.PauseRun(ctx, id, ""), c.ResumeRun(ctx, id)
	}
	_, ending := flow.Await(ctx, c, id)
	if ending != nil && (action > 1 || !errors.Is(ending, keelson.ErrCanceled) && !errors.Is(ending, keelson.ErrTerminated)) {
		return ending
	}
	history, err := c.RunHistory(ctx, id)
	if err != nil {
		return err
	}
	recorded, applied := 0, 0
	for _, step := range history.Steps {
		if step.Kind == keelson.StepCommit && step.Err == nil {
			recorded++
		}
	}
	for p := range meleeSites {
		entry, err := counts.Lookup(ctx, c, "{"+s.name("site", p)+"}"+id)
		applied += int(entry.Value)
		if err != nil {
			return err
		}
	}
	if applied != recorded || ending == nil && applied != 4*len(plan) {
		return fmt.Errorf("%d steps of the plan %s applied, and %d are recorded", applied, plan, recorded)
	}
	return nil
}

func TestHistoryAndEffectsAgreeWhileControlsAndRestartsRaceEveryKindOfStep(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.serve(keelson.WorkerOptions{}, s.melee)
	var clients sync.WaitGroup
	ended, done := make(chan struct{}), make(chan struct{})
	for client := range 24 {
		clients.Go(func() {
			for i := 0; ; i++ {
				id := fmt.Sprint(client, "-", i)
				if err := s.brawl(t.Context(), id); err != nil {
					t.Errorf("run %s: %v", id, err)
				}
				select {
				case ended <- struct{}{}:
				case <-done:
					return
				}
			}
		})
	}
	goOn := func() {
		for range 60 {
			<-ended
		}
	}
	for node := range s.Addrs {
		stop := s.serve(keelson.WorkerOptions{}, s.melee)
		goOn()
		s.Stop(node)
		goOn()
		s.Restart(node)
		stop()
	}
	close(done)
	clients.Wait()
}
