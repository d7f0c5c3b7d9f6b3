package sdktest_test

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// seatMap is its own stored form.
type seatMap struct{ taken []byte }

func (m *seatMap) EncodeKeelson() ([]byte, error) { return m.taken, nil }

func (m *seatMap) DecodeKeelson(data []byte) error {
	m.taken = bytes.Clone(data)
	return nil
}

func TestAWriteStoresACustomValueAsItWasWhenItWasWritten(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	seats, before := keelson.NewKeys[seatMap]("seats/"), keelson.NewKeys[seatMap]("before/")
	f.ok(seats.Put(f.ctx, f.client, "{bus}", seatMap{[]byte("....")}))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		m, err := seats.GetTx(tx, "{bus}")
		if err != nil {
			return err
		}
		if err := before.PutTx(tx, "{bus}", m); err != nil {
			return err
		}
		m.taken[2] = 'X'
		return seats.PutTx(tx, "{bus}", m)
	}))
	saved, err := before.Get(f.ctx, f.client, "{bus}")
	f.gives("....")(string(saved.taken), err)
}

// platedTruck inherits the methods of its plate, which know nothing of its pallets.
type (
	Plate       struct{ Text string }
	platedTruck struct {
		Plate
		Pallets int
	}
)

func (p *Plate) EncodeKeelson() ([]byte, error) { return []byte(p.Text), nil }

func (p *Plate) DecodeKeelson(data []byte) error {
	p.Text = string(data)
	return nil
}

func TestAValueThatEmbedsACustomOneIsKeptWholeOrRefused(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	trucks, full := keelson.NewKeys[platedTruck]("trucks/"), platedTruck{Plate{"KL-7"}, 24}
	if err := trucks.Put(f.ctx, f.client, "7", full); !errors.Is(err, keelson.ErrInvalid) {
		f.ok(err)
		f.gives(full)(trucks.Get(f.ctx, f.client, "7"))
	}
}

type (
	// Shipper and Carrier both have an ID, so JSON drops both from a struct that embeds the two.
	Shipper struct{ ID int }
	Carrier struct{ ID int }
	// lane has its MarshalText on a pointer, which JSON skips for a map's key. It does call UnmarshalText.
	lane string
)

func (l *lane) MarshalText() ([]byte, error) { return []byte("to " + *l), nil }

func (l *lane) UnmarshalText(text []byte) error {
	_, to, _ := strings.Cut(string(text), " ")
	*l = lane(to)
	return nil
}

// keptOrRefused demands that a value which is stored comes back the same.
func keptOrRefused[T any](f fixture, value T) {
	f.Helper()
	keys := keelson.NewKeys[T]("")
	if err := keys.Put(f.ctx, f.client, "key", value); err != nil {
		f.fails(err, keelson.ErrInvalid)
	} else if got, err := keys.Get(f.ctx, f.client, "key"); err != nil || !reflect.DeepEqual(got, value) {
		stored, _ := keelson.NewKeys[[]byte]("").Get(f.ctx, f.client, "key")
		f.Errorf("a %T was stored as %s, and does not come back the same (error: %v)", value, stored, err)
	}
}

func TestNoExportedFieldIsDroppedWithoutAWord(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	type payment struct {
		time.Time // Its MarshalJSON is promoted, and stands for the whole.
		Cents     int
	}
	type booking struct {
		Shipper
		Carrier
		Cents int
	}
	keptOrRefused(f, Shipper{1})
	keptOrRefused(f, payment{time.Unix(5, 0).UTC(), 2500})
	keptOrRefused(f, booking{Shipper{1}, Carrier{2}, 2500})
	keptOrRefused(f, map[lane]int{"New York": 1})
}

// A Call that returns no bytes must give the code the same value the first time and at a replay.
func TestACallWithoutBytesLooksTheSameAtAReplay(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	ship := keelson.NewWorkflow[string, string]("ship")
	ready := keelson.NewSignal[string]("ready")
	sawNil := make(chan bool, 100)
	worker := keelson.NewWorker(f.client)
	ship.Handle(worker, func(run *keelson.Run, _ string) (string, error) {
		label, err := keelson.Call(run, "find label", func(context.Context, string) ([]byte, error) { return nil, nil })
		if err != nil {
			return "", err
		}
		sawNil <- label == nil
		step := "reprint label"
		if label == nil {
			step = "buy label"
		}
		if err := run.Call(step, func(context.Context, string) error { return nil }); err != nil {
			return "", err
		}
		_, err = ready.Wait(run, time.Hour) // The run leaves the worker's memory here.
		return step, err
	})
	f.background(worker.Run)

	f.ok(errorOf(ship.Start(f.ctx, f.client, "r", "")))
	first := received(f, sawNil)
	f.cluster.Await("the wait", func() bool {
		info, err := f.client.DescribeRun(f.ctx, "r")
		return err == nil && info.Status == keelson.RunWaiting
	})
	f.ok(errorOf(ready.Send(f.ctx, f.client, "r", "")))
	if again := received(f, sawNil); again != first {
		info := f.blockedOrEnded("r")
		t.Fatalf("the result was nil: %v the first time, and %v at the replay. The run is %s: %v", first, again, info.Status, info.Err)
	}
	f.ok(errorOf(ship.Await(f.ctx, f.client, "r")))
}
