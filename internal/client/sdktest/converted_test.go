package sdktest_test

import (
	"cmp"
	"sync"
	"testing"

	"keelson.dev/keelson"
)

// billState reads a state that it does not know as open.
type billState string

func (s *billState) UnmarshalText(text []byte) error {
	if *s = billState(text); *s != "paid" {
		*s = "open"
	}
	return nil
}

type remindedBill struct {
	Reminders int
	State     billState
}

func TestAnEnumsFallbackIsNotWrittenBack(t *testing.T) {
	const stored = `{"Reminders":0,"State":"refunded"}`
	f, bills, texts := newFixture(t, inMemory), keelson.NewKeys[remindedBill]("bills/"), keelson.NewKeys[string]("bills/")
	f.ok(texts.Put(f.ctx, f.client, "a", stored))
	var writers sync.WaitGroup
	errs := make([]error, 20)
	for i := range errs {
		writers.Go(func() {
			errs[i] = f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
				bill, err := bills.GetTx(tx, "a")
				bill.Reminders++
				return cmp.Or(err, bills.PutTx(tx, "a", bill))
			})
		})
	}
	writers.Wait()
	f.ok(cmp.Or(errs...))
	read, err := bills.Lookup(f.ctx, f.client, "a")
	f.ok(err)
	read.Value.Reminders++
	f.ok(errorOf(bills.Swap(f.ctx, f.client, "a", read.Version, read.Value)))
	f.gives(`{"Reminders":21,"State":"refunded"}`)(texts.Get(f.ctx, f.client, "a"))

	loop, raw := keelson.NewWorkflow[remindedBill, int]("remind"), keelson.NewWorkflow[[]byte, int]("remind")
	serveQuietly(f, loop, func(_ *keelson.Run, bill remindedBill) (int, error) {
		if bill.Reminders++; bill.Reminders < 3 {
			return 0, loop.ContinueAsNew(bill)
		}
		return 1, nil
	}, keelson.HandleOptions{})
	f.ok(errorOf(raw.Start(f.ctx, f.client, "r", []byte(stored))))
	f.gives(1)(raw.Await(f.ctx, f.client, "r"))
	history, err := f.client.RunHistory(f.ctx, "r")
	f.gives(`{"Reminders":2,"State":"refunded"}`)(string(history.Input), err)
}
