package worker_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// Large steps go straight to their sites, and small ones through the relay. Each is answered before
// home has recorded it, so the next one may come too early.
func TestLargeAndSmallStepsInEveryPartitionApplyOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const steps = 30
	s, large := newSite(t), strings.Repeat("x", 8<<10)
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		for i := range steps {
			route := "{" + s.name("site", i%3) + "}"
			sum, err := keelson.Commit(run, "add", func(tx *keelson.Tx) (keelson.Pending[int64], error) {
				_, _ = notes.AppendTx(tx, route, large[:i%2*len(large)])
				return counts.AddWithinTx(tx, route, 1, 0, steps/3-1)
			})
			got, _ := sum.Get()
			if refused := i >= steps-3; errors.Is(err, keelson.ErrOutOfBounds) != refused || !refused && got != int64(i/3+1) {
				return "", fmt.Errorf("step %d gave %d, %w", i, got, err)
			}
		}
		return "", nil
	})
	id := s.name("run", 0)
	s.start(id, "")
	s.await(id)
	for p := range 3 {
		end, err := notes.End(t.Context(), s.client, "{"+s.name("site", p)+"}")
		check(t, err)
		if end != steps/3-1 {
			t.Errorf("the stream in partition %d has %d records", p, end)
		}
	}
}

// Each of these steps fits the history alone. Together they would also fill its reserve.
func TestVisitsAtTheSameTimeLeaveRoomForCompensations(t *testing.T) {
	t.Parallel()
	const branches, resultBytes = 24, api.MaxHistoryBytes / 16
	s, large := newSite(t), strings.Repeat("x", resultBytes)
	stream, undone := s.name("site", 1), s.name("undone", 0)
	var begun atomic.Int32
	together := make(chan struct{})
	write := func(run *keelson.Run) error {
		_, err := keelson.Commit(run, "write", func(tx *keelson.Tx) (string, error) {
			if begun.Add(1) == branches {
				close(together)
			}
			<-together
			return large, errorOf(notes.AppendTx(tx, stream, large[:8<<10]))
		})
		return err
	}
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		run.Compensate(func(run *keelson.Run) error { return swap(run, "undo", undone, 1) })
		return "", keelson.Parallel(run, "all", slices.Repeat([]func(*keelson.Run) error{write}, branches)...)
	})
	id := s.name("run", 0)
	s.start(id, "")
	_, err := flow.Await(t.Context(), s.client, id)
	want(t, "the run failed in its full history", errors.Is(err, keelson.ErrTooLarge), true)
	want(t, "compensations", s.count(undone), 1)
}

// Through the relay it would lose to every step that has a visit. The attempt that finds the key busy is dropped.
func TestAStepThatNeedsTheVersionOfABusyKeyAsksForAVisit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	key, id := s.name("site", 1), s.name("run", 0)
	loser, err := driver.Connect(t.Context(), driver.Options{Addrs: s.Addrs})
	check(t, err)
	t.Cleanup(func() { loser.Close() })
	var attempts atomic.Int32
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) {
		return "", run.Commit("add", func(tx *keelson.Tx) error {
			attempts.Add(1)
			_, turn, _ := loser.TakeTurn(t.Context(), driver.Swap{Namespace: s.namespace, Key: key, AfterConflict: true})
			turn.Pass()
			count, err := counts.LookupTx(tx, key)
			return errors.Join(err, counts.PutTx(tx, key, count.Value+1))
		})
	})
	// A new leader has forgotten that the key is busy.
	for runs := 0; int(attempts.Load()) == runs; runs++ {
		if runs == 5 {
			t.Fatal("every first attempt was sent")
		}
		s.start(fmt.Sprint("{", id, "}/", runs), "")
		s.await(fmt.Sprint("{", id, "}/", runs))
		want(t, "the count", s.count(key), runs+1)
	}
}
