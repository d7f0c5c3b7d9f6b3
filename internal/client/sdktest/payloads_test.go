package sdktest_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/encryption"
	"keelson.dev/keelson/internal/node/nodetest"
)

// keyring has the given keys, and encrypts under the last.
func keyring(ids ...byte) encryption.Codec {
	codec := encryption.Codec{Keys: map[byte][]byte{}, DigestKey: []byte("digest")}
	for _, id := range ids {
		codec.Keys[id], codec.Current = bytes.Repeat([]byte{id}, 32), id
	}
	return codec
}

// encoding is the fixture with another client, which has a codec.
func (f fixture) encoding(codec keelson.PayloadCodec) fixture {
	client, err := keelson.Connect(f.ctx, keelson.Options{Addr: strings.Join(f.cluster.Addrs, ","), Codec: codec})
	f.ok(err)
	f.Cleanup(func() { client.Close() })
	f.client = client
	return f
}

func TestACodecCoversEveryTypeAndItsAbsenceIsAnError(t *testing.T) {
	bare := newFixture(t, nodetest.Options{})
	f := bare.encoding(keyring(1))
	type card struct{ Number *string }
	cards, texts := keelson.NewKeys[[]*card]("card/"), keelson.NewKeys[string]("card/")
	want := []*card{{new("4111")}}
	f.ok(cards.Put(bare.ctx, bare.client, "before", want))
	f.ok(cards.Put(f.ctx, f.client, "after", want))

	rotated, err := keelson.Connect(f.ctx, keelson.Options{Addr: f.cluster.Addrs[0], Codec: keyring(1, 2), AcceptPlain: true})
	f.ok(err)
	defer rotated.Close()
	f.fails(errorOf(cards.Get(f.ctx, f.client, "before")), keelson.ErrCodec)
	f.gives([][]*card{want, want})(gathered(cards.Scan(f.ctx, rotated), func(e keelson.Entry[[]*card]) []*card { return e.Value }))
	f.fails(errorOf(texts.Get(f.ctx, bare.client, "after")), keelson.ErrCodec)
	f.fails(errorOf(texts.Get(f.ctx, bare.encoding(keyring(2)).client, "after")), keelson.ErrCodec)
	f.fails(texts.Put(f.ctx, bare.encoding(keyring()).client, "a", ""), keelson.ErrCodec, keelson.ErrNotApplied)
	f.fails(texts.Put(f.ctx, bare.client, "a", "\xffKeelson would take this for a codec's"), keelson.ErrInvalid)
}

func TestExactlyOneSwapByValueWinsUnderACodec(t *testing.T) {
	f := newFixture(t, nodetest.Options{}).encoding(keyring(1))
	owners := keelson.NewKeys[string]("")
	f.ok(owners.Put(f.ctx, f.client, "truck", "nobody"))
	var winners atomic.Int32
	var all errgroup.Group
	for i := range 16 {
		all.Go(func() error {
			// This rewrites the bytes without changing the value, which must cost no other swap its win.
			_, rewrite := owners.SwapValue(f.ctx, f.client, "truck", "nobody", "nobody")
			_, err := owners.SwapValue(f.ctx, f.client, "truck", "nobody", fmt.Sprint(i))
			if err == nil {
				winners.Add(1)
			}
			for _, err := range []error{rewrite, err} {
				if err != nil && !errors.Is(err, keelson.ErrConflict) {
					return err
				}
			}
			return nil
		})
	}
	f.gives(int32(1))(func() (any, error) { err := all.Wait(); return winners.Load(), err }())
}

