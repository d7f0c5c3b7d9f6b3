package load

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var sale = keelson.NewWorkflow[string, string](record.Sale)

func (l *Load) startSales(context.Context) error {
	l.repeat(l.writers, 4, 120*time.Millisecond, func(a *actor) {
		a.do(record.Op{Kind: record.Start, Name: "sale-" + a.unique(), Key: record.Sale})
	})
	return nil
}

// sale is the code of all versions, of which a worker knows its own and those before. Version 1 puts a call
// in front of the first, and a branch in front of the others. Version 2 puts a call in front of one with the
// same name, and takes another out. So each version asks in two places, and must get the same answer in both.
func (w worker) sale(run *keelson.Run, _ string) (string, error) {
	since := func(version uint32) bool { return w.version >= version && run.VersionAtLeast(version) }
	branch := func(purpose string) func(*keelson.Run) error {
		return func(run *keelson.Run) error { return w.callFor(run, purpose, purpose) }
	}
	var errs []error // nothing makes a step of a sale fail, so there is no need to stop at one that does
	if since(1) {
		errs = append(errs, w.callFor(run, record.Insure, record.Insure))
	}
	errs = append(errs, w.callFor(run, record.Pay, record.Pay))
	if crc32.ChecksumIEEE([]byte(run.ID()))%2 == 0 {
		errs = append(errs, w.notify(run, 100*time.Millisecond))
	} else { // The question comes in a branch, after a wait that is long enough for another worker to take the run over.
		errs = append(errs, keelson.Parallel(run, "tell", func(run *keelson.Run) error { return w.notify(run, 300*time.Millisecond) }))
	}
	branches := []func(*keelson.Run) error{branch(record.Weigh), branch(record.Pack), branch(record.Label)}
	if !since(1) {
		branches = branches[1:]
	}
	errs = append(errs, keelson.Parallel(run, "ship", branches...))
	if !since(2) {
		errs = append(errs, w.callFor(run, record.Fax, record.Fax))
	}
	return "", errors.Join(append(errs, w.callFor(run, record.Settle, record.Settle))...)
}

func (w worker) notify(run *keelson.Run, after time.Duration) error {
	err := keelson.Sleep(run, record.Nap, after)
	if w.version >= 2 && run.VersionAtLeast(2) {
		err = errors.Join(err, w.callFor(run, record.Notify, record.Warn))
	}
	return errors.Join(err, w.callFor(run, record.Notify, record.Notify))
}

// callFor stands for an outside service that acts once for each key. It is slow, so that many calls are
// under way whenever a worker is stopped, and it often acts and then reports an error.
func (w worker) callFor(run *keelson.Run, step, purpose string) error {
	_, err := keelson.Call(run, step, func(ctx context.Context, key string) (string, error) {
		w.log.Note(record.Op{Kind: record.Called, Client: w.name, Name: run.ID(), Key: purpose, Value: key, Number: int64(w.version)})
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(rand.N(400 * time.Millisecond)):
		}
		if rand.N(5) == 0 {
			return "", errors.New("the outside service's answer is lost")
		}
		return purpose + ":" + key, nil
	})
	return err
}
