package backup_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/node/nodetest"
)

var oneSmallNode = nodetest.Options{Nodes: 1, Partitions: 1}

func (s site) adopt(store objects.Store) {
	s.Helper()
	_, _, err := s.storeJob(store, nil).Adopt(s.Context())
	s.check(err)
}

func TestATrialCopyAtTheFirstAddressIsNeitherBackedUpNorShipped(t *testing.T) {
	t.Parallel()
	s, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	s.takeTo(store)
	trial, c := replayed(t, store, time.Time{}), s.newChain()
	length := c.grow(5)
	job := s.storeJob(store, nil)
	job.Addrs = slices.Concat(trial.Addrs, s.Addrs)
	s.check(errorOf(job.Take(t.Context(), unpaced)))
	replayed(t, store, time.Time{}).requireChain(length)
	folder, newStore := s.job(filepath.Join(t.TempDir(), "monday")), job
	folder.Addrs, newStore.Store = job.Addrs, objects.Folder(t.TempDir())
	for _, ambiguous := range []backup.Job{folder, newStore} {
		if _, err := ambiguous.Take(t.Context(), unpaced); !errors.Is(err, backup.ErrTwoClusters) {
			t.Errorf("with nothing to say which cluster is meant, a backup gives %v", err)
		}
	}

	sh := s.shipJob(job)
	length = c.grow(5)
	sh.catchUp()
	missed := sh.Shipped().MissedMarks
	s.Stop(0)
	sh.await("attempts", func(now backup.Shipped) bool { return now.MissedMarks > missed+4 })
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestAShipperTakesNoLogFromAnotherCluster(t *testing.T) {
	t.Parallel()
	s, other, store := startInMemory(t, oneSmallNode), startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	other.newChain().grow(300)
	var reads atomic.Int64
	sh := s.shipJob(s.detouredJob(store, other, func(r *http.Request) bool { return path.Base(r.URL.Path) == "ReadLog" && reads.Add(1)%3 == 0 }))
	c := s.newChain()
	for range 4 {
		c.grow(3)
		sh.catchUp()
	}
	sh.require(1, 0)
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(c.grow(0))
}

func TestAnAdoptionEndsTheFormerClustersShipperAndOutranksItsMarks(t *testing.T) {
	t.Parallel()
	old, dir := startInMemory(t, oneSmallNode), t.TempDir()
	store := objects.Folder(dir)
	sh := old.ship(store)
	sh.catchUp()
	heir := replayed(t, store, time.Time{})
	length := heir.newChain().grow(5)
	heir.adopt(store)
	if <-sh.ended; !errors.Is(sh.stop(), catalog.ErrStranger) {
		t.Fatalf("the old cluster's shipper gives %v", sh.stop())
	}
	// A shipper that knows of no heads goes on, in what is here a copy of the store.
	unaware := t.TempDir()
	old.check(os.CopyFS(unaware, os.DirFS(dir)), os.RemoveAll(filepath.Join(unaware, "heads")))
	heir.takeTo(store)
	sh = old.ship(objects.Folder(unaware))
	sh.catchUp()
	old.check(sh.stop())
	for _, group := range []string{"marks", "logs"} {
		old.check(os.RemoveAll(filepath.Join(dir, group)), os.Rename(filepath.Join(unaware, group), filepath.Join(dir, group)))
	}
	replayed(t, store, time.Time{}).requireChain(length)
	replayed(t, store, time.Now()).requireChain(length)
}

func TestAnAdoptionEndsAShipperWhoseClusterIsGone(t *testing.T) {
	t.Parallel()
	old, store := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
	sh := old.ship(store)
	sh.catchUp()
	old.Stop(0)
	replayed(t, store, time.Time{}).adopt(store)
	sh.requireEnd(catalog.ErrStranger)
}

func (sh shipping) requireEnd(want error) {
	sh.Helper()
	sh.Await("the shipper's end", func() bool {
		select {
		case <-sh.ended:
			return true
		default:
			return false
		}
	})
	if err := sh.stop(); !errors.Is(err, want) {
		sh.Fatalf("the shipper gives %v", err)
	}
}

func TestTheMarksOfAClusterThatTookItsStoreBackOutrankADrillsBackup(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	store := objects.Folder(s.withBases(1))
	drill := replayed(t, store, time.Time{})
	drill.adopt(store)
	drill.takeTo(store)
	s.adopt(store)
	length, sh := s.newChain().grow(5), s.ship(store)
	at := sh.catchUp()
	sh.require(0, 0)
	s.check(sh.stop())
	replayed(t, store, time.Time{}).adopt(store)
	replayed(t, store, time.Time{}).requireChain(length)
	replayed(t, store, at).requireChain(length)

	drill.adopt(store) // It has had the store before, so either may now be the real one.
	empty := startInMemory(t, emptyNode)
	if _, err := empty.replayJob(store, time.Time{}).Restore(t.Context(), empty.Addrs, 0); !errors.Is(err, backup.ErrGivenBack) {
		t.Fatalf("a plain restore gives %v", err)
	}
	replayed(t, store, at).requireChain(length)
}

func TestAShipperWaitsForAFolderThatIsAway(t *testing.T) {
	t.Parallel()
	s, dir := startInMemory(t, oneSmallNode), filepath.Join(t.TempDir(), "archive")
	store, c := objects.Folder(dir), s.newChain()
	sh := s.ship(store)
	sh.catchUp()
	s.check(os.Rename(dir, dir+".away"))
	sh.await("failures", func(now backup.Shipped) bool { return now.StoreFailures > 2 })
	s.check(os.Rename(dir+".away", dir))
	length := c.grow(5)
	sh.catchUp()
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestAnAdoptedStoreIsNotFoundedAgainWhileItsVolumeIsAway(t *testing.T) {
	t.Parallel()
	s, dir := startInMemory(t, oneSmallNode), filepath.Join(t.TempDir(), "archive")
	s.takeTo(objects.Folder(dir))
	heir := replayed(t, objects.Folder(dir), time.Time{})
	heir.adopt(objects.Folder(dir))
	s.check(os.Rename(dir, dir+".away"))
	if _, err := heir.storeJob(objects.Folder(dir), nil).Take(t.Context(), unpaced); !errors.Is(err, catalog.ErrAway) {
		t.Fatalf("the heir's first backup gives %v", err)
	}
}

func TestNoStoreIsFoundedWhileItsVolumeIsAway(t *testing.T) {
	t.Parallel()
	s, dir := startInMemory(t, oneSmallNode), filepath.Join(t.TempDir(), "archive")
	s.takeTo(objects.Folder(dir))
	s.takeTo(objects.Folder(filepath.Join(t.TempDir(), "another")))
	s.check(os.Rename(dir, dir+".away"))
	for _, beneath := range []string{"no folder", "an empty mount point"} {
		fresh := catalog.Witnessed(objects.Folder(dir))
		if _, err := s.storeJob(fresh, nil).Take(t.Context(), unpaced); !errors.Is(err, catalog.ErrAway) {
			t.Fatalf("with %s, a backup gives %v", beneath, err)
		}
		s.ship(fresh).requireEnd(catalog.ErrAway)
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Fatalf("with %s, the refused commands have left %v", beneath, left)
		}
		s.check(os.MkdirAll(dir, 0o700))
	}
	s.check(os.WriteFile(filepath.Join(dir, folderMarker), nil, 0o600))
	if taken := s.takeTo(objects.Folder(dir)); taken.Number != 1 {
		t.Errorf("a store that was begun anew has backup %d", taken.Number)
	}
}

func TestAShipperThatIsCutOffInAMarkEndsAfterAnAdoption(t *testing.T) {
	t.Parallel()
	for name, heirShips := range map[string]bool{"its number is taken": true, "its number is free": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, folder := startInMemory(t, oneSmallNode), objects.Folder(t.TempDir())
			var cuts, isCut atomic.Bool
			healed := make(chan struct{})
			heal := sync.OnceFunc(func() { close(healed) })
			defer heal()
			sh := old.ship(failing{folder, func(name string, create func() error) error {
				if strings.HasPrefix(name, "marks/") && !strings.Contains(name, ".") && cuts.Load() && !isCut.Swap(true) {
					if <-healed; !heirShips {
						return errors.New("the link has broken")
					}
				}
				return create()
			}})
			sh.catchUp()
			cuts.Store(true)
			old.Await("the cut", isCut.Load)
			heir := replayed(t, folder, time.Time{})
			if heir.adopt(folder); heirShips {
				next := heir.ship(folder)
				next.catchUp()
				heir.check(next.stop())
			}
			newest := old.look(folder).Newest
			heal()
			if <-sh.ended; !errors.Is(sh.stop(), catalog.ErrStranger) || old.look(folder).Newest != newest {
				t.Fatalf("the old cluster's shipper has stored %d marks, and gives %v", old.look(folder).Newest-newest, sh.stop())
			}
		})
	}
}