func TestAWorkerThatLacksAKeyBlocksItsRunAndSetsNothingAside(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	old, rotated := f.encoding(keyring(1)), f.encoding(keyring(1, 2))
	carrier, loads := keelson.NewSignal[string]("carrier"), keelson.NewQueue[string]("loads")
	code := func(run *keelson.Run, _ string) (string, error) {
		name, err := carrier.Wait(run, keelson.Forever)
		if err != nil {
			return "", err
		}
		popped, err := keelson.Commit(run, "load", func(tx *keelson.Tx) (keelson.Pending[keelson.Job[string]], error) {
			return loads.PopTx(tx, keelson.PopOptions{Route: "r"})
		})
		job, _ := popped.Get()
		return name + " takes " + job.Payload, errors.Join(err, run.Call("roll", func(context.Context, string) error { return nil }))
	}
	flow := serve(old, "flow", code)
	f.ok(errorOf(loads.Push(f.ctx, old.client, "lamps", keelson.PushOptions{Route: "r"})))
	f.ok(errorOf(flow.Start(f.ctx, old.client, "r", "")))
	f.ok(errorOf(carrier.Send(f.ctx, rotated.client, "r", "Northway")))
	if why := old.trouble("r"); !errors.Is(why, keelson.ErrMismatch) || !strings.Contains(why.Error(), "key 2 is missing") {
		t.Fatalf("the run's error is: %v", why)
	}
	serve(rotated, "flow", code)
	f.gives("Northway takes lamps")(flow.Await(f.ctx, rotated.client, "r"))

	// A saved history stays encrypted, so a replay needs the codec too.
	history, err := rotated.client.RunHistory(f.ctx, "r")
	f.gives("Northway")(string(history.Steps[0].Result), err)
	saved, err := json.Marshal(history)
	f.ok(errors.Join(err, json.Unmarshal(saved, history)))
	for _, codec := range []keelson.PayloadCodec{keyring(1, 2), nil} {
		worker := keelson.NewWorker(nil, keelson.WorkerOptions{ReplayCodec: codec})
		flow.Handle(worker, code)
		if err := worker.Replay(history); (err == nil) != (codec != nil) {
			t.Errorf("a replay with the codec %v gave %v", codec, err)
		}
	}
}

// remoteKeyCodec stands for a codec that asks a service for its keys.
type remoteKeyCodec struct {
	down     atomic.Bool
	failures atomic.Int32
}

func (*remoteKeyCodec) Encode(plain []byte) ([]byte, error) { return plain, nil }
func (*remoteKeyCodec) Digest(plain []byte) []byte          { return plain }

func (c *remoteKeyCodec) Decode(encoded []byte) ([]byte, error) {
	if c.down.Load() {
		c.failures.Add(1)
		return nil, errors.New("the key service did not answer")
	}
	return encoded, nil
}

func TestAWatchLosesNoChangeWhenItsCodecFailsForAMoment(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	codec := new(remoteKeyCodec)
	client := f.encoding(codec).client
	prices := keelson.NewKeys[int]("prices/")
	watch, err := prices.Watch(f.ctx, client)
	f.ok(err)
	f.ok(prices.Put(f.ctx, client, "lamp", 10))
	f.ok(prices.Put(f.ctx, client, "sofa", 20))

	codec.down.Store(true)
	for _, err := range watch.Changes(f.ctx) {
		f.fails(err, keelson.ErrCodec)
	}
	codec.down.Store(false)
	for change, err := range watch.Changes(f.ctx) {
		f.gives("lamp")(change.Key, err)
		break
	}
}

func TestAWatchStaysBeforeAChangeThatDoesNotDecodeUntilThatIsSkipped(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	prices := keelson.NewKeys[int]("{shop}/")
	watch, err := prices.Watch(f.ctx, f.client)
	f.ok(err)
	f.ok(keelson.NewKeys[string]("{shop}/").Put(f.ctx, f.client, "lamp", "ten"))
	f.ok(prices.Put(f.ctx, f.client, "sofa", 20))
	first := func() (string, error) {
		for change, err := range watch.Changes(f.ctx) {
			return change.Key, err
		}
		return "", nil
	}
	for range 2 {
		watch, err = prices.Watch(f.ctx, f.client, keelson.WatchOptions{Cursor: watch.Cursor()})
		f.ok(err)
		watch.Skip() // This one has met nothing yet.
		if key, err := first(); key != "lamp" || err == nil {
			t.Fatalf("the watch gives %q and %v, want the lamp's error", key, err)
		}
	}
	watch.Skip()
	f.gives("sofa")(first())
}

func TestAJobLosesNoAttemptWhileItsConsumersCodecFails(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	codec := new(remoteKeyCodec)
	client, chores, attempts := f.encoding(codec).client, keelson.NewQueue[int]("chores"), make(chan int, 100)
	f.ok(errorOf(chores.Push(f.ctx, client, 1)))
	codec.down.Store(true)
	f.background(func(ctx context.Context) error {
		opts := keelson.ConsumeOptions{Lease: time.Minute, Logger: slog.New(slog.DiscardHandler)}
		return chores.Consume(ctx, client, opts, func(_ context.Context, job keelson.Job[int]) error {
			attempts <- job.Attempt
			return nil
		})
	})
	f.cluster.Await("the codec to fail", func() bool { return codec.failures.Load() > 0 })
	codec.down.Store(false)
	f.gives(1)(received(f, attempts), nil)
}

