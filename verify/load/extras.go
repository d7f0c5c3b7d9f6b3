package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/verify/record"
)

// extras are the experiments that can be left out. Most are the kind of request that once showed a bug.
var extras = map[string]func(*Load){
	"causes":           func(l *Load) { l.repeat(l.writers, 2, 40*time.Millisecond, writeUntilAnotherFails) },
	"expiries":         func(l *Load) { l.repeat(l.writers, 40, 100*time.Millisecond, readAKeyAfterItsTime) },
	"twin-routes":      (*Load).startTwins,
	"empty-conditions": func(l *Load) { l.repeat(l.writers, 1, 300*time.Millisecond, sendAnEmptyCondition) },
	"lone-discards":    func(l *Load) { l.repeat(l.writers, 1, 300*time.Millisecond, discardWithoutAnID) },

	"pops-in-transactions": (*Load).startPopsInTransactions,
	"large-pops":           func(l *Load) { l.repeat(l.writers, 1, 10*time.Second, popLargeJobs) },

	"grpc":           (*Load).startGRPC,
	"unknown-fields": (*Load).startUnknownFields,
	"command-line":   (*Load).startCommandLine,

	"branch-versions": (*Load).startInvoices,
	"steps-elsewhere": (*Load).startTrips,
	"rushes":          func(l *Load) { l.repeat(l.writers, 1, 5*time.Second, startARush) },
	"refunds":         func(l *Load) { l.repeat(l.writers, 3, 100*time.Millisecond, forkDuringARefund) },
	"late-calls":      func(l *Load) { l.repeat(l.writers, 2, 100*time.Millisecond, terminateADawdler) },
	"schedules":       func(l *Load) { l.repeat(l.writers, 4, 200*time.Millisecond, planAChime) },
	"restarts":        func(l *Load) { l.repeat(l.writers, 2, 300*time.Millisecond, restartARoamer) },
	"families":        func(l *Load) { l.repeat(l.writers, 4, 200*time.Millisecond, raiseAFamily) },

	"updates":  func(l *Load) { l.repeat(l.writers, 10, 50*time.Millisecond, l.visitADesk) },
	"races":    func(l *Load) { l.repeat(l.writers, 2, 300*time.Millisecond, holdAContest) },
	"searches": (*Load).startSearches,
}

// Extras names them.
func Extras() []string { return slices.Sorted(maps.Keys(extras)) }

// writeUntilAnotherFails has a context that ends because of another request's error, as that of an errgroup does.
func writeUntilAnotherFails(a *actor) {
	cause := []error{&keelson.Error{Code: "conflict"}, &keelson.Error{Code: "unavailable", OutcomeUnknown: true}}[a.IntN(2)]
	delay := a.upTo(4 * time.Millisecond)
	a.try(newEntry(a), time.Second, func(ctx context.Context, op *record.Op) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer time.AfterFunc(delay, func() { cancel(cause) }).Stop()
		return sdkDoor{a.sdk}.send(ctx, op)
	})
}

// readAKeyAfterItsTime is patient, so that its read waits through an outage in which the key's time came.
func readAKeyAfterItsTime(a *actor) {
	key := record.Overdue + a.unique()
	if a.do(record.Op{Kind: record.Put, Name: key, Value: key, Span: time.Second}).Outcome == record.OK {
		time.Sleep(1550*time.Millisecond + a.upTo(300*time.Millisecond))
		a.try(record.Op{Kind: record.Get, Name: key}, 10*time.Second, a.door.send)
	}
}

// startTwins uses each idempotency key on two routes that have the same slot.
func (l *Load) startTwins() {
	twin := func(i int) string { return fmt.Sprintf("%s{twin%d}", record.Counters, i) }
	other := 1
	for api.NameSlot(l.target.Namespace, twin(other)) != api.NameSlot(l.target.Namespace, twin(0)) {
		other++
	}
	l.twins = []string{twin(0), twin(other)}
	l.repeat(l.writers, 2, 200*time.Millisecond, func(a *actor) {
		key := sharedKey()
		for _, counter := range l.twins {
			a.do(record.Op{Kind: record.Add, Name: counter, Key: key})
		}
	})
}

