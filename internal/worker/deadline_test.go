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
