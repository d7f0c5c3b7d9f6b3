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
