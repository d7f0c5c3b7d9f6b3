package sdktest_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A step's Tx keeps to one route, so it reads another route's key through the Client, and writes it through the outbox.
// Either the step is refused, as it is without the outbox, or no write is undone.
func TestAStepCannotUndoAnothersWriteThroughItsOutbox(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	orders, balances := keelson.NewKeys[string]("orders/"), keelson.NewKeys[int]("balances/")
	pay := keelson.NewWorkflow[int, string]("pay")
	f.ok(balances.Put(f.ctx, f.client, "{acme}", 100))
	worker, deposited := keelson.NewWorker(f.client), false
	pay.Handle(worker, func(run *keelson.Run, price int) (string, error) {
		return "", run.Commit("pay", func(tx *keelson.Tx) error {
			balance, err := balances.Get(tx.Context(), f.client, "{acme}")
			if err != nil {
				return err
			}
			if !deposited {
				deposited = true
				if err := byRival(func() error { return balances.Put(f.ctx, f.client, "{acme}", 1100) }); err != nil {
					return err
				}
			}
			if err := orders.PutTx(tx, "{o1}", "paid"); err != nil {
				return err
			}
			return balances.PutTx(tx.Outbox(), "{acme}", balance-price)
		})
	})
	f.background(worker.Run)

	f.ok(errorOf(pay.Start(f.ctx, f.client, "{o1}", 30)))
	info := f.blockedOrEnded("{o1}")
	if balance, err := balances.Get(f.ctx, f.client, "{acme}"); err != nil || balance < 1000 {
		t.Errorf("the run is %s, and the balance is %d: the deposit of 1000 is gone (%v)", info.Status, balance, err)
	}
}

// The commit checks the read, but the write comes later, and would undo any in between.
func TestAStepCannotOverwriteThroughItsOutboxWhatItsTxHasRead(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	balances, pay := keelson.NewKeys[int]("balances/"), keelson.NewWorkflow[int, string]("pay")
	f.ok(balances.Put(f.ctx, f.client, "{acme}", 100))
	worker := keelson.NewWorker(f.client)
	pay.Handle(worker, func(run *keelson.Run, price int) (string, error) {
		return "", run.Commit("pay", func(tx *keelson.Tx) error {
			balance, _ := balances.GetTx(tx, "{acme}")
			return balances.PutTx(tx.Outbox(), "{acme}", balance-price)
		})
	})
	f.background(worker.Run)
	f.ok(errorOf(pay.Start(f.ctx, f.client, "{o1}", 30)))
	f.fails(f.blockedOrEnded("{o1}").Err, keelson.ErrPanic)
}
