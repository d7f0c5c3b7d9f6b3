package scope

import (
	"context"
	"errors"
	"sync"
	"testing"
)

func TestAScopeEndsAllWithinItAndNothingAroundIt(t *testing.T) {
	var outer, middle, inner, late Scope
	outer.Begin(context.WithValue(t.Context(), t, "value"), nil)
	middle.Begin(&outer, &outer)
	inner.Begin(&middle, &middle)
	derived, cancel := context.WithCancel(&inner)
	defer cancel()
	stop := context.AfterFunc(&inner, func() { t.Error("a function was called after it had been stopped") })
	stop()

	middle.End(context.DeadlineExceeded)
	inner.End(context.Canceled)
	late.Begin(&middle, &middle)
	for _, ctx := range []context.Context{&middle, &inner, &late, derived} {
		if <-ctx.Done(); !errors.Is(ctx.Err(), context.DeadlineExceeded) || !errors.Is(context.Cause(ctx), ctx.Err()) || ctx.Value(t) != "value" {
			t.Errorf("a context has ended with %v because of %v, and has the value %v", ctx.Err(), context.Cause(ctx), ctx.Value(t))
		}
	}
	if outer.Err() != nil || outer.watches != nil {
		t.Errorf("the outer scope has the error %v and the watches %v", outer.Err(), outer.watches)
	}
}

func TestScopesComeAndGoWhileTheirParentEnds(t *testing.T) {
	var parent Scope
	parent.Begin(t.Context(), nil)
	var all sync.WaitGroup
	for i := range 100 {
		all.Go(func() {
			var s Scope
			s.Begin(&parent, &parent)
			if i == 51 {
				parent.End(context.Canceled)
			} else if i%2 == 0 {
				s.End(context.Canceled)
			}
			<-s.Done()
		})
	}
	if all.Wait(); parent.watches != nil {
		t.Error("a watch is left")
	}
}
