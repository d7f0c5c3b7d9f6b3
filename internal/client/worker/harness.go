package worker

import (
	"context"
	"sync"
)

// Harness is how package keelsontest reaches into a client and its workers, without the SDK
// exporting anything for it. Under a harness no run waits in memory, so the clock can skip.
type Harness struct {
	// Handling hears of each workflow that a worker is given, of its queue if it has one, and of its code's version.
	Handling func(workflow, queue string, version uint32)
	// BeforeAwait is called before a client waits for a run's end. Its error ends the wait.
	BeforeAwait func(ctx context.Context, runID, uid string) error
	// BeforeAnswer is the same for the outcome of an update. over tells whether that has come.
	BeforeAnswer func(ctx context.Context, runID string, over func() bool) error
	// CrashAtEveryStep drops each run once after each step's code, and once after its record.
	//
	// keelsontest.Options.CrashAtEveryStep says what it gains, why it is off and when to turn it on. See journal/design/worker.md.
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

// moment is where in a step the harness drops a run.
type moment bool

const (
	beforeRecord moment = false
	afterRecord  moment = true
)

// replayedSteps bounds the steps after which any harness replays a run, since the cost grows with their square.
const replayedSteps = 100

// drops tells whether the run is lost at a moment of a step. Any harness has it replayed after each step of its main line, which
// repeats no step's code. In a branch it would, since another may be in the middle of a call.
func (h *Harness) drops(s *step, when moment) bool {
	return h != nil && (h.CrashAtEveryStep || when == afterRecord && s.path == "" && s.place.Number < replayedSteps)
}

func (r *run) crashPoint(s *step, when moment) {
	if r.worker.Harness.drops(s, when) {
		point := [...]any{r.Hold.RunId, string(r.Incarnation), PlaceName(&s.place), when}
		if _, again := r.worker.Harness.crashed.LoadOrStore(point, nil); !again {
			r.leave(r.handBack())
		}
	}
}