// fullWithoutHeads is an archive of three bases as format 13 wrote it. It takes no write until a prune has deleted a file.
func (s site) fullWithoutHeads() objects.Store {
	s.Helper()
	dir := s.withBases(catalog.MinKeep + 1)
	folder := objects.Folder(dir)
	s.check(os.RemoveAll(filepath.Join(dir, "heads")), os.Remove(filepath.Join(dir, folderMarker)))
	files := len(s.filesIn(folder))
	var hasRoom atomic.Bool
	return failing{folder, func(_ string, create func() error) error {
		if listed, err := folder.List(s.Context(), "files"); err == nil && len(listed) < files {
			hasRoom.Store(true)
		}
		if !hasRoom.Load() {
			return errFull
		}
		return create()
	}}
}

func TestAShipperPrunesAFullStoreThatHasNoHead(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	store := s.fullWithoutHeads()
	sh := s.ship(store, func(how *backup.Shipping) { how.Keep = time.Millisecond })
	length := s.newChain().grow(5)
	sh.catchUp()
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)
}

// mounting is a folder whose volume comes late.
type mounting struct {
	objects.Folder
	beneath objects.Folder
	isThere *atomic.Bool
}

func (m mounting) now() objects.Folder {
	if m.isThere.Load() {
		return m.Folder
	}
	return m.beneath
}

