package sdktest_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestASignalsKeyIsRefusedForAnotherPayload(t *testing.T) {
	bare := newFixture(t, nodetest.Options{})
	invoice, paid := keelson.NewWorkflow[int, int]("invoice"), keelson.NewSignal[int]("paid")
	send := func(f fixture, amount int) (bool, error) {
		return paid.Send(f.ctx, f.client, "i1", amount, keelson.SignalOptions{Key: "order-1"})
	}
	plain, sealed := bare.in("plain"), bare.encoding(keyring(1))
	for _, senders := range [][2]fixture{{plain, plain}, {sealed, bare.encoding(keyring(1, 2))}} {
		f, repeater := senders[0], senders[1]
		repeat := func() {
			f.gives(false)(send(repeater, 10))
			f.fails(errorOf(send(repeater, 20)), keelson.ErrIdempotencyMismatch)
		}
		f.ok(errorOf(invoice.Start(f.ctx, f.client, "i1", 0)))
		f.gives(true)(send(f, 10))
		repeat()
		worker := keelson.NewWorker(f.client)
		invoice.Handle(worker, func(run *keelson.Run, _ int) (int, error) { return paid.Wait(run, keelson.Forever) })
		f.background(worker.Run)
		f.gives(10)(invoice.Await(f.ctx, f.client, "i1"))
		repeat()
	}
	bare.gives(false)(send(bare, 10)) // Plain bytes cannot be compared with a digest.
}
