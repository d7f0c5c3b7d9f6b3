package worker

import (
	"context"
	"sync"
)

// Harness is how package keelsontest reaches into a client and its workers, without the SDK
// exporting anything for it. Under a harness no run waits in memory, so the clock can skip.
type Harness struct {
	// Awaiting is called when a client starts to wait for a run's end, and done when it stops. The
	// wait goes on under the returned context.
	Awaiting func(ctx context.Context, runID string) (_ context.Context, done func())
	// CrashAtEveryStep drops each run once after each step's code, and once after its record.
	CrashAtEveryStep bool

	crashed sync.Map
}

type harnessKey struct{}

// WithHarness makes a context to connect with.
func WithHarness(ctx context.Context, h *Harness) context.Context {
	return context.WithValue(ctx, harnessKey{}, h)
}

// HarnessOf undoes WithHarness, and is otherwise nil.
func HarnessOf(ctx context.Context) *Harness {
	h, _ := ctx.Value(harnessKey{}).(*Harness)
	return h
}

type moment bool

const (
	beforeRecord moment = false
	afterRecord  moment = true
)

func (r *run) crashPoint(s *step, when moment) {
	if h := r.worker.Harness; h != nil && h.CrashAtEveryStep {
		if _, again := h.crashed.LoadOrStore([2]any{s.idempotencyKey(), when}, nil); !again {
			r.leave(r.handBack())
		}
	}
}