func (m mounting) List(ctx context.Context, group string) ([]objects.Info, error) {
	return m.now().List(ctx, group)
}

func (m mounting) Stat(ctx context.Context, name string) (objects.Info, error) {
	return m.now().Stat(ctx, name)
}

func TestAShipperThatStartsBeforeItsVolumeGoesOnFromTheLastMark(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	dir := s.withBases(3)
	folder := objects.Folder(dir)
	s.check(s.look(folder).Prune(t.Context(), time.Now(), func(err error) { t.Error(err) }), os.RemoveAll(filepath.Join(dir, "heads")))
	length, newest := s.newChain().grow(5), s.look(folder).Newest
	var isThere atomic.Bool
	job := s.meddledJob("", func(c call) error {
		if c.method == "Mark" {
			isThere.Store(true)
		}
		return nil
	})
	job.Store = catalog.Witnessed(mounting{folder, objects.Folder(t.TempDir()), &isThere})
	sh := s.shipJob(job)
	sh.await("a mark", func(now backup.Shipped) bool { return now.Marks > 0 })
	if s.look(folder).Newest == newest {
		t.Fatalf("the shipper has stored a mark, and the newest is still %d", newest)
	}
	sh.catchUp()
	s.check(sh.stop())
	replayed(t, folder, time.Time{}).requireChain(length)
}
