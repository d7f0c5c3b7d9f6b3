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

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/backup/objects/s3"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/kit/s3test"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// failing passes each write through a function, which may leave it out or hide its result.
type failing struct {
	objects.Store
	around func(name string, create func() error) error
}

func (f failing) Create(ctx context.Context, name string, data []byte) error {
	return f.around(name, func() error { return f.Store.Create(ctx, name, data) })
}

// folderMarker is the file that founding a folder writes, unless it is there.
const folderMarker = "keelson-store"

func (f failing) Found(ctx context.Context) error {
	if _, isFounder := f.Store.(objects.Founder); !isFounder {
		return nil
	} else if isFounded, err := objects.Exists(ctx, f.Store, folderMarker); isFounded || err != nil {
		return err
	}
	return f.around(folderMarker, func() error { return objects.Found(ctx, f.Store) })
}

var errFull = errors.New("the store is full")

// smallDisk has a quarter of itself, which is 16 MiB, for the logs.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 64 << 20}, nil
}

func shortLog(_ int, cfg *node.Config) {
	cfg.KeepLog, cfg.FS = 1<<20, smallDisk{vfs.Default}
	cfg.Tune = func(cfg *replica.Config) { cfg.FlushBytes, cfg.Log.SegmentBytes = 512<<10, 256<<10 }
}

func TestAStoreThatIsDownForTooLongLeavesAGapAndStopsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1, Configure: shortLog})
	var noWrites, noBases atomic.Bool
	store := failing{objects.Folder(t.TempDir()), func(name string, create func() error) error {
		if noWrites.Load() || noBases.Load() && strings.HasPrefix(name, "files/") {
			return errFull
		}
		return create()
	}}
	c, sh := s.newChain(), s.ship(store)
	sh.catchUp()
	sh.catchUp()
	noWrites.Store(true)
	sh.await("a failure", func(now backup.Shipped) bool { return now.StoreFailures > 0 })
	before, records := c.grow(10), 24 // These are over four times the log that followers get.
	s.appendParcels(0, records)
	noWrites.Store(false)
	beforeAt := sh.catchUp()
	sh.require(1, 0)

	failures := sh.Shipped().StoreFailures
	noWrites.Store(true)
	noBases.Store(true)
	sh.await("a failure", func(now backup.Shipped) bool { return now.StoreFailures > failures })
	marked := s.look(store).Newest
	last, err := s.look(store).Read(t.Context(), marked)
	s.check(err)
	s.Await("the log to be dropped", func() bool {
		s.appendParcels(records, records+4)
		records += 4
		status, err := s.admin().LocalStatus(t.Context(), &api.Empty{})
		s.check(err)
		return max(status.Replicas[0].FirstIndex, status.Replicas[1].FirstIndex) > last.Entries[0].Index+10
	})
	length := c.grow(10)
	noWrites.Store(false)
	sh.await("a failed base", func(now backup.Shipped) bool { return now.Gaps > 0 && now.FailedBases > 0 })
	if now := sh.Shipped(); !now.Restorable.Before(now.Marked) {
		t.Errorf("a mark without a base counts as restorable: %+v", now)
	}
	early := startInMemory(t, emptyNode)
	early.requireLoss(early.replayJob(store, time.Time{}), "no whole base after it").requireChain(before)

	noBases.Store(false)
	sh.catchUp()
	s.check(sh.stop())
	if spans, damage, err := s.look(store).Spans(t.Context()); len(spans) != 2 || damage != nil || err != nil {
		t.Errorf("the spans are %v, with %v and %v", spans, damage, err)
	}
	replayed(t, store, beforeAt).requireChain(before)
	replayed(t, store, time.Time{}).requireChain(length).requireLedger(records)
}

