package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

var offered = keelson.NewUpdate[int, int]("offer")

// answerOffers selects among an update and so many signals, until it has answered so many updates.
func answerOffers(run *keelson.Run, answers, signals int) (err error) {
	cases := []keelson.Case{offered.Case(func(request keelson.Request[int, int]) error {
		return run.Commit("award", func(tx *keelson.Tx) error {
			return errors.Join(errorOf(keelson.NewCounters("loads/").AddTx(tx, fmt.Sprint(request.Input), 1)), request.AnswerTx(tx, 1))
		})
	})}
	for i := range signals {
		cases = append(cases, keelson.NewSignal[string](fmt.Sprint("signal-", i)).Case(errors.New))
	}
	for ; answers > 0 && err == nil; answers-- {
		err = keelson.Select(run, "offers", cases...)
	}
	return err
}

// raceWaits has one branch end at once, and so many others wait.
func raceWaits(run *keelson.Run, losers int) error {
	branches := []func(*keelson.Run) error{func(run *keelson.Run) error { return keelson.Sleep(run, "nap", 0) }}
	for range losers {
		branches = append(branches, func(run *keelson.Run) error { return errorOf(offered.Wait(run, keelson.Forever)) })
	}
	return errorOf(keelson.Race(run, "race", branches...))
}

// BenchmarkSelect times runs on three nodes, from the start until all callers have their answers and the run has ended.
func BenchmarkSelect(b *testing.B) {
	type shape struct{ Runs, Callers, Answers, Signals, Losers int }
	client, err := keelson.Connect(b.Context(), keelson.Options{Addr: nodetest.Start(b, threePartitions).Addrs[0]})
	if err != nil {
		b.Fatal(err)
	}
	defer client.Close()
	flow, w := keelson.NewWorkflow[shape, int]("flow"), keelson.NewWorker(client)
	flow.Handle(w, func(run *keelson.Run, s shape) (int, error) {
		if s.Losers > 0 {
			return 0, raceWaits(run, s.Losers)
		}
		return 0, answerOffers(run, s.Answers, s.Signals)
	})
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	go func() { _ = w.Run(ctx) }()
	var ids atomic.Int64
	play := func(s shape) error {
		id := fmt.Sprint("run-", ids.Add(1))
		_, err := flow.Start(ctx, client, id, s)
		var answered, refused atomic.Int64
		var callers sync.WaitGroup
		for i := range s.Callers {
			callers.Go(func() {
				n, err := offered.Ask(ctx, client, id, i)
				if answered.Add(int64(n)); errors.Is(err, keelson.ErrRunEnded) && errors.Is(err, keelson.ErrNotApplied) {
					refused.Add(1)
				}
			})
		}
		if callers.Wait(); int(answered.Load()) != s.Answers || int(refused.Load()) != s.Callers-s.Answers {
			return fmt.Errorf("%d were answered, and %d refused", answered.Load(), refused.Load())
		}
		return errors.Join(err, errorOf(flow.Await(ctx, client, id)))
	}
	for _, s := range []shape{
		{1, 5, 1, 4, 0}, {1, 50, 1, 4, 0}, {1, 5, 1, 49, 0}, {200, 5, 1, 4, 0}, {2000, 5, 1, 4, 0},
		{1, 100, 100, 4, 0}, {1, 1000, 1000, 4, 0}, {1, 0, 0, 0, 4}, {1, 0, 0, 0, 49},
	} {
		b.Run(fmt.Sprintf("%+v", s), func(b *testing.B) {
			for b.Loop() {
				var runs sync.WaitGroup
				for range s.Runs {
					runs.Go(func() {
						if err := play(s); err != nil {
							b.Error(err)
						}
					})
				}
				runs.Wait()
			}
		})
	}
}