// sendInvalid makes a request that must be refused as invalid.
func (a *actor) sendInvalid(what, method string, body object) {
	a.try(record.Op{Kind: record.Misuse, Name: what, Key: "invalid"}, time.Second, func(ctx context.Context, op *record.Op) error {
		_, err := a.web.call(ctx, op, method, body)
		return err
	})
}

func sendAnEmptyCondition(a *actor) {
	a.sendInvalid("a condition that only names a key", "Transactions/Commit", object{"conditions": []object{{"key": object{"key": record.Stray}}}, "effects": []object{stray}})
}

func discardWithoutAnID(a *actor) {
	a.sendInvalid("a discard with neither an id nor a limit", "Transactions/Commit", object{"effects": []object{{"redrive": object{"queue": "stray", "discard": true}}}})
}

// startPopsInTransactions has a job ready for most pops, so that some are on their way back whenever answers are held up.
func (l *Load) startPopsInTransactions() {
	l.repeat(l.writers, 6, 0, func(a *actor) {
		a.try(record.Op{Kind: record.Push, Name: record.TxQueue, Value: a.unique()}, a.patience(), sdkDoor{a.sdk}.send)
		time.Sleep(a.upTo(300 * time.Millisecond))
		popInATransaction(a)
	})
	l.repeat(l.readers, 1, 200*time.Millisecond, func(a *actor) {
		for popInATransaction(a) {
			time.Sleep(20 * time.Millisecond)
		}
	})
	l.awaitEmpty(record.TxQueue)
}

func popInATransaction(a *actor) (gotAJob bool) {
	pop := a.try(record.Op{Kind: record.Pop, Name: record.TxQueue, Span: lease}, 8*time.Second, func(ctx context.Context, op *record.Op) error {
		var pending keelson.Pending[keelson.Job[string]]
		if err := a.sdk.Transact(ctx, func(tx *keelson.Tx) (err error) {
			pending, err = keelson.NewQueue[string](op.Name).PopTx(tx, keelson.PopOptions{Lease: op.Span, Route: op.Name})
			return err
		}); err != nil {
			return err
		}
		if job, err := pending.Get(); err == nil { // otherwise there was none, or its lease is lost
			op.Value, op.Key, op.Number = job.Payload, string(job.Lease), int64(job.FencingToken)
		}
		return nil
	})
	if pop.Key != "" {
		a.try(under(pop, record.Ack), time.Second, sdkDoor{a.sdk}.send)
	}
	return pop.Key != ""
}

// popLargeJobs takes more in one transaction than an answer has room for, from a queue that nobody else uses.
func popLargeJobs(a *actor) {
	const jobs = 3
	name := "large-" + a.unique()
	queue, options := keelson.NewQueue[string](name), keelson.PopOptions{Route: name}
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	for range jobs {
		if _, err := queue.Push(ctx, a.sdk, strings.Repeat("x", 750<<10), keelson.PushOptions{Route: name}); err != nil {
			return
		}
	}
	a.try(record.Op{Kind: record.PopAll, Name: name}, 8*time.Second, func(ctx context.Context, op *record.Op) error {
		var pops [jobs]keelson.Pending[keelson.Job[string]]
		if err := a.sdk.Transact(ctx, func(tx *keelson.Tx) (err error) {
			for i := 0; i < jobs && err == nil; i++ {
				pops[i], err = queue.PopTx(tx, options)
			}
			return err
		}); err != nil {
			return err
		}
		for _, pop := range pops {
			_, err := pop.Get()
			op.Number += oneIf(errors.Is(err, keelson.ErrNoJob))
		}
		return nil
	})
}
