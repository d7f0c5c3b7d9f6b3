package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// tour is the input of a workflow that continues as new after each stop. It carries what the
// histories that it has dropped would have told.
type tour struct {
	Token   string
	Stops   []string
	Effects []effect
}

var rounds = keelson.NewWorkflow[tour, []effect]("rounds")

func (r workerRecord) rounds(run *keelson.Run, t tour) ([]effect, error) {
	stop := len(t.Effects)
	did, err := commitTally(run, fmt.Sprint("stop ", stop), t.Stops[stop], t.Token)
	if err == nil {
		err = r.callStep(run, fmt.Sprint("call ", stop))
	}
	t.Effects = append(t.Effects, did)
	if err != nil || len(t.Effects) == len(t.Stops) {
		return t.Effects, err
	}
	return nil, rounds.ContinueAsNew(t)
}

// Rounds starts workflows that continue as new, and contend for the same streams. It needs workers: see Work.
func Rounds(_ context.Context, l *Load) (func(context.Context) error, error) {
	stops := routed("stop", 2)
	var mu sync.Mutex
	var tours []tour
	l.write(4, 300*time.Millisecond, func(a *actor) {
		t := tour{Token: a.token(), Stops: []string{a.pick(stops), a.pick(stops), a.pick(stops)}}
		a.insist(func(ctx context.Context) error {
			return rounds.Start(a.client.With(ctx), t.Token, t, keelson.StartOptions{}).Err()
		})
		mu.Lock()
		defer mu.Unlock()
		tours = append(tours, t)
	})
	return func(ctx context.Context) error {
		if err := audit(l, tours, func(a *actor, t tour) error { return a.auditTour(ctx, t) }); err != nil {
			return err
		}
		return l.seal(ctx, stops)
	}, nil
}

func (a *actor) auditTour(ctx context.Context, t tour) error {
	if _, err := a.awaitEnd(ctx, t.Token); err != nil {
		return err
	}
	effects, err := rounds.Await(ctx, a.client, t.Token)
	if err != nil {
		return fmt.Errorf("run %s: %w", t.Token, err)
	}
	if !slices.EqualFunc(effects, t.Stops, func(e effect, stop string) bool { return e.Stream == stop }) {
		return fmt.Errorf("run %s was sent to %v, and did %v", t.Token, t.Stops, effects)
	}
	for _, e := range effects {
		a.note(e.op())
	}
	return nil
}

func (e effect) op() history.Op {
	return history.Op{Kind: history.Effect, Name: e.Stream, Values: []string{e.Value}, Expect: e.Offset}
}
