package keelson_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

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
