package sdktest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestATransactionEndsBesidePlainPuts(t *testing.T) {
	f, attempts := newFixture(t, nodetest.Options{}), 0
	numbers := keelson.NewKeys[int]("")
	f.ok(numbers.Put(f.ctx, f.client, "k", 0))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		if attempts++; attempts > 60 {
			return errors.New("it has lost every attempt")
		}
		n, err := numbers.GetTx(tx, "k")
		_ = byRival(func() error { // The put may be made to wait.
			brief, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
			defer cancel()
			return numbers.Put(brief, f.client, "k", attempts)
		})
		return errors.Join(err, numbers.PutTx(tx, "k", -n))
	}))
}

// The rival always has time to outwait an ordinary turn.
func TestASlowStepEndsBesideAQuickRival(t *testing.T) {
	f, numbers := newFixture(t, nodetest.Options{}), keelson.NewKeys[int]("")
	rival, _ := f.slowClient()
	add := func(tx *keelson.Tx, n int, meanwhile func()) error {
		entry, err := numbers.GetTx(tx, "{r}/k")
		meanwhile()
		return errors.Join(err, numbers.PutTx(tx, "{r}/k", entry+n))
	}
	f.ok(numbers.Put(f.ctx, f.client, "{r}/k", 0))
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "done", run.Commit("slow", func(tx *keelson.Tx) error {
			return add(tx, 1000, func() {
				_ = byRival(func() error {
					brief, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
					defer cancel()
					return rival.Transact(brief, func(tx *keelson.Tx) error { return add(tx, 1, func() {}) })
				})
			})
		})
	})
	f.background(worker.Run)
	f.gives("done")(courier.Execute(f.ctx, f.client, "r", ""))
	sum, err := numbers.Get(f.ctx, f.client, "{r}/k")
	f.gives(1)(sum/1000, err)
}
