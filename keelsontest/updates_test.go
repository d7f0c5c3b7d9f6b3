package keelsontest_test

import (
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

var (
	deposit      = keelson.NewUpdate[int, int]("deposit")
	savings      = keelson.NewCounters("savings/")
	errOverdrawn = keelson.NewError("overdrawn", "the account would be overdrawn")
)

func TestAnUpdateIsAnsweredOnceAcrossGenerationsAndAfterTheEnd(t *testing.T) {
	bothWays(t, func(t *testing.T, env *keelsontest.Env) {
		ctx := t.Context()
		napper.Handle(env.Worker, func(run *keelson.Run, total int) (int, error) {
			request, err := deposit.Wait(run, 2*time.Hour)
			if err != nil {
				return total, err
			}
			err = run.Commit("book", func(tx *keelson.Tx) error {
				_, err := savings.AddWithinTx(tx, "ada", int64(request.Input), 0, 100)
				return errors.Join(err, request.AnswerTx(tx, total+request.Input))
			})
			if err == nil {
				total += request.Input
			} else if err := request.Reject(run, errOverdrawn); err != nil {
				return 0, err
			}
			if err := keelson.Sleep(run, "nap", time.Hour); err != nil { // The next update comes meanwhile.
				return 0, err
			}
			return 0, napper.ContinueAsNew(total)
		})
		ask := func(id string, n, total int) {
			t.Helper()
			got, err := deposit.Ask(ctx, env.Client, "r", n, keelson.UpdateOptions{ID: id, Start: napper.NewRun(0)})
			check(t, err)
			want(t, "the answer", got, total)
		}
		for range 2 {
			ask("a", 5, 5)
			matches(t, errorOf(deposit.Ask(ctx, env.Client, "r", -6, keelson.UpdateOptions{ID: "b"})), errOverdrawn)
			ask("c", 7, 12)
			ask("a", 5, 5)
			matches(t, errorOf(deposit.Ask(ctx, env.Client, "r", 6, keelson.UpdateOptions{ID: "a"})), keelson.ErrIdempotencyMismatch)
			matches(t, errorOf(napper.Await(ctx, env.Client, "r")), keelson.ErrTimeout)
		}
		saved, err := savings.Get(ctx, env.Client, "ada")
		check(t, err)
		want(t, "the savings", saved, 12)
		matches(t, errorOf(deposit.Ask(ctx, env.Client, "r", 1)), keelson.ErrRunEnded, keelson.ErrNotApplied)
		matches(t, errorOf(deposit.Ask(ctx, env.Client, "nobody", 1)), keelson.ErrNotFound, keelson.ErrNotApplied)
	})
}
