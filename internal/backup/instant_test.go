package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
)

func TestATrialThatHadTheStoreForAWhileIsRestoredOnlyByName(t *testing.T) {
	t.Parallel()
	s, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	shipChain := func(of site, length int) time.Time {
		of.newChain().grow(length)
		sh := of.ship(store)
		defer func() { of.check(sh.stop()) }()
		return sh.catchUp()
	}
	ownAt := shipChain(s, 3)
	trial := replayed(t, store, time.Time{})
	trial.adopt(store)
	trialAt := shipChain(trial, 20)
	s.adopt(store)
	empty := startInMemory(t, emptyNode)
	requireRefusal := func(at time.Time) {
		t.Helper()
		job := empty.replayJob(store, at)
		job.AcceptLoss = true
		if _, err := job.Restore(t.Context(), empty.Addrs, 0); !errors.Is(err, backup.ErrGivenBack) {
			t.Fatalf("a restore up to %v gives %v", at, err)
		}
	}
	requireRefusal(time.Time{})
	sh := s.ship(failing{store, func(name string, create func() error) error {
		if strings.HasPrefix(name, "files/") {
			return errFull
		}
		return create()
	}})
	sh.await("marks without a base", func(now backup.Shipped) bool { return now.Marks > 1 })
	s.check(sh.stop())
	requireRefusal(time.Time{})
	requireRefusal(time.Now())
	replayed(t, store, ownAt).requireChain(3)
	replayed(t, store, trialAt).requireChain(20)
	shipChain(s, 5)
	replayed(t, store, time.Time{}).requireChain(5)
}

func TestDamageInAnAbandonedArchiveSparesANewerBackup(t *testing.T) {
	t.Parallel()
	s, dir := startInMemory(t, oneSmallNode), t.TempDir()
	store := objects.Folder(dir)
	sh := s.ship(store)
	sh.catchUp()
	sh.catchUp()
	s.check(sh.stop())
	survey, length := s.look(store), s.newChain().grow(5)
	lose := func(mark int) { s.check(os.Remove(filepath.Join(dir, fmt.Sprintf("marks/%010d", mark)))) }
	lose(survey.Newest - 1)
	empty := startInMemory(t, emptyNode)
	if _, err := empty.replayJob(store, time.Time{}).Restore(t.Context(), empty.Addrs, 0); !errors.Is(err, archive.ErrDamaged) {
		t.Fatalf("without a newer backup, a restore gives %v", err)
	}
	s.takeTo(store)
	replayed(t, store, time.Time{}).requireChain(length)
	lose(survey.Bases[0].Mark.Number)
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestAGivenBackStoreKeepsItsOwnersBackupsAndRemembersItsTrial(t *testing.T) {
	t.Parallel()
	s, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	chain := s.newChain()
	length := chain.grow(3)
	own := s.takeTo(store).Number
	trial := replayed(t, store, time.Time{})
	trial.adopt(store)
	trial.takeTo(store)
	trial.takeTo(store)
	s.adopt(store)
	done, err := catalog.Pruning{Keep: catalog.MinKeep, Warn: func(err error) { t.Error(err) }}.Run(t.Context(), store)
	if err != nil || done.Deleted != 0 {
		t.Fatalf("a prune beside the owner's only backup gives %+v and %v", done, err)
	}
	heir, empty := startInMemory(t, emptyNode), startInMemory(t, emptyNode)
	named := heir.replayJob(store, time.Time{})
	named.Number = own
	s.check(errorOf(named.Restore(t.Context(), heir.Addrs, 0)))
	heir.adopt(store)
	if _, err := empty.replayJob(store, time.Time{}).Restore(t.Context(), empty.Addrs, 0); !errors.Is(err, backup.ErrGivenBack) {
		t.Fatalf("before the heir's first backup, a plain restore gives %v", err)
	}
	s.adopt(store)
	s.takeTo(store)
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestAStoreThatPassesFromATrialToTheOwnersHeirKeepsTheOwnersBackup(t *testing.T) {
	t.Parallel()
	s, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	own := s.takeTo(store).Number
	trial := replayed(t, store, time.Time{})
	trial.adopt(store)
	trial.takeTo(store)
	trial.takeTo(store)
	heir, empty := startInMemory(t, emptyNode), startInMemory(t, emptyNode)
	named := heir.replayJob(store, time.Time{})
	named.Number = own
	s.check(errorOf(named.Restore(t.Context(), heir.Addrs, 0)))
	heir.adopt(store)
	done, err := catalog.Pruning{Keep: catalog.MinKeep, Warn: func(err error) { t.Error(err) }}.Run(t.Context(), store)
	if err != nil || done.Deleted != 0 {
		t.Errorf("a prune beside the owner's only backup gives %+v and %v", done, err)
	}
	if _, err := empty.replayJob(store, time.Time{}).Restore(t.Context(), empty.Addrs, 0); !errors.Is(err, backup.ErrGivenBack) {
		t.Errorf("before the heir's first backup, a plain restore gives %v", err)
	}
}

func TestATrialsBasesDoNotPushTheOwnersOutOfAnArchive(t *testing.T) {
	t.Parallel()
	s, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	length, sh := s.newChain().grow(3), s.ship(store)
	ownAt := sh.catchUp()
	s.check(sh.stop())
	for range 2 {
		trial := replayed(t, store, time.Time{})
		trial.adopt(store)
		sh := trial.ship(store)
		sh.catchUp()
		s.check(sh.stop())
	}
	s.adopt(store)
	s.check(s.look(store).Prune(t.Context(), time.Now().Add(time.Hour), func(err error) { t.Error(err) }))
	replayed(t, store, ownAt).requireChain(length)
}
