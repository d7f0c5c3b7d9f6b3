package sdktest_test

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

var (
	accounts = keelson.NewCounters("{bank}/")
	ledgers  = keelson.NewStreams[int]("{bank}/")
)

func TestContendingTransactionsLoseNoUpdate(t *testing.T) {
	f := newFixture(t, threePartitions)
	const callers, each = 12, 10
	var all errgroup.Group
	all.SetLimit(callers)
	for range callers * each {
		all.Go(func() error {
			return f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
				balance, err := accounts.LookupTx(tx, "a")
				return errors.Join(err, accounts.PutTx(tx, "a", balance.Value+1), errorOf(ledgers.AppendTx(tx, "ledger", int(balance.Value))))
			})
		})
	}
	f.ok(all.Wait())
	f.gives(int64(callers * each))(accounts.Get(f.ctx, f.client, "a"))
	for record, err := range ledgers.Read(f.ctx, f.client, "ledger", keelson.ReadOptions{}) {
		f.gives(int(record.Offset))(record.Value, err)
	}
}

func TestARerunSeesTheValueThatWonAndKeepsNothingOfTheLostRun(t *testing.T) {
	f := newFixture(t, threePartitions)
	var seen []int
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		a, err := accounts.LookupTx(tx, "a")
		seen = append(seen, int(a.Value))
		if len(seen) == 1 {
			f.ok(byRival(func() error { return accounts.Put(f.ctx, f.client, "a", 1) }))
		}
		return errors.Join(err, errorOf(ledgers.AppendTx(tx, "ledger", int(a.Value))))
	}))
	f.gives([]int{0, 1})(seen, nil)
	f.gives([]int{1})(gathered(ledgers.Read(f.ctx, f.client, "ledger", keelson.ReadOptions{}), func(r keelson.Record[int]) int { return r.Value }))
}

func TestOutcomesWithoutWritesAreConfirmedToo(t *testing.T) {
	f := newFixture(t, threePartitions)
	errBroke := errors.New("broke")
	for _, outcome := range []error{errBroke, nil} {
		var ends []uint64
		err := f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
			end, err := ledgers.EndTx(tx, "ledger")
			ends = append(ends, end)
			if len(ends) == 1 {
				f.ok(byRival(func() error { return errorOf(ledgers.Append(f.ctx, f.client, "ledger", []int{0})) }))
			}
			return errors.Join(err, outcome)
		})
		if !errors.Is(err, outcome) || len(ends) != 2 || ends[1] != ends[0]+1 {
			t.Errorf("got %v after seeing the ends %v", err, ends)
		}
	}
}

func TestATransactionIsAllOrNothing(t *testing.T) {
	f := newFixture(t, threePartitions)
	errMine := errors.New("mine")
	for want, spoil := range map[error]func(*keelson.Tx) error{
		errMine:                func(*keelson.Tx) error { return errMine },
		keelson.ErrOutOfBounds: func(tx *keelson.Tx) error { return errorOf(accounts.AddWithinTx(tx, "b", -1, 0, 9)) },
		keelson.ErrLeaseLost:   func(tx *keelson.Tx) error { return keelson.Lease("1:1@bank").AckTx(tx) },
		keelson.ErrCrossRoute:  func(tx *keelson.Tx) error { return keelson.NewKeys[int]("").PutTx(tx, "elsewhere", 1) },
		keelson.ErrInvalid:     func(tx *keelson.Tx) error { _, _ = ledgers.AppendTx(tx.Outbox(), "unheeded", 1); return nil },
	} {
		f.fails(f.client.Transact(f.ctx, func(tx *keelson.Tx) error { return errors.Join(accounts.PutTx(tx, "a", 1), spoil(tx)) }), want)
		f.fails(errorOf(accounts.Get(f.ctx, f.client, "a")), keelson.ErrNotFound)
	}
}

