package load

import (
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

const receiptRoute = "receipts"

// startReceipts tries the two ways to apply a transaction once among many processes.
func (l *Load) startReceipts(context.Context) error {
	l.repeat(l.writers, 3, 80*time.Millisecond, transactOnce)
	l.repeat(l.writers, 1, 100*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Push, Name: record.ReceiptQueue, Value: a.unique()})
	})
	l.repeat(l.readers, 6, 10*time.Millisecond, ackInATransaction)
	l.awaitEmpty(record.ReceiptQueue)
	return nil
}

func transactOnce(a *actor) {
	op := record.Op{Kind: record.Once, Name: record.Receipts, Value: record.Receipts + sharedKey()}
	a.try(op, a.patience(), func(ctx context.Context, op *record.Op) error {
		applied, err := a.sdk.TransactOnce(ctx, op.Value, func(tx *keelson.Tx) error {
			_, err := streams.AppendTx(tx, op.Name, op.Value)
			return err
		})
		op.Number = oneIf(applied)
		return err
	})
}

// sharedKey is the same for all actors at about the same time.
func sharedKey() string { return fmt.Sprint(int64(record.Now() / (200 * time.Millisecond))) }

func ackInATransaction(a *actor) {
	job, ok := a.pop(record.ReceiptQueue)
	if !ok {
		return
	} else if a.IntN(8) == 0 {
		time.Sleep(a.upTo(2 * lease))
	}
	a.try(under(job, record.Ack), a.patience(), func(ctx context.Context, op *record.Op) error {
		return a.sdk.Transact(ctx, func(tx *keelson.Tx) error {
			if _, err := streams.AppendTx(tx, record.Receipts, op.Value); err != nil {
				return err
			}
			return keelson.Lease(op.Key).AckTx(tx)
		})
	})
}
