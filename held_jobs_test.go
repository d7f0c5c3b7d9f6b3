package keelson

import (
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestAPopInATransactionOrAStepGetsPastABacklogUnderANewLimit(t *testing.T) {
	_, client := newTestClient(t)
	ctx, stop := context.WithCancel(t.Context())
	take := func(tx *Tx, queue string) error {
		_, err := NewQueue[int](queue).PopTx(tx, PopOptions{Route: "depot"})
		return errors.Join(err, NewKeys[int]("").PutTx(tx, "depot", 1))
	}
	taker, w, stopped := NewWorkflow[string, int]("taker"), NewWorker(client), make(chan bool)
	taker.Handle(w, func(run *Run, queue string) (int, error) {
		return Commit(run, "take", func(tx *Tx) (int, error) { return 0, take(tx, queue) })
	})
	go func() { stopped <- w.Run(ctx) == nil }()
	defer func() { stop(); <-stopped }()
	for i, runID := range []string{"", "{depot}run", "a", "b"} {
		name := fmt.Sprint("jobs", i)
		jobs := NewQueue[int](name)
		var err error
		for pushed := 0; pushed < 10_000 && err == nil; pushed += 100 {
			err = client.Transact(ctx, func(tx *Tx) (err error) {
				for n := 0; n < 100 && err == nil; n++ {
					_, err = jobs.PushTx(tx, n, PushOptions{Route: "depot"})
				}
				return err
			})
		}
		if err = errors.Join(err, jobs.SetLimit(ctx, client, Limit{Concurrency: 5000})); err != nil {
			t.Fatal(err)
		}
		if runID == "" {
			err = client.Transact(ctx, func(tx *Tx) error { return take(tx, name) })
		} else if _, err = taker.Start(ctx, client, runID, name); err == nil {
			_, err = taker.Await(ctx, client, runID)
		}
		if err != nil {
			t.Errorf("with the run id %q: %v", runID, err)
		}
	}
}
