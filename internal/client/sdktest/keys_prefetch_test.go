package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// shelf is a cluster with a workflow whose first step takes one item from the stock of its run's route.
type shelf struct {
	t *testing.T
	// own is the worker's client.
	own, other *keelson.Client
	stock      keelson.Keys[int]
	taking     keelson.Workflow[string, int]
	// beforeRead, if set, is called once by the next attempt, from a goroutine that is not the step's.
	beforeRead atomic.Pointer[func()]
	items      atomic.Int64
	mu         sync.Mutex
	seen       []int
}

// beingCounted is a stock at which the step fails with an error that is not permanent.
const beingCounted = -13

var errSoldOut = keelson.NewError("sold_out", "there is none left")

func newShelf(t *testing.T) *shelf {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	s := &shelf{t: t, stock: keelson.NewKeys[int]("stock/"), taking: keelson.NewWorkflow[string, int]("take")}
	for _, client := range []**keelson.Client{&s.own, &s.other} {
		var err error
		if *client, err = keelson.Connect(t.Context(), keelson.Options{Addr: cluster.Addrs[0]}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { (*client).Close() })
	}
	worker := keelson.NewWorker(s.own, keelson.WorkerOptions{})
	s.taking.Handle(worker, func(run *keelson.Run, item string) (int, error) {
		return keelson.Commit(run, "take", func(tx *keelson.Tx) (int, error) {
			if before := s.beforeRead.Swap(nil); before != nil {
				var wg sync.WaitGroup
				wg.Go(*before)
				wg.Wait()
			}
			left, err := s.stock.GetTx(tx, item)
			s.mu.Lock()
			s.seen = append(s.seen, left)
			s.mu.Unlock()
			switch {
			case err != nil:
				return 0, err
			case left == beingCounted:
				return 0, errors.New("the stock is being counted")
			case left == 0:
				return 0, keelson.Permanent(errSoldOut)
			case left < 0: // It is made to order.
				return left, nil
			}
			return left, s.stock.PutTx(tx, item, left-1)
		}, keelson.StepOptions{FirstDelay: time.Hour})
	})
	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	working.Go(func() { _ = worker.Run(ctx) })
	t.Cleanup(func() { stop(); working.Wait() })
	return s
}

func (s *shelf) put(c *keelson.Client, item string, n int) {
	if err := s.stock.Put(s.t.Context(), c, item, n); err != nil {
		s.t.Error(err)
	}
}

// take runs the workflow on an item of its own, whose stock a client changes between the claim and the step's read.
// It gives what the step's first attempt has read, and the run's outcome.
func (s *shelf) take(changer *keelson.Client, from, to int) (firstSeen, result int, err error) {
	item := fmt.Sprintf("{item%d}", s.items.Add(1))
	s.put(s.other, item, from)
	s.takeSeen()
	if changer != nil {
		s.beforeRead.Store(new(func() { s.put(changer, item, to) }))
	}
	result, err = s.taking.Execute(s.t.Context(), s.other, item+"/order", item)
	return s.takeSeen()[0], result, err
}

// takeSeen gives what attempts have read since the last call.
func (s *shelf) takeSeen() (seen []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, s.seen = s.seen, nil
	return seen
}

// teach lets the worker see runs until its claims bring the key. A step then reads the value of the claim's time.
// It gives the outcome of the first run that has done so.
func (s *shelf) teach(usual, from, to int) (result int, err error) {
	for range 200 {
		for range 4 {
			_, _, _ = s.take(nil, usual, usual)
		}
		if seen, result, err := s.take(s.other, from, to); seen == from {
			return result, err
		}
	}
	s.t.Fatal("no step was given a prefetched value")
	return 0, nil
}

func TestTheLogJudgesAKeyThatCameWithTheClaim(t *testing.T) {
	t.Parallel()
	for kind, usual := range map[string]int{"with a turn": 9, "only read": -1} {
		t.Run(kind, func(t *testing.T) {
			s := newShelf(t)
			for _, from := range []int{3, 0, -1} { // The first attempt writes, fails, or returns without writing.
				if result, err := s.teach(usual, from, -7); result != -7 || err != nil {
					t.Errorf("the stock was %d at the claim and -7 at the read, and the run gave %d, %v", from, result, err)
				}
			}
			if _, err := s.teach(usual, -1, 0); !errors.Is(err, errSoldOut) {
				t.Errorf("the stock was gone at the read, and the run gave %v", err)
			}
		})
	}
}

func TestAKeyThatCameWithTheClaimIsNotOlderThanWhatItsClientKnows(t *testing.T) {
	t.Parallel()
	for kind, usual := range map[string]int{"with a turn": 9, "only read": -1} {
		t.Run(kind, func(t *testing.T) {
			s := newShelf(t)
			ways := map[string]func(item string){
				"written": func(item string) { s.put(s.own, item, -7) },
				"read": func(item string) {
					s.put(s.other, item, -7)
					_, _ = s.stock.Get(t.Context(), s.own, item)
				},
				"scanned": func(item string) {
					s.put(s.other, item, -7)
					for _, err := range s.stock.Scan(t.Context(), s.own, keelson.ScanOptions{Prefix: item}) {
						if err != nil {
							t.Error(err)
						}
					}
				},
			}
			for way, learn := range ways {
				_, _ = s.teach(usual, -1, -2)
				s.beforeRead.Store(new(func() { learn(fmt.Sprintf("{item%d}", s.items.Load())) }))
				if seen, _, err := s.take(nil, -1, 0); seen != -7 || err != nil {
					t.Errorf("its client had %s -7, and the step read %d (%v)", way, seen, err)
				}
			}
		})
	}
}

// Runs of one claim, of claims that follow one another, and transactions of another client all want one key.
func TestRunsThatAreClaimedTogetherGetANumberEach(t *testing.T) {
	t.Parallel()
	const runs, transactions, stock = 400, 40, 1000
	s := newShelf(t)
	_, _ = s.teach(9, 5, 6)
	s.put(s.other, "{hot}", stock)
	s.takeSeen()
	var all errgroup.Group
	all.SetLimit(50)
	var got sync.Map
	for i := range runs + transactions {
		all.Go(func() (err error) {
			var left int
			if i%11 == 0 {
				err = s.other.Transact(t.Context(), func(tx *keelson.Tx) (err error) {
					left, err = s.stock.GetTx(tx, "{hot}")
					return errors.Join(err, s.stock.PutTx(tx, "{hot}", left-1))
				})
			} else {
				left, err = s.taking.Execute(t.Context(), s.other, fmt.Sprint("{hot}/", i), "{hot}")
			}
			if _, twice := got.LoadOrStore(left, true); twice && err == nil {
				err = fmt.Errorf("two were told that %d are left", left)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	if left, err := s.stock.Get(t.Context(), s.other, "{hot}"); left != stock-runs-transactions || err != nil {
		t.Errorf("%d are left (%v), want %d", left, err, stock-runs-transactions)
	}
	t.Logf("%d runs took %d attempts", runs, len(s.takeSeen()))
}