func TestResultsAreReadyOnlyAfterTheCommit(t *testing.T) {
	f := newFixture(t, threePartitions)
	transfers := keelson.NewQueue[int]("transfers")
	id, err := transfers.Push(f.ctx, f.client, 30, keelson.PushOptions{Route: "bank"})
	f.ok(errors.Join(err, errorOf(ledgers.Append(f.ctx, f.client, "ledger", []int{0}))))
	var (
		escaped       *keelson.Tx
		sum           keelson.Pending[int64]
		offset        keelson.Pending[uint64]
		first, second keelson.Pending[keelson.Job[int]]
	)
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		var errs [4]error
		escaped = tx
		sum, errs[0] = accounts.AddTx(tx, "a", 5)
		offset, errs[1] = ledgers.AppendAtTx(tx, "ledger", 1, 5, 6)
		first, errs[2] = transfers.PopTx(tx)
		second, errs[3] = transfers.PopTx(tx)
		f.ok(errors.Join(errs[:]...))
		f.gives(uint64(3))(ledgers.EndTx(tx, "ledger"))
		f.fails(errorOf(sum.Get()), keelson.ErrInvalid)
		return nil
	}))
	f.gives(int64(5))(sum.Get())
	f.gives(uint64(1))(offset.Get())
	job, err := first.Get()
	f.gives([]any{id, 30})([]any{job.ID, job.Payload}, err)
	f.fails(errorOf(second.Get()), keelson.ErrNoJob)
	f.fails(accounts.PutTx(escaped, "a", 1), keelson.ErrInvalid)
}

func TestAnyNamesCombineInANamespaceWithOneRoute(t *testing.T) {
	f := newFixture(t, threePartitions).in("{billing}")
	keys, jobs := keelson.NewKeys[int](""), keelson.NewQueue[int]("jobs")
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		return errors.Join(keys.PutTx(tx, "a", 1), keys.PutTx(tx, "b", 2), errorOf(jobs.PushTx(tx, 3, keelson.PushOptions{})))
	}))
	f.gives([]int{1, 2})(gathered(keys.Scan(f.ctx, f.client, keelson.ScanOptions{}), func(e keelson.Entry[int]) int { return e.Value }))
	job, err := jobs.Pop(f.ctx, f.client, keelson.PopOptions{})
	f.gives(3)(job.Payload, err)
}

func TestTransactOnceAppliesOnceAmongRivalsAndAFailureUsesNoKey(t *testing.T) {
	f := newFixture(t, threePartitions)
	errEmpty := errors.New("the account is empty")
	withdraw := func(tx *keelson.Tx) error {
		balance, err := accounts.LookupTx(tx, "a")
		if balance.Value == 0 {
			return errEmpty
		}
		return errors.Join(err, accounts.PutTx(tx, "a", balance.Value-1))
	}
	if applied, err := f.client.TransactOnce(f.ctx, "{bank}/w1", withdraw); applied || !errors.Is(err, errEmpty) {
		t.Fatalf("from an empty account: %v, %v", applied, err)
	}
	f.ok(accounts.Put(f.ctx, f.client, "a", 2))
	var winners atomic.Int32
	var all errgroup.Group
	for range 8 {
		all.Go(func() error {
			applied, err := f.client.TransactOnce(f.ctx, "{bank}/w1", withdraw)
			if applied {
				winners.Add(1)
			}
			return err
		})
	}
	f.ok(all.Wait())
	f.gives(int32(1))(winners.Load(), nil)
	f.gives(int64(1))(accounts.Get(f.ctx, f.client, "a"))
	if applied, err := f.client.TransactOnce(f.ctx, "w2", withdraw); applied || !errors.Is(err, keelson.ErrCrossRoute) || !strings.Contains(err.Error(), "{route}/w2") {
		t.Errorf("with a key of another route: %v, %v", applied, err)
	}
	if applied, err := f.client.TransactOnce(f.ctx, "{bank}\n", withdraw); applied || !errors.Is(err, keelson.ErrInvalid) {
		t.Errorf("with a malformed key: %v, %v", applied, err)
	}
}

// One webhook, or one Call, makes two writes under its one key. Their routes differ, and happen to have the same slot.
func TestAnIdempotencyKeyIsKeptForEachRouteEvenInOneSlot(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	order := "orders/0"
	for i := 1; api.NameSlot(api.DefaultNamespace, order) != api.NameSlot(api.DefaultNamespace, "points/ada"); i++ {
		order = fmt.Sprint("orders/", i)
	}
	points, orders := keelson.NewCounters("points/"), keelson.NewKeys[string]("")
	once := keelson.WriteOptions{IdempotencyKey: "delivery-17"}
	for range 2 {
		f.gives(int64(10))(points.Add(f.ctx, f.client, "ada", 10, once))
		f.ok(orders.Put(f.ctx, f.client, "orders/elsewhere", "paid", once))
		if err := orders.Put(f.ctx, f.client, order, "paid", once); err != nil {
			t.Fatalf("%s: %v", order, err)
		}
	}
}

func TestTransactOnceRefusesAnEmptyKey(t *testing.T) {
	f := newFixture(t, nodetest.Options{}).in("{shop}")
	f.fails(errorOf(f.client.TransactOnce(f.ctx, "", func(*keelson.Tx) error { return nil })), keelson.ErrInvalid, keelson.ErrNotApplied)
}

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
