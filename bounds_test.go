package keelson_test

import (
	"testing"
	"time"

	"keelson.dev/keelson"
)

func TestEachBoundOfALimitIsSetAndRemovedByItself(t *testing.T) {
	f := newFixture(t, threePartitions)
	leaves := func(err error, want ...keelson.Limit) {
		t.Helper()
		f.ok(err)
		f.gives(want)(gathered(f.client.Limits(f.ctx), func(l keelson.LimitInfo) keelson.Limit { return l.Limit }))
	}
	set := func(l keelson.Limit) error { return chores.SetLimit(f.ctx, f.client, l) }
	f.ok(set(keelson.Limit{Rate: 5, Burst: 9000}))
	leaves(set(keelson.Limit{Concurrency: 2}), keelson.Limit{Concurrency: 2, Rate: 5, Burst: 9000})
	f.fails(set(keelson.Limit{Concurrency: 0}), keelson.ErrInvalid)
	f.fails(set(keelson.Limit{Rate: 1e-7}), keelson.ErrInvalid) // The burst that stays would take too long.
	leaves(set(keelson.Limit{Rate: 7}), keelson.Limit{Concurrency: 2, Rate: 7, Burst: 9000})
	leaves(chores.RemoveLimit(f.ctx, f.client, keelson.RemoveLimitOptions{Concurrency: true}), keelson.Limit{Rate: 7, Burst: 9000})
	f.ok(set(keelson.Limit{Concurrency: 3}))
	leaves(chores.RemoveLimit(f.ctx, f.client, keelson.RemoveLimitOptions{Rate: true}), keelson.Limit{Concurrency: 3})
	leaves(chores.RemoveLimit(f.ctx, f.client))
}

func TestEachBoundOfARetentionIsSetAndRemovedByItself(t *testing.T) {
	f := newFixture(t, threePartitions)
	for _, change := range [][2]keelson.Retention{
		{{MaxAge: time.Hour}, {MaxAge: time.Hour}},
		{{MaxBytes: 50}, {MaxAge: time.Hour, MaxBytes: 50}},
		{{MaxAge: keelson.AnyAge}, {MaxBytes: 50}},
		{{MaxAge: time.Minute}, {MaxAge: time.Minute, MaxBytes: 50}},
		{{MaxBytes: keelson.AnySize}, {MaxAge: time.Minute}},
		{{}, {}},
	} {
		f.ok(readings.Retain(f.ctx, f.client, "a", change[0]))
		info, err := readings.Describe(f.ctx, f.client, "a")
		f.gives(change[1])(info.Retention, err)
	}
}
