package keelson_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestMistakesThatWouldPassInSilenceAreRefused(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	chores := keelson.NewQueue[int]("chores")
	f.fails(keelson.NewStreams[int]("").Consume(f.ctx, f.client, "no streams", keelson.GroupOptions{}, nil), keelson.ErrInvalid)
	f.fails(chores.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: -1}), keelson.ErrInvalid)
	f.fails(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{MaxAttempts: -1})), keelson.ErrInvalid)
}

func TestAnExecuteThatHasStartedItsRunNeverSaysNotApplied(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	outcome, unserved := make(chan error), keelson.NewWorkflow[int, int]("unserved")
	go func() { outcome <- errorOf(unserved.Execute(ctx, f.client, "r", 1)) }()
	for errorOf(f.client.DescribeRun(f.ctx, "r")) != nil {
		f.ok(f.ctx.Err())
	}
	cancel()
	f.fails(received(f, outcome), context.Canceled, keelson.ErrOutcomeUnknown)
}

// An errgroup ends its context with the first error as the cause, and Consume does so with that of a lost lease.
func TestAnErrorDoesNotMatchTheCauseOfItsContext(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	seats := keelson.NewKeys[string]("seats/")
	f.ok(seats.Put(f.ctx, f.client, "1a", "ada"))
	conflict := seats.Create(f.ctx, f.client, "1a", "bob")
	ctx, cancel := context.WithTimeoutCause(f.ctx, 300*time.Millisecond, conflict)
	defer cancel()

	unknown := errorOf(keelson.NewWorkflow[int, int]("unserved").Await(ctx, f.client, "r"))
	f.fails(unknown, context.DeadlineExceeded, keelson.ErrOutcomeUnknown)
	if errors.Is(unknown, keelson.ErrNotApplied) || errors.Is(unknown, keelson.ErrConflict) {
		t.Errorf("it also matches another request's error: %v", unknown)
	}
}

// failingCodec fails as one does whose own request for a key has failed.
type failingCodec struct{ err error }

func (c failingCodec) Encode([]byte) ([]byte, error) { return nil, c.err }
func (c failingCodec) Decode([]byte) ([]byte, error) { return nil, c.err }
func (c failingCodec) Digest(plain []byte) []byte    { return plain }

func TestAnErrorDoesNotMatchThatOfACodecsOwnRequest(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	seats := keelson.NewKeys[string]("seats/")
	f.ok(seats.Put(f.ctx, f.encoding(keyring(1)).client, "1a", "ada"))
	client := f.encoding(failingCodec{errorOf(seats.Get(f.ctx, f.client, "the codec's key"))}).client
	for _, err := range []error{errorOf(seats.Get(f.ctx, client, "1a")), seats.Put(f.ctx, client, "1a", "bob")} {
		f.fails(err, keelson.ErrCodec)
		if errors.Is(err, keelson.ErrNotFound) {
			t.Errorf("the key exists, and the error matches ErrNotFound: %v", err)
		}
	}
	f.fails(errorOf(seats.Get(f.ctx, f.encoding(failingCodec{io.EOF}).client, "1a")), keelson.ErrCodec, io.EOF)
}
