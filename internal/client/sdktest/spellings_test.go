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

func TestAKeyedWriteOfNothingRepeatsOneWithoutBytes(t *testing.T) {
	plain, once := newFixture(t, inMemory), keelson.WriteOptions{IdempotencyKey: "once"}
	for _, f := range []fixture{plain, plain.encoding(keyring(1))} {
		name := map[bool]string{true: "plain", false: "encoded"}[f.client == plain.client]
		f.ok(keelson.NewKeys[[]byte](name).Put(f.ctx, f.client, "k", nil, once))
		f.ok(keelson.NewKeys[struct{}](name).Put(f.ctx, f.client, "k", struct{}{}, once))
		f.fails(keelson.NewKeys[string](name).Put(f.ctx, f.client, "k", "{}", once), keelson.ErrIdempotencyMismatch)

		offset, err := keelson.NewStreams[[]byte](name).Append(f.ctx, f.client, "s", make([][]byte, 2), once)
		f.ok(err)
		f.gives(offset)(keelson.NewStreams[struct{}](name).Append(f.ctx, f.client, "s", make([]struct{}, 2), once))
		f.fails(errorOf(keelson.NewStreams[struct{}](name).Append(f.ctx, f.client, "s", make([]struct{}, 3), once)), keelson.ErrIdempotencyMismatch)

		push := keelson.PushOptions{IdempotencyKey: name}
		id, err := keelson.NewQueue[[]byte](name).Push(f.ctx, f.client, nil, push)
		f.ok(err)
		f.gives(id)(keelson.NewQueue[struct{}](name).Push(f.ctx, f.client, struct{}{}, push))
	}
}
