package keelson_test

import (
	"context"
	"testing"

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
