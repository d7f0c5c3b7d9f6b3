package worker_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
)

// The worker has room for one run, so it would stop if abandoned code kept its run's credit.
func TestAbandonedCodeThatReturnsOrPanicsLaterChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for _, kind := range []string{"call", "commit", "branch"} {
		for _, ending := range []string{"returns", "panics"} {
			t.Run(kind+" "+ending, func(t *testing.T) {
				t.Parallel()
				s := s.in(t, kind+"-"+ending)
				var attempts, ends, activations atomic.Int32
				release, unwound := make(chan struct{}), make(chan struct{})
				code := func() (string, error) {
					if attempts.Add(1) > 1 {
						return "second", nil
					}
					if <-release; ending == "panics" {
						panic("late")
					}
					return "first", nil
				}
				take := func(run *keelson.Run) (got string, err error) {
					if activations.Add(1) == 1 {
						defer close(unwound)
					}
					options := keelson.StepOptions{Timeout: time.Millisecond, FirstDelay: time.Hour, MaxAttempts: 1}
					if kind == "commit" {
						_, err = keelson.Commit(run, "stuck", func(*keelson.Tx) (string, error) { return code() }, options)
					} else {
						_, err = keelson.Call(run, "stuck", func(context.Context, string) (string, error) { return code() }, options)
					}
					ends.Add(1)
					want(t, "the attempt has timed out", errors.Is(err, context.DeadlineExceeded), true)
					return keelson.Call(run, "again", func(context.Context, string) (string, error) { return code() })
				}
				s.serve(keelson.WorkerOptions{MaxRuns: 1}, func(run *keelson.Run, _ string) (got string, err error) {
					if kind != "branch" {
						return take(run)
					}
					err = keelson.Parallel(run, "all", func(run *keelson.Run) (err error) { got, err = take(run); return err })
					return got, err
				})
				s.start("r", "")
				want(t, "result", s.await("r"), "second")
				close(release)
				<-unwound
				want(t, "activations that went on from the step", ends.Load(), 1)
			})
		}
	}
}

func TestCodeThatOutlastsItsTimeOutShowsAsFailing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("stuck", func(context.Context, string) error {
			<-t.Context().Done()
			return nil
		}, keelson.StepOptions{Timeout: time.Millisecond, FirstDelay: time.Hour})
	})
	s.start("r", "")
	hasFailed := func(info keelson.RunInfo) bool { return len(info.OpenSteps) > 0 && info.OpenSteps[0].Attempts > 0 }
	want(t, "failed attempts", s.until("r", hasFailed).OpenSteps[0].Attempts, 1)
	var failing int
	for _, err := range s.client.Runs(t.Context(), keelson.RunFilter{Failing: true}) {
		check(t, err)
		failing++
	}
	want(t, "failing runs", failing, 1)
}
