package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"keelson.dev/keelson"
)

var asStored = keelson.NewKeys[string]("")

type (
	closedPlace struct{ Lat int }
	openPlace   struct {
		Lat  int
		Rest keelson.Rest `json:",embed"`
	}
	tripOf[Place any] struct{ From, To Place }
)

const newerTrip = `{"From":{"Lat":1,"City":"Oslo"},"To":{"Lat":3,"City":"Rome"}}`

// edited gives what a transaction makes of a stored value.
func edited[T any](f fixture, stored string, edit func(*T)) (string, error) {
	keys := keelson.NewKeys[T]("")
	f.ok(asStored.Put(f.ctx, f.client, "k", stored))
	refusal := f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		value, err := keys.GetTx(tx, "k")
		edit(&value)
		return errors.Join(err, keys.PutTx(tx, "k", value))
	})
	after, err := asStored.Get(f.ctx, f.client, "k")
	if f.ok(err); refusal != nil {
		f.gives(stored)(after, nil)
	}
	return after, refusal
}

func TestAStructTakesItsRestAlongAndIsRefusedWithoutOne(t *testing.T) {
	f := newFixture(t, inMemory)
	f.fails(errorOf(edited(f, newerTrip, func(trip *tripOf[closedPlace]) { trip.From = trip.To })), keelson.ErrInvalid)
	f.fails(errorOf(edited(f, newerTrip, func(trip *tripOf[*closedPlace]) { trip.From.Lat++ })), keelson.ErrInvalid)
	f.gives(`{"From":{"Lat":3,"City":"Rome"},"To":{"Lat":3,"City":"Rome"}}`)(
		edited(f, newerTrip, func(trip *tripOf[openPlace]) { trip.From = trip.To }))
	f.gives(`{"From":{"Lat":3,"City":"Oslo"},"To":{"Lat":1,"City":"Rome"}}`)(
		edited(f, newerTrip, func(trip *tripOf[*openPlace]) { trip.From.Lat, trip.To.Lat = 3, 1 }))
	f.gives(`{"From":{"Lat":1},"To":{"Lat":3,"City":"Rome"}}`)(
		edited(f, newerTrip, func(trip *tripOf[*openPlace]) { trip.From = &openPlace{Lat: 1} }))
	f.gives(`{"a":{"Lat":4,"X":1},"b":{"Lat":3,"X":2}}`)(edited(f, `{"a":{"Lat":5,"X":1},"b":{"Lat":4,"X":2}}`, func(places *map[string]openPlace) {
		for name, place := range *places {
			place.Lat--
			(*places)[name] = place
		}
	}))
}

func TestEmbeddedStructsMayBothChangeBesideAFieldOfTheKey(t *testing.T) {
	type Status struct{ State string }
	type order struct {
		Status
		Payment struct{ Status }
	}
	f := newFixture(t, inMemory)
	f.gives(`{"State":"b","Payment":{"State":"a"},"Gift":true}`)(edited(f, `{"State":"a","Payment":{"State":"b"},"Gift":true}`,
		func(o *order) { o.State, o.Payment.State = "b", "a" }))
}

func TestALongDecimalIsNotWrittenBackRounded(t *testing.T) {
	type wallet struct {
		Ether float64
		Seen  int
	}
	f := newFixture(t, inMemory)
	f.fails(errorOf(edited(f, `{"Ether":12.345678901234567891,"Seen":1}`, func(w *wallet) { w.Seen++ })), keelson.ErrInvalid)
	f.fails(errorOf(edited(f, `12.345678901234567891`, func(*float64) {})), keelson.ErrInvalid)
	f.gives(`{"Ether":9.3,"Seen":2}`)(edited(f, `{"Ether":9.300000000000001,"Seen":1}`, func(w *wallet) { w.Seen++ }))
}

