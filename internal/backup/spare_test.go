package backup_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/objects"
)

// beatWatcher calls a function before each question about a beat.
type beatWatcher struct {
	objects.Folder
	onBeat func()
}

func (w beatWatcher) Stat(ctx context.Context, name string) (objects.Info, error) {
	if strings.Contains(name, ".beat-") {
		w.onBeat()
	}
	return w.Folder.Stat(ctx, name)
}

// addSpare holds up the spare's first look until there is another mark, since a crowded machine delays marks that are milliseconds apart.
func (sh shipping) addSpare(folder objects.Folder) shipping {
	sh.Helper()
	var looks atomic.Bool
	marked := make(chan struct{})
	release := sync.OnceFunc(func() { close(marked) })
	defer release()
	spare := sh.ship(beatWatcher{folder, func() { looks.Store(true); <-marked }}, func(how *backup.Shipping) { how.SpareAfter = 3 * time.Second })
	spare.await("its first look", func(now backup.Shipped) bool { return looks.Load() || now.Marks > 0 })
	sh.catchUp()
	release()
	spare.requireWaiting()
	return spare
}

func (sh shipping) requireWaiting() {
	sh.Helper()
	sh.await("its wait", func(now backup.Shipped) bool { return now.IsSpare || now.Marks > 0 })
	if sh.Shipped().Marks > 0 {
		sh.Fatal("a shipper that starts has deposed one that was at work")
	}
}

func TestOfTwoShippersTheSecondWaits(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	bucket := s.newBucket()
	first := s.ship(bucket, func(how *backup.Shipping) { how.MarkEvery = 3 * time.Second })
	first.await("a base", func(now backup.Shipped) bool { return now.Bases > 0 })
	s.ship(bucket, func(how *backup.Shipping) { how.SpareAfter = time.Hour }).requireWaiting()
}

func TestASpareWaitsWhileAShipperLivesThoughItsMarksAreLate(t *testing.T) {
	t.Parallel()
	s, folder := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	var isSlow atomic.Bool
	var beats atomic.Int64
	var uplink sync.RWMutex
	c := s.newChain()
	first := s.ship(failing{folder, func(name string, create func() error) error {
		if strings.Contains(name, ".beat-") && isSlow.Load() {
			beats.Add(1)
		} else if strings.HasPrefix(name, "logs/") {
			uplink.RLock()
			defer uplink.RUnlock()
		}
		return create()
	}})
	first.catchUp()
	spare := first.addSpare(folder)
	uplink.Lock()
	isSlow.Store(true)
	first.await("beats for longer than the spare waits", func(backup.Shipped) bool { return beats.Load() > 70 })
	uplink.Unlock()
	if first.catchUp(); spare.Shipped().Marks > 0 {
		t.Fatal("the spare has deposed a shipper that was at work")
	}
	s.check(first.stop())
	length := c.grow(5)
	spare.catchUp()
	spare.require(0, 0)
	s.check(spare.stop())
	replayed(t, folder, time.Time{}).requireChain(length)
}

func TestASpareTakesOverFromAShipperThatShipsNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"ReadLog", "logs/"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s, folder := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
			var isCut atomic.Bool
			pass := func(name string) error {
				if isCut.Load() && strings.HasPrefix(name, fault) {
					return errors.New("there is no route")
				}
				return nil
			}
			job := s.meddledJob("", func(c call) error { return pass(c.method) })
			job.Store = failing{folder, func(name string, create func() error) error {
				if err := pass(name); err != nil {
					return err
				}
				return create()
			}}
			first := s.shipJob(job, func(how *backup.Shipping) { how.SpareAfter = time.Hour })
			first.catchUp()
			spare := first.addSpare(folder)
			isCut.Store(true)
			length := s.newChain().grow(5)
			spare.catchUp()
			spare.require(0, 0)
			if fault == "ReadLog" { // It would go on pausing the cluster for marks.
				first.await("its wait", func(now backup.Shipped) bool { return now.IsSpare })
			}
			s.check(first.stop(), spare.stop())
			replayed(t, folder, time.Time{}).requireChain(length)
		})
	}
}
