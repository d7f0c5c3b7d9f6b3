package keelson_test

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The answer is held back for longer than the lease, as it is when a leader fails just after the commit.
func TestAPopInATransactionGivesNoJobWhoseLeaseRanOutOnItsWay(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{Route: "home"})))
	client, answers := f.slowClient()
	answers.Lock()
	type outcome struct {
		job keelson.Job[int]
		err error
	}
	popped := make(chan outcome, 1)
	go func() {
		var pending keelson.Pending[keelson.Job[int]]
		var o outcome
		o.err = client.Transact(f.ctx, func(tx *keelson.Tx) (err error) {
			pending, err = chores.PopTx(tx, keelson.PopOptions{Route: "home", Lease: 300 * time.Millisecond})
			return err
		})
		if o.err == nil {
			o.job, o.err = pending.Get()
		}
		popped <- o
	}()
	f.awaitCounts(keelson.QueueInfo{Leased: 1})
	job, err := chores.Pop(f.ctx, f.client, keelson.PopOptions{Route: "home", Lease: time.Hour})
	f.ok(err)
	f.ok(job.Ack(f.ctx, f.client))
	answers.Unlock()
	if got := received(f, popped); !errors.Is(got.err, keelson.ErrLeaseLost) || errors.Is(got.err, keelson.ErrNotApplied) {
		t.Errorf("after another consumer had acknowledged the job, the transaction gave the job %q and the error %v", got.job.ID, got.err)
	}
}

// Such a pop once looked only in the first partition.
func TestAPopThatIsAloneInATransactionNeedsARouteUnlessItsNamespaceHasOne(t *testing.T) {
	f := newFixture(t, nodetest.Options{Partitions: 8})
	pop := func(client *keelson.Client) error {
		var pending keelson.Pending[keelson.Job[int]]
		f.ok(errorOf(chores.Push(f.ctx, client, 1)))
		err := client.Transact(f.ctx, func(tx *keelson.Tx) (err error) {
			pending, err = chores.PopTx(tx)
			return err
		})
		return cmp.Or(err, errorOf(pending.Get()))
	}
	if err := pop(f.client); !errors.Is(err, keelson.ErrInvalid) || !strings.Contains(err.Error(), "needs a route") {
		t.Errorf("a pop without a route: %v", err)
	}
	for _, namespace := range []string{"{a}", "{b}", "{c}"} {
		client, err := keelson.Connect(f.ctx, keelson.Options{Addr: f.cluster.Addrs[0], Namespace: namespace})
		f.ok(err)
		defer client.Close()
		f.ok(pop(client))
	}
}
