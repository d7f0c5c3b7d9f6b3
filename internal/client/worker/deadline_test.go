package worker

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/internal/client/scope"
)

func TestAContextThatIsDerivedFromAnAttemptsSaysWhyThatHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, want := range []error{context.DeadlineExceeded, context.Canceled} {
			parent := new(scope.Scope)
			parent.Begin(t.Context(), nil)
			stop := func() { parent.End(context.Canceled) }
			clock := &attemptClock{parent: parent, within: parent, began: time.Now(), timeout: time.Minute}
			derived, cancel := context.WithCancel(context.WithValue(clock, t, 1))
			if errors.Is(want, context.Canceled) {
				stop()
			}
			<-derived.Done()
			for _, got := range []error{clock.Err(), derived.Err(), context.Cause(clock), context.Cause(derived)} {
				if !errors.Is(got, want) {
					t.Errorf("got %v, want %v", got, want)
				}
			}
			clock.end()
			cancel()
			stop()
		}
	})
}

func TestATimeOutOfTheCodesOwnHoldsThoughTheAttemptsDeadlineMovesPastIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &attemptClock{parent: t.Context(), began: time.Now(), timeout: time.Minute}
		defer clock.end()
		derived, cancel := context.WithTimeout(context.WithValue(clock, t, 1), 70*time.Second)
		defer cancel()
		clock.mu.Lock()
		clock.began = clock.began.Add(30 * time.Second) // as if the cluster had held it up for so long
		clock.mu.Unlock()
		began := time.Now()
		<-derived.Done()
		if took := time.Since(began); took != 70*time.Second || !errors.Is(derived.Err(), context.DeadlineExceeded) {
			t.Errorf("the context ended after %v with %v", took, derived.Err())
		}
	})
}

func TestTheTimeOutsOfAnHTTPClientAndOfADialerHoldThoughTheAttemptsDeadlineMovesPastThem(t *testing.T) {
	for name, call := range map[string]func(context.Context, func(context.Context) error){
		"client": func(ctx context.Context, hang func(context.Context) error) {
			transport := &http.Transport{Proxy: func(r *http.Request) (*url.URL, error) { return nil, hang(r.Context()) }}
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1:1", nil)
			if response, err := (&http.Client{Transport: transport, Timeout: 70 * time.Second}).Do(request); err == nil {
				_ = response.Body.Close()
			}
		},
		"dialer": func(ctx context.Context, hang func(context.Context) error) {
			control := func(ctx context.Context, _, _ string, _ syscall.RawConn) error { return hang(ctx) }
			_, _ = (&net.Dialer{ControlContext: control, Timeout: 70 * time.Second}).DialContext(ctx, "tcp", "127.0.0.1:1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := &attemptClock{parent: t.Context(), began: time.Now(), timeout: time.Minute}
				defer clock.end()
				began := time.Now()
				call(context.WithValue(clock, t, 1), func(ctx context.Context) error {
					clock.mu.Lock()
					clock.began = clock.began.Add(30 * time.Second) // as if the cluster had held it up for so long
					clock.mu.Unlock()
					<-ctx.Done()
					return ctx.Err()
				})
				if took := time.Since(began); took < time.Minute || took > 70*time.Second {
					t.Errorf("the %s gave up after %v", name, took)
				}
			})
		})
	}
}

func TestALongTimeOutEndsTheContextOnceTheAttemptHasAWatcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, askedEarly := range []bool{true, false} {
			s := &step{Branch: &Branch{run: &run{worker: new(worker)}}}
			all, e := &s.run.worker.executions, &execution{step: s}
			e.parent, e.began, e.timeout, e.timerCanWait = t.Context(), time.Now(), surelyWatchedAfter, true
			all.add(e)
			if askedEarly {
				e.Done()
			}
			time.Sleep(joinEvery)
			all.watchAll()
			<-e.Done()
			all.returned(e)
			if took := time.Since(e.began); took != surelyWatchedAfter || !errors.Is(e.Err(), context.DeadlineExceeded) {
				t.Errorf("the context ended after %v with %v", took, e.Err())
			}
		}
	})
}
