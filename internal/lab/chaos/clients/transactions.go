package clients

import (
	"context"
	"strconv"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// counts holds, under a stream's own name, how many records tally has appended to it.
var counts = keelson.NewKeys[uint64]("count/")

// tally reads a stream's count, raises it, and appends a record. Its result is the count that it read,
// which is the record's offset only if every tally was atomic, applied once, and read the latest count.
func tally(tx *keelson.Tx, stream, value string) (uint64, error) {
	count, err := counts.LookupTx(tx, stream)
	if err == nil {
		err = counts.PutTx(tx, stream, count.Value+1)
	}
	if err != nil {
		return 0, err
	}
	_, err = streams.AppendTx(tx, stream, value)
	return count.Value, err
}

// Transactions contend to tally a few streams, and compare each with its count.
func Transactions(_ context.Context, l *Load) (Finish, error) {
	names := routed("tally", 3)
	l.write(len(l.sessions), 30*time.Millisecond, func(a *actor) {
		name := a.pick(names)
		if a.oneIn(3) {
			a.try(history.Op{Kind: history.Tally, Name: name}, a.compareTally)
			return
		}
		a.try(history.Op{Kind: history.Append, Name: name, Values: []string{a.token()}}, func(ctx context.Context, op *history.Op) error {
			return a.client.Transact(ctx, func(tx *keelson.Tx) (err error) {
				op.Number, err = tally(tx, name, op.Values[0])
				op.Expect = strconv.FormatUint(op.Number, 10)
				return err
			})
		})
	})
	return func(ctx context.Context) error { return l.seal(ctx, names) }, nil
}

func (a *actor) compareTally(ctx context.Context, op *history.Op) error {
	return a.client.Transact(ctx, func(tx *keelson.Tx) error {
		count, err := counts.LookupTx(tx, op.Name)
		op.Expect = strconv.FormatUint(count.Value, 10)
		if err == nil {
			op.Number, err = streams.EndTx(tx, op.Name)
		}
		return err
	})
}
