//go:build open

package sdktest_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestCountsThatFallTogetherAreNotTakenForAMove(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	type stock map[string]struct{ N int }
	version, err := asStored.Swap(f.ctx, f.client, "k", 0, `{"a":{"N":5,"X":1},"b":{"N":4,"X":2}}`)
	f.ok(err)
	f.ok(errorOf(keelson.NewKeys[stock]("").Swap(f.ctx, f.client, "k", version, stock{"a": {4}, "b": {3}})))
}

func TestARenamedFieldDoesNotReadAsZero(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(asStored.Put(f.ctx, f.client, "k", `{"Balance":5}`))
	account, err := keelson.NewKeys[struct{ Cents int }]("").Get(f.ctx, f.client, "k")
	f.gives(false)(err == nil && account.Cents == 0, nil)
}

func TestATransactionEndsBesidePlainPuts(t *testing.T) {
	f, attempts := newFixture(t, nodetest.Options{}), 0
	numbers := keelson.NewKeys[int]("")
	f.ok(numbers.Put(f.ctx, f.client, "k", 0))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		if attempts++; attempts > 20 {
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

func TestNoCallActsAfterItsRunsTerminateHasReturned(t *testing.T) {
	f, acted := newFixture(t, nodetest.Options{}), make(chan bool, 1)
	worker := keelson.NewWorker(f.client)
	courier.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Call("charge", func(ctx context.Context, _ string) error {
			// This stands for a worker that is held up between its last check and the call's first act.
			err := byRival(func() error { return f.client.TerminateRun(f.ctx, "r", "fraud") })
			acted <- err == nil && ctx.Err() == nil
			return nil
		})
	})
	f.background(worker.Run)
	f.ok(errorOf(courier.Start(f.ctx, f.client, "r", "")))
	f.gives(false)(received(f, acted), nil)
}

func TestAStructThatIsAssignedOverAnotherInheritsNoField(t *testing.T) {
	type place struct{ Lat, Lon int }
	f, trips := newFixture(t, inMemory), keelson.NewKeys[struct{ From, To place }]("")
	f.ok(asStored.Put(f.ctx, f.client, "k", `{"From":{"Lat":1,"Lon":2,"City":"Oslo"},"To":{"Lat":3,"Lon":4,"City":"Rome"}}`))
	if err := f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		trip, err := trips.GetTx(tx, "k")
		trip.From = trip.To
		return errors.Join(err, trips.PutTx(tx, "k", trip))
	}); !errors.Is(err, keelson.ErrInvalid) {
		f.gives(`{"From":{"Lat":3,"Lon":4,"City":"Rome"},"To":{"Lat":3,"Lon":4,"City":"Rome"}}`)(asStored.Get(f.ctx, f.client, "k"))
	}
}

func TestAClientWithACodecDoesNotBelieveAPlantedValue(t *testing.T) {
	f := newFixture(t, inMemory)
	owner := f.encoding(keyring(1))
	f.ok(asStored.Put(f.ctx, owner.client, "payee", "Ada"))
	f.ok(asStored.Put(f.ctx, f.client, "payee", "Eve"))
	f.fails(errorOf(asStored.Get(f.ctx, owner.client, "payee")), keelson.ErrCodec)
}

func TestOlderCodeWithAVersionLosesNoFieldOfAFirstInput(t *testing.T) {
	type wages []struct{ Cents int }
	f, payroll := newFixture(t, inMemory), keelson.NewWorkflow[wages, int]("payroll")
	worker := keelson.NewWorker(f.client)
	payroll.Handle(worker, func(_ *keelson.Run, left wages) (int, error) {
		if len(left) > 1 {
			return 0, payroll.ContinueAsNew(left[1:])
		}
		return 0, nil
	}, keelson.HandleOptions{Version: 1})
	f.background(worker.Run)
	f.ok(errorOf(keelson.NewWorkflow[[]byte, int]("payroll").Start(f.ctx, f.client, "r", []byte(`[{"Cents":1},{"Cents":2,"Bonus":5}]`))))
	f.blockedOrEnded("r")
	if history, err := f.client.RunHistory(f.ctx, "r"); !strings.Contains(string(history.Input), "Bonus") {
		t.Errorf("the input has become %s: %v", history.Input, err)
	}
}
