package load

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	keys    = keelson.NewKeys[string]("")
	numbers = keelson.NewCounters("")
	streams = keelson.NewStreams[string]("")
)

// attempts keeps the jobs of other queues than the doomed one from becoming dead letters.
func attempts(queue string) int {
	if queue == record.DoomedQueue {
		return record.Attempts
	}
	return 1 << 20
}

// sdkDoor sends operations through the Go SDK.
type sdkDoor struct{ *keelson.Client }

func (d sdkDoor) send(ctx context.Context, op *record.Op) (err error) {
	switch op.Kind {
	case record.Get, record.StaleGet:
		entry, err := keys.Lookup(ctx, d.Client, op.Name, keelson.GetOptions{Stale: op.Kind == record.StaleGet})
		op.Value, op.Number = entry.Value, int64(entry.Version)
		return err
	case record.Put:
		if op.Span == 0 {
			return keys.Put(ctx, d.Client, op.Name, op.Value)
		}
		return keys.WithTTL(op.Span).Put(ctx, d.Client, op.Name, op.Value)
	case record.Swap:
		_, err := keys.SwapValue(ctx, d.Client, op.Name, op.Key, op.Value)
		return err
	case record.Delete:
		return keys.Delete(ctx, d.Client, op.Name)
	case record.Add:
		op.Number, err = numbers.Add(ctx, d.Client, op.Name, 1, keelson.WriteOptions{IdempotencyKey: op.Key})
		return err
	case record.Scan:
		return d.scan(ctx, op)
	case record.Append:
		var values []string
		for _, item := range op.Items {
			values = append(values, item.Value)
		}
		first, err := streams.Append(ctx, d.Client, op.Name, values)
		op.Number = int64(first)
		return err
	case record.Read:
		return d.read(ctx, op)
	case record.Start:
		started, err := keelson.NewWorkflow[string, string](op.Key).Start(ctx, d.Client, op.Name, op.Value, keelson.StartOptions{})
		op.Number = oneIf(started.Created)
		return err
	case record.Signal:
		accepted, err := answer.Send(ctx, d.Client, op.Name, op.Value, keelson.SignalOptions{Key: op.Value, BeforeStart: true})
		op.Number = oneIf(accepted)
		return err
	}
	return d.sendToQueue(ctx, op)
}

func (d sdkDoor) sendToQueue(ctx context.Context, op *record.Op) error {
	queue, lease := keelson.NewQueue[string](op.Name), keelson.Lease(op.Key)
	switch op.Kind {
	case record.Push:
		opts := keelson.PushOptions{Delay: op.Span, MaxAttempts: attempts(op.Name), FairnessKey: op.Key}
		switch op.Name {
		case record.OrderedQueue:
			opts.OrderKey = op.Key
		case record.ReceiptQueue:
			opts.Route = receiptRoute
		case record.TxQueue:
			opts.Route = record.TxQueue
		}
		_, err := queue.Push(ctx, d.Client, op.Value, opts)
		return err
	case record.Pop:
		job, err := queue.Pop(ctx, d.Client, keelson.PopOptions{Lease: op.Span})
		op.Value, op.Key, op.Number = job.Payload, string(job.Lease), int64(job.FencingToken)
		return err
	case record.Ack:
		return lease.Ack(ctx, d.Client)
	case record.Extend:
		return lease.Extend(ctx, d.Client, op.Span)
	case record.Release:
		return lease.ReleaseAfter(ctx, d.Client, nil, 0)
	}
	panic(fmt.Sprintf("the SDK's door has no %s", op.Kind))
}

func (d sdkDoor) scan(ctx context.Context, op *record.Op) error {
	for entry, err := range keys.Scan(ctx, d.Client, keelson.ScanOptions{Prefix: op.Name}) {
		if err != nil {
			return err
		}
		op.Items = append(op.Items, record.Item{Name: entry.Key, Value: entry.Value, Number: int64(entry.Version)})
	}
	return nil
}

func (d sdkDoor) read(ctx context.Context, op *record.Op) error {
	options := keelson.ReadOptions{Offset: new(uint64(op.Number))}
	if epoch, err := strconv.ParseUint(op.Key, 10, 64); err == nil {
		options.Epoch, options.Provenance = &epoch, op.Value
	}
	for r, err := range streams.Read(ctx, d.Client, op.Name, options) {
		if err != nil {
			return err
		}
		op.Items = append(op.Items, record.Item{Value: r.Value, Number: int64(r.Offset)})
	}
	return nil
}

// classify notes what an error of either door says about its request.
func classify(op *record.Op, err error) {
	op.Outcome = record.OK
	if err == nil {
		return
	}
	op.Outcome, op.Error = record.Unknown, err.Error()
	if refusal, ok := errors.AsType[*keelson.Error](err); ok {
		op.Code = refusal.Code
	}
	switch notApplied := errors.Is(err, keelson.ErrNotApplied); {
	case notApplied == errors.Is(err, keelson.ErrOutcomeUnknown), errors.Is(err, keelson.ErrConflict) && op.Code != "conflict":
		op.Code = record.Unclassified
	case notApplied:
		op.Outcome = record.NotApplied
	}
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
