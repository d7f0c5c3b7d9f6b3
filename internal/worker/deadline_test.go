package worker

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAContextThatIsDerivedFromAnAttemptsSaysWhyThatHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, want := range []error{context.DeadlineExceeded, context.Canceled} {
			parent, stop := context.WithCancel(t.Context())
			clock := &attemptClock{parent: parent, began: time.Now(), timeout: time.Minute}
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
