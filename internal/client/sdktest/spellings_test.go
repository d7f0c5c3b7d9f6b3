package sdktest_test

import (
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestARepeatOfWhatAnotherSDKHasSpelledIsTheSameRequest(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	type order struct {
		Name string
		Rate float64
	}
	theirs, ours, other := []byte(`{"Rate": 5e-05, "Name": "Smith & Sons"}`), order{"Smith & Sons", 0.00005}, order{"Smith & Sons", 0.0005}
	once := keelson.PushOptions{IdempotencyKey: "k"}
	id, err := keelson.NewQueue[[]byte]("q").Push(f.ctx, f.client, theirs, once)
	f.ok(err)
	f.gives(id)(keelson.NewQueue[order]("q").Push(f.ctx, f.client, ours, once))
	f.fails(errorOf(keelson.NewQueue[order]("q").Push(f.ctx, f.client, other, once)), keelson.ErrIdempotencyMismatch)

	raw := keelson.NewWorkflow[[]byte, int]("w")
	f.ok(errorOf(raw.Start(f.ctx, f.client, "a", theirs)))
	f.ok(errorOf(keelson.NewWorkflow[order, int]("w").Start(f.ctx, f.client, "a", ours)))
	f.fails(errorOf(keelson.NewWorkflow[order, int]("w").Start(f.ctx, f.client, "a", other)), keelson.ErrAlreadyExists)
	f.ok(errorOf(raw.Start(f.ctx, f.client, "b", nil)))
	f.ok(errorOf(keelson.NewWorkflow[struct{}, int]("w").Start(f.ctx, f.client, "b", struct{}{})))
}

func TestAMisspelledSignalIsSetAsideUnlessARunHasActedOnIt(t *testing.T) {
	f := newFixture(t, inMemory)
	type payment struct{ Amount int }
	typed, till := keelson.NewSignal[[]byte]("pay"), keelson.NewWorkflow[string, []int]("till")
	send := func(payload string) { f.ok(errorOf(typed.Send(f.ctx, f.client, "r", []byte(payload)))) }
	lenient, strict := keelson.NewWorker(f.client), keelson.NewWorker(f.client)
	till.Handle(lenient, func(run *keelson.Run, _ string) ([]int, error) {
		_, _ = typed.Wait(run, keelson.Forever)
		return nil, errorOf(typed.Wait(run, keelson.Forever))
	})
	till.Handle(strict, func(run *keelson.Run, _ string) ([]int, error) {
		first, _ := keelson.NewSignal[payment]("pay").Wait(run, keelson.Forever)
		second, err := keelson.NewSignal[payment]("pay").Wait(run, keelson.Forever)
		return []int{first.Amount, second.Amount}, err
	})
	stop := f.background(lenient.Run)
	f.ok(errorOf(till.Start(f.ctx, f.client, "r", "")))
	send(`{"amuont":1}`)
	f.cluster.Await("the second wait", func() bool {
		info, _ := f.client.DescribeRun(f.ctx, "r")
		return info.Steps == 1 && len(info.OpenSteps) == 1
	})
	stop()
	send(`{"amuont":2}`)
	send(`{"amount":3}`)
	f.background(strict.Run)
	f.gives([]int{0, 3})(till.Await(f.ctx, f.client, "r"))
}

func TestNewerCodeCanSwapByValueAfterOlderCodeHasCarriedItsField(t *testing.T) {
	f := newFixture(t, inMemory)
	type older struct{ B, D int }
	type newer struct{ A, B, C, D int }
	before, after := keelson.NewKeys[older](""), keelson.NewKeys[newer]("")
	version, err := after.Swap(f.ctx, f.client, "k", 0, newer{1, 2, 3, 4})
	f.ok(err)
	f.ok(errorOf(before.Swap(f.ctx, f.client, "k", version, older{5, 4})))
	f.ok(errorOf(after.SwapValue(f.ctx, f.client, "k", newer{1, 5, 3, 4}, newer{})))
}
