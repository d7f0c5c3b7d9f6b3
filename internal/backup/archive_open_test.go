//go:build open

package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/objects"
)

func TestARestoredClusterAdoptsAFullArchive(t *testing.T) {
	store := startInMemory(t, oneSmallNode).fullWithoutHeads()
	replayed(t, store, time.Time{}).adopt(store)
}

func TestMarksArePrunedWhileBasesFail(t *testing.T) {
	s, folder := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	sh := s.ship(failing{folder, func(name string, create func() error) error {
		if strings.HasPrefix(name, "files/") {
			return errFull
		}
		return create()
	}})
	sh.await("failed bases", func(now backup.Shipped) bool { return now.FailedBases > 1 && now.Marks > 5 })
	s.check(sh.stop(), s.look(folder).Prune(t.Context(), time.Now(), func(err error) { t.Log(err) }))
	if _, err := s.look(folder).Read(t.Context(), 1); err == nil {
		t.Error("an old mark that no base leads to is still there")
	}
}

func TestTheStatusShowsAPauseBetweenMarksOfFormat13(t *testing.T) {
	s, dir := startInMemory(t, oneSmallNode), t.TempDir()
	store := objects.Folder(dir)
	sh := s.ship(store)
	sh.catchUp()
	sh.catchUp()
	s.check(sh.stop())
	survey := s.look(store)
	for number := 1; number <= survey.Newest; number++ {
		m, err := survey.Read(t.Context(), number)
		s.check(err)
		if m.Steady = 0; number < survey.Newest {
			m.Manifest.TimeMs -= time.Hour.Milliseconds()
		}
		data, err := m.Encode()
		s.check(err, os.WriteFile(filepath.Join(dir, fmt.Sprintf("marks/%010d", number)), data, 0o600))
	}
	if spans, _, err := s.look(store).Spans(t.Context()); err != nil || len(spans) != 2 {
		t.Errorf("an hour without marks leaves %d spans: %v", len(spans), err)
	}
}