func TestANodeThatRestartsWhileTheShipperIsDownKeepsUnshippedLog(t *testing.T) {
	t.Parallel()
	const records = 24
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1, Configure: shortLog})
	store := objects.Folder(t.TempDir())
	sh := s.ship(store)
	sh.catchUp()
	s.Await("the node's note", func() bool {
		_, err := os.Stat(filepath.Join(s.Dir(0), "archives"))
		return err == nil
	})
	s.check(sh.stop())
	s.Stop(0)
	s.Restart(0)
	s.appendParcels(0, records)
	sh = s.ship(store)
	sh.catchUp()
	sh.require(0, 0)
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireLedger(records)
}

func TestAShipperThatDiesAtAnyWriteIsFollowedByAnother(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	folder, c := objects.Folder(t.TempDir()), s.newChain()
	for life := range 24 {
		var writes atomic.Int64
		sh := s.ship(failing{folder, func(_ string, create func() error) error {
			switch left := int64(life/2) - writes.Add(1); {
			case left >= 0:
				return create()
			case left == -1 && life%2 == 0: // It is written, and nobody hears of that.
				_ = create()
			}
			return errFull
		}}, func(how *backup.Shipping) { how.MarkEvery, how.BaseEvery = 10*time.Millisecond, 20*time.Millisecond })
		c.grow(3)
		sh.await("its death", func(backup.Shipped) bool { return writes.Load() > int64(life/2) })
		s.check(sh.stop())
	}
	var calls atomic.Int64
	sh := s.ship(failing{folder, func(name string, create func() error) error {
		if err := create(); !strings.HasPrefix(name, "marks/") || calls.Add(1)%3 != 0 {
			return err
		}
		return errors.New("the answer is lost")
	}})
	sh.catchUp()
	length := c.grow(3)
	sh.catchUp()
	s.check(sh.stop())
	if spans, damage, err := s.look(folder).Spans(t.Context()); len(spans) != 1 || damage != nil || err != nil || sh.Shipped().Gaps > 0 {
		t.Errorf("the spans are %v, with %v and %v", spans, damage, err)
	}
	replayed(t, folder, time.Time{}).requireChain(length)
}

func TestAShipperThatWasFrozenAndReplacedBecomesTheSpare(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	bucket, c := s.newBucket(), s.newChain()
	var frozen atomic.Bool
	thaw := make(chan struct{})
	stale := s.ship(failing{bucket, func(name string, create func() error) error {
		if strings.HasPrefix(name, "marks/") {
			frozen.Store(true)
			<-thaw
		}
		return create()
	}}, func(how *backup.Shipping) { how.SpareAfter = time.Hour })
	s.Await("the freeze", frozen.Load)
	next := s.ship(bucket)
	length := c.grow(5)
	next.catchUp()
	close(thaw)
	stale.await("its wait", func(now backup.Shipped) bool { return now.IsSpare && now.Marks == 0 })
	s.check(stale.stop(), next.stop())
	replayed(t, bucket, time.Time{}).requireChain(length)
}

func TestAShipperWithWrongCredentialsFailsAtOnce(t *testing.T) {
	endpoint := s3test.Shared(t).Endpoint
	t.Setenv("AWS_SECRET_ACCESS_KEY", "a typo")
	bucket, err := s3.Open("s3://"+s3test.Bucket+"/typo", s3.Options{Endpoint: endpoint})
	if err == nil {
		err = backup.Job{Store: bucket}.Shipper(backup.Shipping{}).Run(t.Context())
	}
	if err == nil || !strings.Contains(err.Error(), "check the credentials") {
		t.Fatalf("the shipper gives %v", err)
	}
}

func TestAShipperRefusesAStoreThatOverwrites(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	sh := s.ship(failing{objects.Folder(t.TempDir()), func(_ string, create func() error) error { _ = create(); return nil }})
	if <-sh.ended; !errors.Is(sh.stop(), marks.ErrOverwrites) {
		t.Fatalf("the shipper gives %v", sh.stop())
	}
}

