package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/objects"
)

func TestAShipperFindsRotAndTakesABase(t *testing.T) {
	t.Parallel()
	for _, group := range []string{"logs", "files"} {
		t.Run(group, func(t *testing.T) {
			t.Parallel()
			s, folder := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
			c, sh := s.newChain(), s.ship(folder)
			sh.catchUp()
			sh.catchUp()
			listed, err := folder.List(t.Context(), group)
			sh.catchUp()
			s.check(err, sh.stop())
			var noBases atomic.Bool
			noBases.Store(true)
			store := failing{rotten{folder, func(name string) bool { return name == listed[len(listed)-1].Name }}, func(name string, create func() error) error {
				if noBases.Load() && strings.HasPrefix(name, "files/") {
					return errFull
				}
				return create()
			}}
			began := time.Now()
			sh = s.ship(store)
			sh.await("the damage", func(now backup.Shipped) bool { return now.Damages > 0 && now.Marks > 1 })
			if now := sh.Shipped(); now.Restorable.After(began) {
				t.Errorf("an instant after the damage counts as restorable: %+v", now)
			}
			noBases.Store(false)
			length := c.grow(5)
			sh.catchUp()
			s.check(sh.stop())
			replayed(t, store, time.Time{}).requireChain(length)
			if _, damage, err := s.look(store).Spans(t.Context()); err != nil || len(damage) != 1 {
				t.Errorf("the spans have %v: %v", damage, err)
			}
		})
	}
}

func TestNoRestoreOrPruneCountsOnABaseThatWasFoundRotten(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	length := s.newChain().grow(5)
	folder := objects.Folder(s.withBases(2))
	store := rotten{folder, func(name string) bool { return strings.HasPrefix(name, "files/000002-") }}
	sh := s.ship(failing{store, func(name string, create func() error) error {
		if strings.HasPrefix(name, "backups/") {
			return errFull
		}
		return create()
	}})
	sh.await("the damage", func(now backup.Shipped) bool { return now.Damages > 0 })
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)

	sh = s.ship(folder) // Only the note tells this one.
	sh.catchUp()
	sh.require(1, 0)
	s.check(sh.stop(), s.look(store).Prune(t.Context(), time.Now(), func(err error) { t.Error(err) }))
	if bases := s.look(store).Bases; bases[0].Backup != 1 {
		t.Errorf("a prune has left the bases %v", bases)
	}
}

func TestBasesInARowShareNoObjectWhateverLiesBetween(t *testing.T) {
	t.Parallel()
	s, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	for range 3 {
		sh := s.ship(store, func(how *backup.Shipping) { how.BaseEvery = how.MarkEvery })
		sh.await("a base", func(now backup.Shipped) bool { return now.Bases > 0 })
		s.check(sh.stop())
		s.takeTo(store)
	}
	bases := s.look(store).Bases
	for i, base := range bases[1:] {
		if base.Side == bases[i].Side {
			t.Errorf("bases %d and %d are on one side", bases[i].Backup, base.Backup)
		}
	}
}

func (s site) requireLoss(job backup.Job, says string) site {
	s.Helper()
	if _, err := job.Restore(s.Context(), s.Addrs, 0); !errors.As(err, new(backup.LossError)) || !strings.Contains(err.Error(), says) || s.Node(0).Layout() != nil {
		s.Fatalf("a restore that gives up instants ends with %v", err)
	}
	job.AcceptLoss, job.Progress = true, func(backup.Progress) {}
	s.check(errorOf(job.Restore(s.Context(), s.Addrs, 0)))
	return s
}

func TestAnOutageOfTheShipperIsAGapInTheStatusAndForARestore(t *testing.T) {
	t.Parallel()
	s, dir := startInMemory(t, oneSmallNode), t.TempDir()
	store, c := objects.Folder(dir), s.newChain()
	sh := s.ship(store)
	sh.catchUp()
	before := c.grow(5)
	sh.catchUp()
	s.check(sh.stop())
	// All that it has stored is made an hour older.
	survey := s.look(store)
	for number := 1; number <= survey.Newest; number++ {
		m, err := survey.Read(t.Context(), number)
		s.check(err)
		m.Manifest.TimeMs -= time.Hour.Milliseconds()
		data, err := m.Encode()
		s.check(err, os.WriteFile(filepath.Join(dir, fmt.Sprintf("marks/%010d", number)), data, 0o600))
	}
	length := c.grow(5)
	sh = s.ship(store)
	sh.catchUp()
	sh.require(0, 0)
	s.check(sh.stop())
	if spans, _, err := s.look(store).Spans(t.Context()); err != nil || len(spans) != 2 || spans[1].Last.Number != survey.Newest || spans[0].First.Number != survey.Newest+1 {
		t.Errorf("the spans are %v: %v", spans, err)
	}
	within, beyond, bare := startInMemory(t, emptyNode), startInMemory(t, emptyNode), startInMemory(t, emptyNode)
	within.requireLoss(within.replayJob(store, time.Now().Add(-time.Hour/2)), "falls into a gap").requireChain(before)
	last, err := survey.Read(t.Context(), survey.Newest)
	s.check(err)
	early := startInMemory(t, emptyNode)
	early.requireLoss(early.replayJob(store, last.Time().Add(time.Millisecond)), "falls into a gap").requireChain(before)
	replayed(t, store, last.Time()).requireChain(before)
	beyond.requireLoss(beyond.replayJob(store, time.Now().Add(time.Hour)), "after the store's end").requireChain(length)
	job := bare.replayJob(store, time.Time{})
	job.Number = 1
	bare.requireLoss(job, "none of the").requireChain(0)
}
