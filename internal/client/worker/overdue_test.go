package worker_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/client/worker"
)

func TestTheDefaultTimeOutAbandonsNoCall(t *testing.T) {
	was := worker.DefaultCallTimeout
	worker.DefaultCallTimeout = 10 * time.Millisecond
	t.Cleanup(func() { worker.DefaultCallTimeout = was })
	s := newSite(t)
	for _, ending := range []string{"succeeds", "fails", "canceled", "stopped"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			s := s.in(t, ending)
			var attempts atomic.Int32
			release := make(chan struct{})
			code := func(run *keelson.Run, _ string) (string, error) {
				return keelson.Call(run, "slow", func(ctx context.Context, _ string) (string, error) {
					if attempts.Add(1) > 1 {
						return "second", nil
					}
					<-ctx.Done()
					select {
					case <-release:
					case <-t.Context().Done():
					}
					return "first", map[string]error{"fails": errors.New("down")}[ending]
				})
			}
			stop := s.serve(keelson.WorkerOptions{StopTimeout: time.Millisecond}, code)
			s.start("r", "")
			step := s.until("r", func(info keelson.RunInfo) bool { return len(info.OpenSteps) > 0 && info.OpenSteps[0].LastError != "" }).OpenSteps[0]
			want(t, "the call is overdue", strings.Contains(step.LastError, "and is waited for") && step.Attempts == 0, true)
			want(t, "attempts", attempts.Load(), 1)
			switch ending {
			case "canceled":
				check(t, s.client.CancelRun(t.Context(), "r", ""))
				s.until("r", func(info keelson.RunInfo) bool { return info.Status == keelson.RunCanceled })
				return
			case "stopped":
				stop()
				s.serve(keelson.WorkerOptions{}, code)
			default:
				close(release)
			}
			want(t, "result", s.await("r"), map[bool]string{true: "first", false: "second"}[ending == "succeeds"])
		})
	}
}