func TestDamageToAnArchiveIsNamedAndFoundsNothing(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	dir, c := t.TempDir(), s.newChain()
	store := objects.Folder(dir)
	sh := s.ship(store)
	before, beforeAt := c.grow(5), sh.catchUp()
	sh.catchUp()
	c.grow(5)
	midst := sh.catchUp()
	length := c.grow(5)
	sh.catchUp()
	s.check(sh.stop())
	target, err := s.look(store).Find(t.Context(), midst, 0)
	s.check(err)
	m := target.Mark
	markFile := filepath.Join(dir, fmt.Sprintf("marks/%010d", m.Number))
	packFile := filepath.Join(dir, fmt.Sprintf("logs/%010d-%s", m.Number, m.Packs[0].Sha256))
	baseFiles, _ := filepath.Glob(filepath.Join(dir, "files/*.sst-*"))

	empty := startInMemory(t, emptyNode)
	requireRefused := func(path, named string, change func(data []byte) []byte, times ...time.Time) {
		t.Helper()
		sound, err := os.ReadFile(path)
		s.check(err, os.Remove(path))
		if data := change([]byte(string(sound))); data != nil {
			s.check(os.WriteFile(path, data, 0o600))
		}
		for _, at := range times {
			_, err = empty.replayJob(store, at).Restore(t.Context(), empty.Addrs, 0)
			if !errors.As(err, new(backup.ReplayError)) || !strings.Contains(err.Error(), named) {
				t.Errorf("with damage to %s, a restore at %v gives %v", path, at, err)
			}
		}
		s.check(os.WriteFile(path, sound, 0o600))
	}
	for _, path := range []string{markFile, packFile, baseFiles[0], filepath.Join(dir, "backups/000001.ended")} {
		for _, change := range []func([]byte) []byte{
			func([]byte) []byte { return nil },
			func(data []byte) []byte { return data[:len(data)/2] },
			func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		} {
			requireRefused(path, strings.TrimSuffix(filepath.Base(path), ".0"), change, time.Time{}, midst)
		}
	}
	m.Entries[0].Digest++
	requireRefused(markFile, "does not give the state", func([]byte) []byte {
		data, err := m.Encode()
		s.check(err)
		return data
	}, time.Time{})
	if layout := empty.Node(0).Layout(); layout != nil {
		t.Fatalf("a cluster was founded: %v", layout)
	}
	s.check(errorOf(empty.replayJob(store, time.Time{}).Restore(t.Context(), empty.Addrs, 0)))
	if again, err := empty.requireChain(length).replayJob(store, time.Time{}).Restore(t.Context(), empty.Addrs, 0); !again.GetRepeated() {
		t.Errorf("a repeat gives %v and %v", again, err)
	}

	// What is before a hole stays good, and the next shipper heals what comes after.
	s.check(os.Remove(markFile))
	replayed(t, store, beforeAt).requireChain(before)
	if _, damage, _ := s.look(store).Spans(t.Context()); len(damage) != 1 {
		t.Errorf("a missing mark gives %v", damage)
	}
	sh = s.ship(store)
	sh.catchUp()
	sh.require(1, 0)
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)
}

func TestReadLogGivesOnlyTheHistoryThatIsAskedFor(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	backups, c := apiconnect.NewBackupsClient(s.Client.At(s.Addrs[0])), s.newChain()
	mark := func() *api.MarkedEntry {
		c.grow(3)
		var mark *api.Mark
		s.Await("a mark", func() bool {
			mark, _ = backups.Mark(t.Context(), &api.MarkRequest{PauseMs: 500})
			return mark != nil
		})
		return mark.Entries[0]
	}
	from, to := mark(), mark()
	c.grow(3)
	read, err := backups.ReadLog(t.Context(), &api.LogRange{Partition: 1, AfterTerm: from.Term, AfterIndex: from.Index, ToIndex: to.Index})
	if s.check(err); len(read.Entries) != int(to.Index-from.Index) || read.Entries[0].Index != from.Index+1 || from.Digest == to.Digest {
		t.Errorf("between %v and %v lie %v", from, to, read)
	}
	for want, wanted := range map[string]*api.LogRange{
		"another history": {Partition: 1, AfterTerm: from.Term + 1, AfterIndex: from.Index, ToIndex: to.Index},
		"not applied":     {Partition: 1, AfterTerm: to.Term, AfterIndex: 1 << 30, ToIndex: 1 << 31},
		"no entry":        {Partition: 1, AfterIndex: 5, ToIndex: 5},
	} {
		if _, err := backups.ReadLog(t.Context(), wanted); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gives %v", wanted, err)
		}
	}
	s.awaitNoCopies()
}

