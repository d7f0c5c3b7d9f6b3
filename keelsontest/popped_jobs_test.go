package keelsontest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/keelsontest"
)

func TestEachPoppedJobMayHaveABranchThatAcksIt(t *testing.T) {
	t.Parallel()
	env := keelsontest.New(t, keelsontest.Options{CrashAtEveryStep: true})
	parcels, round := keelson.NewQueue[int]("parcels"), keelson.NewWorkflow[int, int]("round")
	deliver := func(run *keelson.Run, popped keelson.Pending[keelson.Job[int]]) error {
		job, err := popped.Get()
		return errors.Join(err, keelson.Sleep(run, "drive", time.Duration(job.Payload)*time.Second),
			run.Call("deliver", func(context.Context, string) error { return nil }), run.Commit("ack", job.AckTx))
	}
	round.Handle(env.Worker, func(run *keelson.Run, count int) (int, error) {
		popped, err := keelson.Commit(run, "load", func(tx *keelson.Tx) (all []keelson.Pending[keelson.Job[int]], _ error) {
			for range count {
				one, _ := parcels.PopTx(tx, keelson.PopOptions{Route: "depot", Lease: time.Hour})
				all = append(all, one)
			}
			return all, nil
		})
		var branches []func(*keelson.Run) error
		for _, one := range popped {
			branches = append(branches, func(run *keelson.Run) error { return deliver(run, one) })
		}
		return len(branches), errors.Join(err, keelson.Parallel(run, "all", branches...))
	})
	for i := range 3 {
		check(t, errorOf(parcels.Push(t.Context(), env.Client, i, keelson.PushOptions{Route: "depot"})))
	}
	delivered, err := round.Execute(t.Context(), env.Client, "r", 3)
	check(t, err)
	want(t, "deliveries", delivered, 3)
}