// serveQuietly runs a worker whose runs are expected to block.
func serveQuietly[In any](f fixture, flow keelson.Workflow[In, int], fn func(*keelson.Run, In) (int, error), opts keelson.HandleOptions) (stop func()) {
	worker := keelson.NewWorker(f.client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	flow.Handle(worker, fn, opts)
	return f.background(worker.Run)
}

// serveRoute has a worker continue as new until one place is left.
func serveRoute[Place any](f fixture, name string, opts keelson.HandleOptions) (stop func()) {
	route := keelson.NewWorkflow[[]Place, int](name)
	return serveQuietly(f, route, func(_ *keelson.Run, left []Place) (int, error) {
		if len(left) > 1 {
			return 0, route.ContinueAsNew(left[1:])
		}
		return 1, nil
	}, opts)
}

func TestNoVersionLosesAFieldOfAFirstInput(t *testing.T) {
	const first = `[{"Lat":1},{"Lat":2,"City":"Oslo"},{"Lat":3,"City":"Rome"}]`
	f := newFixture(t, inMemory)
	for version := range uint32(2) {
		plain, dropping := keelson.HandleOptions{Version: version}, keelson.HandleOptions{Version: version, Dropping: []string{"[].City"}}
		for i, mended := range []struct {
			serve func(fixture, string, keelson.HandleOptions) func()
			opts  keelson.HandleOptions
			last  string
		}{
			{serveRoute[openPlace], plain, `[{"Lat":3,"City":"Rome"}]`},
			{serveRoute[closedPlace], dropping, `[{"Lat":3}]`},
			{serveRoute[openPlace], dropping, `[{"Lat":3}]`},
		} {
			name := fmt.Sprint("route", version, i)
			raw, stop := keelson.NewWorkflow[[]byte, int](name), serveRoute[closedPlace](f, name, plain)
			f.ok(errorOf(raw.Start(f.ctx, f.client, name, []byte(first))))
			blocked := f.blockedOrEnded(name).Err
			f.fails(blocked, keelson.ErrMismatch)
			f.gives(true)(strings.Contains(fmt.Sprint(blocked), "would erase input[].City"), nil)
			stop()
			mended.serve(f, name, mended.opts)
			f.gives(1)(raw.Await(f.ctx, f.client, name))
			history, err := f.client.RunHistory(f.ctx, name)
			f.gives(mended.last)(string(history.Input), err)
		}
	}
}

func TestARenamedFieldIsKeptAndOneThatIsRequiredIsNotReadAsZero(t *testing.T) {
	type lenient struct{ Cents int }
	type strict struct {
		Cents int `keelson:"required"`
	}
	f, accounts := newFixture(t, inMemory), keelson.NewKeys[strict]("")
	f.gives(`{"Cents":1,"Balance":5}`)(edited(f, `{"Balance":5}`, func(a *lenient) { a.Cents++ }))
	f.ok(asStored.Put(f.ctx, f.client, "k", `{"Balance":5}`))
	f.fails(errorOf(accounts.Get(f.ctx, f.client, "k")), keelson.ErrNotApplied)

	once := keelson.StepOptions{MaxAttempts: 1}
	for name, step := range map[string]func(*keelson.Run, int) (int, error){
		"commit": func(run *keelson.Run, _ int) (int, error) {
			return keelson.Commit(run, "read", func(tx *keelson.Tx) (int, error) {
				account, err := accounts.GetTx(tx, "commit")
				if err != nil {
					return 0, keelson.Permanent(errors.New("no such account"))
				}
				return account.Cents, nil
			}, once)
		},
		"call": func(run *keelson.Run, _ int) (int, error) {
			return keelson.Call(run, "read", func(ctx context.Context, _ string) (int, error) {
				account, err := accounts.Get(ctx, f.client, "call")
				return account.Cents, err
			}, once)
		},
	} {
		flow := keelson.NewWorkflow[int, int](name)
		serveQuietly(f, flow, step, keelson.HandleOptions{})
		f.ok(asStored.Put(f.ctx, f.client, name, `{"Balance":5}`))
		f.ok(errorOf(flow.Start(f.ctx, f.client, name, 0)))
		f.fails(f.blockedOrEnded(name).Err, keelson.ErrPanic)
		f.ok(accounts.Put(f.ctx, f.client, name, strict{5}))
		f.gives(5)(flow.Await(f.ctx, f.client, name))
	}
}
