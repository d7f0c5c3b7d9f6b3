package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/backup/objects"
)

// stopping calls everything missing for some reads in a row. Nothing shows that it has come back, and it takes all writes.
type stopping struct {
	objects.Store
	empty        objects.Folder
	reads        *atomic.Int64
	from, length int64
}

func (s stopping) now() objects.Store {
	if n := s.reads.Add(1); s.from < n && n <= s.from+s.length {
		return s.empty
	}
	return s.Store
}

func (s stopping) Found(ctx context.Context) error { return objects.Found(ctx, s.Store) }

func (s stopping) List(ctx context.Context, group string) ([]objects.Info, error) {
	return s.now().List(ctx, group)
}

func (s stopping) Stat(ctx context.Context, name string) (objects.Info, error) {
	return s.now().Stat(ctx, name)
}

func (s stopping) Read(ctx context.Context, name string, offset int64, into []byte) error {
	return s.now().Read(ctx, name, offset, into)
}

// atEachRead runs a command with an outage of a seeded length from each of its reads on, and with one from its start up to each.
func atEachRead(t *testing.T, store objects.Store, command func(objects.Store)) {
	lengths, empty := newDice(0, 0), objects.Folder(t.TempDir())
	for from, reached := int64(0), true; reached; from++ {
		for _, outage := range [][2]int64{{0, from}, {from, 1 << lengths.roll(5)}} {
			away := stopping{store, empty, new(atomic.Int64), outage[0], outage[1]}
			if command(catalog.Witnessed(away)); t.Failed() {
				t.Fatalf("the outage was of %d reads after %d", away.length, away.from)
			}
			reached = away.reads.Load() > from
		}
	}
}

// undeletable fails a test in place of each delete.
type undeletable struct {
	objects.Store
	t *testing.T
}

func (u undeletable) Delete(_ context.Context, name string) error {
	u.t.Errorf("%s is deleted", name)
	return nil
}

// withBases gives the folder of an archive in which marks follow the last base.
func (s site) withBases(bases int) string {
	dir := s.TempDir()
	for range bases {
		var isBased atomic.Bool
		sh := s.ship(failing{objects.Folder(dir), func(name string, create func() error) error {
			if isBased.Load() {
				return errFull
			}
			isBased.Store(strings.HasSuffix(name, ".whole"))
			return create()
		}}, func(how *backup.Shipping) { how.BaseEvery = how.MarkEvery })
		sh.await("a base", func(now backup.Shipped) bool { return now.Bases > 0 })
		s.check(sh.stop())
	}
	sh := s.ship(objects.Folder(dir))
	sh.catchUp()
	s.check(sh.stop())
	return dir
}

func describe(ctx context.Context, store objects.Store) (string, error) {
	survey, err := marks.Look(ctx, store)
	if err != nil || survey.Newest == 0 {
		return "", err
	}
	spans, damage, err := survey.Spans(ctx)
	text := fmt.Sprint(survey.Head, survey.Newest, len(survey.Bases), survey.Damage, damage)
	for _, span := range spans {
		text += fmt.Sprint(" ", span.First.Number, span.Last.Number, span.Backups)
	}
	return text, err
}

func TestAnOutageAtAnyReadHidesNothingAndDeletesNothing(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	dir := s.withBases(3)
	store, pruning := objects.Folder(dir), catalog.Pruning{Keep: 2, Warn: func(err error) { t.Error(err) }}
	s.check(errorOf(pruning.Run(t.Context(), store)))
	for range 2 {
		wanted, err := describe(t.Context(), store)
		s.check(err)
		atEachRead(t, store, func(store objects.Store) {
			if got, err := describe(t.Context(), store); err == nil && got != "" && got != wanted {
				t.Errorf("the archive is %s, and not %s", got, wanted)
			}
		})
		tooLate := time.Now().Add(time.Hour) // So the restore says what it would take, and founds nothing.
		restore := func(store objects.Store) error {
			return errorOf(backup.Job{Store: store, At: tooLate}.Restore(t.Context(), nil, 0))
		}
		loss := restore(store)
		if !errors.As(loss, new(backup.LossError)) {
			t.Fatal(loss)
		}
		atEachRead(t, store, func(store objects.Store) {
			if err := restore(store); errors.As(err, new(backup.LossError)) && err.Error() != loss.Error() {
				t.Errorf("the restore says %q, and not %q", err, loss)
			}
		})
		atEachRead(t, undeletable{store, t}, func(store objects.Store) { _, _ = pruning.Run(t.Context(), store) })
		s.check(os.RemoveAll(filepath.Join(dir, "heads"))) // as in a store of format 13
	}
}

func TestAnOutageSpoilsNothingThatIsReadBack(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	folder := objects.Folder(s.withBases(1))
	for _, group := range []string{"logs/", "files/", "backups/"} {
		var isArmed atomic.Bool
		var lies atomic.Int64
		sh := s.ship(catalog.Witnessed(lapsing{folder, func(name string) bool {
			return isArmed.Load() && strings.HasPrefix(name, group) && lies.Add(1) == 1
		}}), func(how *backup.Shipping) { how.BaseEvery = 24 * time.Second })
		sh.catchUp()
		isArmed.Store(true)
		sh.await("the object to be read again", func(now backup.Shipped) bool { return lies.Load() > 1 || now.Damages > 0 })
		sh.catchUp()
		s.check(sh.stop())
		if _, damage, err := s.look(folder).Spans(t.Context()); damage != nil || err != nil || sh.Shipped().Damages > 0 {
			t.Fatalf("after a lapse in %s the archive has %v: %v", group, damage, err)
		}
	}
}

// lapsing calls some objects missing when they are read.
type lapsing struct {
	objects.Folder
	hides func(name string) bool
}

func (l lapsing) Read(ctx context.Context, name string, offset int64, into []byte) error {
	if l.hides(name) {
		return objects.ErrMissing
	}
	return l.Folder.Read(ctx, name, offset, into)
}

func TestAPruneBesideTheStatusIsNoDamage(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	store := objects.Folder(s.withBases(3))
	survey := s.look(store)
	s.check(s.look(store).Prune(t.Context(), time.Now(), func(err error) { t.Error(err) }))
	spans, damage, err := survey.Spans(t.Context())
	if damage != nil || err != nil || len(spans) == 0 || slices.Contains(spans[len(spans)-1].Backups, survey.Bases[0].Backup) {
		t.Errorf("the spans are %v, with %v: %v", spans, damage, err)
	}
}
