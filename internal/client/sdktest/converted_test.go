package sdktest_test

import (
	"cmp"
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
	remind := func(bills keelson.Keys[remindedBill]) error {
		return f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
			bill, err := bills.GetTx(tx, "a")
			bill.Reminders++
			return cmp.Or(err, bills.PutTx(tx, "a", bill))
		})
	}
	f.fails(remind(bills), keelson.ErrInvalid)
	read, err := bills.Lookup(f.ctx, f.client, "a")
	f.ok(err)
	f.fails(errorOf(bills.Swap(f.ctx, f.client, "a", read.Version, read.Value)), keelson.ErrInvalid)
	f.fails(errorOf(bills.SwapValue(f.ctx, f.client, "a", read.Value, read.Value)), keelson.ErrInvalid)
	f.gives(stored)(texts.Get(f.ctx, f.client, "a"))
	f.ok(remind(bills.Dropping("State")))
	f.gives(`{"Reminders":1,"State":"open"}`)(texts.Get(f.ctx, f.client, "a"))

	f.ok(bills.Put(f.ctx, f.client, "a", remindedBill{})) // The type reads its own zero as open.
	f.ok(remind(bills))

	loop, raw := keelson.NewWorkflow[remindedBill, int]("remind"), keelson.NewWorkflow[[]byte, int]("remind")
	serveQuietly(f, loop, func(_ *keelson.Run, bill remindedBill) (int, error) {
		if bill.Reminders++; bill.Reminders < 3 {
			return 0, loop.ContinueAsNew(bill)
		}
		return 1, nil
	}, keelson.HandleOptions{})
	f.gives(1)(loop.Execute(f.ctx, f.client, "own", remindedBill{}))
	f.ok(errorOf(raw.Start(f.ctx, f.client, "r", []byte(stored))))
	f.fails(f.endedOrBlocked("r").Err, keelson.ErrMismatch)
}

func TestASwapByValueTakesAnySpellingAndErasesNoField(t *testing.T) {
	type truck struct {
		Free int
		Rest keelson.Rest `json:",embed"`
	}
	f, trucks, texts := newFixture(t, inMemory), keelson.NewKeys[truck](""), keelson.NewKeys[string]("")
	for _, swap := range []func(old truck) error{
		func(old truck) error { return errorOf(trucks.SwapValue(f.ctx, f.client, "t", old, truck{Free: 9})) },
		func(old truck) error {
			return f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return errorOf(trucks.SwapValueTx(tx, "t", old, truck{Free: 9})) })
		},
	} {
		for _, stored := range []string{`{"Axles":3,"Free":10}`, `{"Free":10,"Axles":3}`} {
			f.ok(texts.Put(f.ctx, f.client, "t", stored))
			old, err := trucks.Get(f.ctx, f.client, "t")
			f.ok(err)
			f.ok(swap(old))
			f.fails(swap(old), keelson.ErrConflict)
			f.gives(`{"Free":9,"Axles":3}`)(texts.Get(f.ctx, f.client, "t"))
		}
	}
}
