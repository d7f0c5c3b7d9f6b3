package sdktest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

var asStored = keelson.NewKeys[string]("")

type (
	olderHaul struct {
		Load string
		Tons int
	}
	olderRig struct{ Haul *olderHaul }
)

const newerRig = `{"Haul":{"Load":"acid","Tons":2,"Hazard":1}}`

func TestAReplacedStructThatSharesAValueInheritsNoField(t *testing.T) {
	f, rigs := newFixture(t, nodetest.Options{}), keelson.NewKeys[olderRig]("")
	version, err := asStored.Swap(f.ctx, f.client, "k", 0, newerRig)
	f.ok(err)
	edit := func(change func(*olderRig)) error {
		return f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
			rig, err := rigs.GetTx(tx, "k")
			change(&rig)
			return errors.Join(err, rigs.PutTx(tx, "k", rig))
		})
	}
	f.fails(errorOf(rigs.Swap(f.ctx, f.client, "k", version, olderRig{&olderHaul{"milk", 2}})), keelson.ErrInvalid)
	f.fails(edit(func(rig *olderRig) { rig.Haul = &olderHaul{"milk", 2} }), keelson.ErrInvalid)
	f.ok(edit(func(rig *olderRig) { rig.Haul.Tons++ }))
	f.gives(`{"Haul":{"Load":"acid","Tons":3,"Hazard":1}}`)(asStored.Get(f.ctx, f.client, "k"))
}

func TestARunPassesOnTheFieldsOfAStructThatItHasEditedThroughAPointer(t *testing.T) {
	f, load := newFixture(t, nodetest.Options{}), keelson.NewWorkflow[olderRig, int]("load")
	worker := keelson.NewWorker(f.client)
	load.Handle(worker, func(_ *keelson.Run, rig olderRig) (int, error) {
		if rig.Haul.Tons++; rig.Haul.Tons == 3 {
			return 0, load.ContinueAsNew(rig)
		}
		return rig.Haul.Tons, nil
	})
	f.background(worker.Run)
	f.gives(4)(keelson.NewWorkflow[[]byte, int]("load").Execute(f.ctx, f.client, "r", []byte(newerRig)))
	history, err := f.client.RunHistory(f.ctx, "r")
	f.ok(err)
	f.gives(`{"Haul":{"Load":"acid","Tons":3,"Hazard":1}}`)(string(history.Input), nil)
}

func TestTwoStructsByValueCanBeEditedWithAPutForEach(t *testing.T) {
	f, stocks := newFixture(t, nodetest.Options{}), keelson.NewKeys[map[string]struct{ N int }]("")
	f.ok(asStored.Put(f.ctx, f.client, "k", `{"a":{"N":5,"X":1},"b":{"N":4,"X":2}}`))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		stock, err := stocks.GetTx(tx, "k")
		for name, count := range stock {
			count.N--
			stock[name] = count
			err = errors.Join(err, stocks.PutTx(tx, "k", stock))
		}
		return err
	}))
	f.gives(`{"a":{"N":4,"X":1},"b":{"N":3,"X":2}}`)(asStored.Get(f.ctx, f.client, "k"))
}

func TestCodeWithAVersionMayHaveRemovedAFieldOfAFirstInput(t *testing.T) {
	type batch struct{ Cents []struct{ N int } }
	f := newFixture(t, inMemory)
	worker := keelson.NewWorker(f.client)
	for version, name := range []string{"first", "later"} {
		payroll := keelson.NewWorkflow[batch, int](name)
		payroll.Handle(worker, func(_ *keelson.Run, in batch) (int, error) {
			if len(in.Cents) > 1 {
				return 0, payroll.ContinueAsNew(batch{in.Cents[1:]})
			}
			return in.Cents[0].N, nil
		}, keelson.HandleOptions{Version: uint32(version)})
		const input = `{"Cents":[{"N":1,"Memo":"a"},{"N":2,"Memo":"b"},{"N":3,"Memo":"c"}],"Bonus":5}`
		f.ok(errorOf(keelson.NewWorkflow[[]byte, int](name).Start(f.ctx, f.client, name, []byte(input))))
	}
	f.background(worker.Run)
	f.gives(true)(strings.Contains(fmt.Sprint(f.blockedOrEnded("first").Err), "would erase value.Cents[].Memo"), nil)
	f.ok(f.blockedOrEnded("later").Err)
	history, err := f.client.RunHistory(f.ctx, "later")
	f.gives(`{"Cents":[{"N":3}],"Bonus":5}`)(string(history.Input), err)
}