func TestAPopWithoutTheCodecsKeyCostsNoAttemptAndCanStillAck(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(chores.Push(f.ctx, f.encoding(keyring(1)).client, 1, keelson.PushOptions{MaxAttempts: 1})))
	pop := func(lease time.Duration) keelson.Job[int] {
		job, err := chores.Pop(f.ctx, f.client, keelson.PopOptions{Lease: lease})
		f.fails(err, keelson.ErrCodec)
		f.gives(1)(job.Attempt, nil)
		return job
	}
	pop(500 * time.Millisecond)
	f.ok(pop(time.Hour).Ack(f.ctx, f.client))
	f.gives(keelson.QueueInfo{})(chores.Describe(f.ctx, f.client))

	f.ok(errorOf(chores.Push(f.ctx, f.encoding(keyring(1)).client, 1, keelson.PushOptions{MaxAttempts: 1})))
	f.ok(pop(time.Hour).ReleaseAfter(f.ctx, f.client, nil, 0))
	f.gives(keelson.QueueInfo{Dead: 1})(chores.Describe(f.ctx, f.client))
}

func TestAPopInATransactionWithoutTheCodecsKeyCostsNoAttempt(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	withKey := f.encoding(keyring(1)).client
	// The lease must outlast the transaction, so it doubles if the machine has stalled.
	for lease, inTime := 500*time.Millisecond, false; !inTime; lease *= 2 {
		jobs, began := keelson.NewQueue[int](lease.String()), time.Now()
		f.ok(errorOf(jobs.Push(f.ctx, withKey, 7, keelson.PushOptions{Route: "r"})))
		var popped keelson.Pending[keelson.Job[int]]
		f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) (err error) {
			popped, err = jobs.PopTx(tx, keelson.PopOptions{Route: "r", Lease: lease})
			return err
		}))
		if inTime = time.Since(began) < lease/2; inTime {
			f.fails(errorOf(popped.Get()), keelson.ErrCodec)
			job, err := jobs.Pop(f.ctx, withKey)
			f.gives([]int{7, 1})([]int{job.Payload, job.Attempt}, err)
		}
	}
}

func TestAStartIsKnownAsARepeatByAClientWithANewCodec(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	withKey := f.encoding(keyring(1)).client
	first, err := courier.Start(f.ctx, f.client, "r", "pears")
	f.ok(err)
	f.gives(keelson.Started{UID: first.UID})(courier.Start(f.ctx, withKey, "r", "pears"))
	f.fails(errorOf(courier.Start(f.ctx, withKey, "r", "plums")), keelson.ErrAlreadyExists)
	f.fails(errorOf(courier.Start(f.ctx, withKey, "r", "pears", keelson.StartOptions{IfRunning: keelson.IDFail})), keelson.ErrAlreadyExists)
}

func TestUnderACodecAKeyedPushRepeatsOneThatDidNotQuoteItsText(t *testing.T) {
	f := newFixture(t, nodetest.Options{}).encoding(keyring(1))
	opts := keelson.PushOptions{RunID: "r", IdempotencyKey: "k"}
	first, err := keelson.NewQueue[[]byte]("q").Push(f.ctx, f.client, []byte("42"), opts)
	f.ok(err)
	f.gives(first)(keelson.NewQueue[string]("q").Push(f.ctx, f.client, "42", opts))
	f.fails(errorOf(keelson.NewQueue[string]("q").Push(f.ctx, f.client, "43", opts)), keelson.ErrIdempotencyMismatch)
}

// failingOnce ends a context as its first Decode fails.
type failingOnce struct {
	keelson.PayloadCodec
	ctx    context.Context
	cancel func()
}

func (c failingOnce) Decode(encoded []byte) ([]byte, error) {
	if c.ctx.Err() == nil {
		c.cancel()
		return nil, errors.New("the key service has timed out")
	}
	return c.PayloadCodec.Decode(encoded)
}

func TestAJobThatATransactionOpensAtTheSecondTryIsStillItsOwn(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	brief, cancel := context.WithCancel(f.ctx)
	defer cancel()
	f = f.encoding(failingOnce{keyring(1), brief, cancel})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 7, keelson.PushOptions{Route: "r"})))
	var popped keelson.Pending[keelson.Job[int]]
	f.ok(f.client.Transact(brief, func(tx *keelson.Tx) (err error) {
		popped, err = chores.PopTx(tx, keelson.PopOptions{Route: "r", Lease: time.Hour})
		return err
	}))
	job, err := popped.Get()
	f.ok(err)
	f.ok(job.Ack(f.ctx, f.client))
}