func TestAShipperDeletesNothingBeforeItKnowsWhoseStoreItIs(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store := objects.Folder(t.TempDir())
	sh := s.ship(store, func(how *backup.Shipping) { how.BaseEvery = how.MarkEvery })
	sh.await("bases", func(now backup.Shipped) bool { return now.Bases > catalog.MinKeep+1 })
	s.check(sh.stop())
	bases := len(s.look(store).Bases)

	stranger := startInMemory(t, emptyNode).ship(store, func(how *backup.Shipping) { how.Keep = time.Millisecond })
	stranger.await("attempts", func(now backup.Shipped) bool { return now.MissedMarks > 2 })
	s.check(stranger.stop())
	if left := len(s.look(store).Bases); left != bases {
		t.Errorf("%d of %d bases are left", left, bases)
	}
}

func TestARestoreNeverStopsSilentlyAtABackupBeforeTheNewestMark(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, nodetest.Options{Nodes: 1, Partitions: 1})
	dir, c := t.TempDir(), s.newChain()
	store := objects.Folder(dir)
	before := c.grow(5)
	s.takeTo(store)
	sh := s.ship(store)
	sh.catchUp()
	length := c.grow(5)
	sh.catchUp()
	s.check(sh.stop())

	s.check(os.RemoveAll(filepath.Join(dir, "pins")))
	replayed(t, store, time.Time{}).requireChain(length)

	records, _ := filepath.Glob(filepath.Join(dir, "backups/*"))
	for _, record := range records {
		if !strings.HasPrefix(filepath.Base(record), "000001.") {
			s.check(os.Remove(record))
		}
	}
	early := startInMemory(t, emptyNode)
	early.requireLoss(early.replayJob(store, time.Time{}), "no whole base after it").requireChain(before)
}

// Each start on the copy wins the same term, so only the entries themselves tell the two histories apart.
func TestAFolderThatWasPutBackIsAGap(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store, saved := objects.Folder(t.TempDir()), t.TempDir()
	s.Stop(0)
	s.check(os.CopyFS(saved, os.DirFS(s.Dir(0))))
	s.Restart(0)
	sh := s.ship(store)
	sh.catchUp()
	s.check(sh.stop())
	last, err := s.look(store).Read(t.Context(), s.look(store).Newest)
	s.check(err)

	s.Stop(0)
	s.check(os.RemoveAll(s.Dir(0)), os.CopyFS(s.Dir(0), os.DirFS(saved)), os.RemoveAll(s.WitnessDir), os.MkdirAll(s.WitnessDir, 0o700))
	s.Restart(0)
	length := s.newChain().grow(5)
	s.Await("longer logs than the lost ones", func() bool {
		mark, err := apiconnect.NewBackupsClient(s.Client.At(s.Addrs[0])).Mark(t.Context(), &api.MarkRequest{PauseMs: 500})
		return err == nil && slices.EqualFunc(mark.Entries, last.Entries, func(is *api.MarkedEntry, was marks.Entry) bool { return is.Index > was.Index })
	})
	sh = s.ship(store)
	sh.catchUp()
	s.check(sh.stop())
	replayed(t, store, time.Time{}).requireChain(length)
}
