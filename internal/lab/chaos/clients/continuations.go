package clients

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson"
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

// Continuations starts workflows that continue as new, and contend for the same streams. It needs workers: see RunWorker.
func Continuations(_ context.Context, l *Load) (Finish, error) {
	stops := routed("stop", 2)
	var tours begun[tour]
	l.write(4, 300*time.Millisecond, func(a *actor) {
		t := tour{Token: a.token(), Stops: []string{a.pick(stops), a.pick(stops), a.pick(stops)}}
		a.insist(func(ctx context.Context) error {
			_, err := rounds.Start(ctx, a.client, t.Token, t, keelson.StartOptions{})
			return err
		})
		tours.add(t)
	})
	return func(ctx context.Context) error {
		if err := tours.audit(ctx, l, (*actor).auditTour); err != nil {
			return err
		}
		return l.seal(ctx, stops)
	}, nil
}

func (a *actor) auditTour(ctx context.Context, t tour) error {
	if _, err := a.awaitEnd(ctx, t.Token); err != nil {
		return err
	}
	effects, err := rounds.Await(ctx, a.awaiter(), t.Token)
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
