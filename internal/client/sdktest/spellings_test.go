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
