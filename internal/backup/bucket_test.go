package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/backup/objects/s3"
	"keelson.dev/keelson/internal/lab/kit/s3test"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestMain(m *testing.M) { os.Exit(s3test.Main(m)) }

func (s site) newBucket() *s3.Bucket {
	bucket, err := s3.Open("s3://"+s3test.Bucket+"/"+rand.Text(), s3.Options{Endpoint: s3test.Shared(s).Endpoint})
	s.check(err)
	return bucket
}

// storeJob has no file system, so it cannot stage anything.
func (s site) storeJob(store objects.Store, before func(call) error) backup.Job {
	job := s.job("")
	if before != nil {
		job = s.meddledJob("", before)
	}
	job.FS, job.Store = vfs.FS(nil), store
	return job
}

func (s site) takeTo(store objects.Store) backup.Summary {
	s.Helper()
	taken, err := s.storeJob(store, nil).Take(s.Context(), unpaced)
	s.check(err)
	return taken
}

func (s site) restoreFrom(store objects.Store) site {
	s.Helper()
	s.check(errorOf(s.storeJob(store, nil).Restore(s.Context(), s.Addrs, 0)))
	return s
}

func (s site) filesIn(store objects.Store) []objects.Info {
	listed, err := store.List(s.Context(), "files")
	s.check(err)
	return listed
}

// watched counts the bytes of files that go to and from a bucket, and may fail a write.
type watched struct {
	*s3.Bucket
	sent, read   atomic.Int64
	beforeCreate func(name string) error
}

func (w *watched) Create(ctx context.Context, name string, data []byte) error {
	if w.beforeCreate != nil {
		if err := w.beforeCreate(name); err != nil {
			return err
		}
	}
	w.sent.Add(int64(len(data)))
	return w.Bucket.Create(ctx, name, data)
}

func (w *watched) Read(ctx context.Context, name string, offset int64, into []byte) error {
	w.read.Add(int64(len(into)))
	return w.Bucket.Read(ctx, name, offset, into)
}

func (s site) appendParcels(from, to int) {
	c := s.connect()
	for i := from; i < to; i += 4 {
		s.check(errorOf(ledger.Append(s.Context(), c, "ledger", [][]byte{parcel(i), parcel(i + 1), parcel(i + 2), parcel(i + 3)})))
	}
}

func (s site) requireLedger(records int) {
	s.Helper()
	read := 0
	for record, err := range ledger.Read(s.Context(), s.connect(), "ledger") {
		if s.check(err); !bytes.Equal(record.Value, parcel(read)) {
			s.Fatalf("record %d is not as it was appended", read)
		}
		read++
	}
	if read != records {
		s.Fatalf("%d records were restored, and not %d", read, records)
	}
}

func TestARepeatToABucketMovesOnlyWhatIsNewAndARestoreReadsItOnce(t *testing.T) {
	t.Parallel()
	const old, slack = 120, 3 << 20
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	bucket := s.newBucket()
	s.appendParcels(0, old)
	var last backup.Summary
	for repeat := range 4 {
		store, fetched := &watched{Bucket: bucket}, new(atomic.Int64)
		taken, err := s.storeJob(store, func(c call) error {
			if chunkOf(c) != nil {
				fetched.Add(1)
			}
			return nil
		}).Take(t.Context(), unpaced)
		s.check(err)
		copied := int64(0) // to the second side, and read back
		if repeat == 1 {
			copied = archive.Size(last.Copies...)
		}
		if store.read.Load() > copied+slack || repeat > 0 && (store.sent.Load() > slack || fetched.Load() > 20) || taken.Number != repeat+1 {
			t.Fatalf("backup %d has fetched %d chunks, sent %d bytes and read %d", taken.Number, fetched.Load(), store.sent.Load(), store.read.Load())
		}
		last = taken
		s.appendParcels(old+4*repeat, old+4*repeat+4)
	}
	s.awaitNoCopies()
	done, err := catalog.Pruning{Keep: 2}.Run(t.Context(), bucket)
	if err != nil || done.Deleted != 2 {
		t.Fatalf("%+v, %v", done, err)
	}

	store := &watched{Bucket: bucket}
	restored := startEmpty(t, 3)
	s.check(errorOf(restored.storeJob(store, nil).Restore(t.Context(), restored.Addrs, 3)))
	if size := archive.Size(last.Copies...); store.read.Load() > size+slack {
		t.Errorf("the restore has read %d bytes for %d", store.read.Load(), size)
	}
	restored.requireLedger(old + 12)
	restored.adopt(bucket)
	restored.takeTo(bucket) // It goes on where the old cluster was.

	earlier := startEmpty(t, 1)
	job := earlier.storeJob(bucket, nil)
	job.Number = 3
	s.check(errorOf(job.Restore(t.Context(), nil, 0)))
	earlier.requireLedger(old + 8)
}

func TestADamagedObjectFoundsNothingAndSparesTheBackupBefore(t *testing.T) {
	t.Parallel()
	old, empty := start(t, nodetest.Options{Partitions: 2}).putParcels(), startEmpty(t, 1)
	bucket := old.newBucket()
	old.takeTo(bucket)
	old.takeTo(bucket)
	for _, object := range old.filesIn(bucket) {
		if !strings.HasPrefix(object.Name, "files/000002-") {
			continue
		}
		data := make([]byte, object.Size)
		old.check(bucket.Read(t.Context(), object.Name, 0, data), bucket.Delete(t.Context(), object.Name))
		requireRefusal := func() {
			t.Helper()
			job := empty.storeJob(bucket, nil)
			for _, err := range []error{errorOf(job.Verify(t.Context())), errorOf(job.Restore(t.Context(), nil, 0))} {
				if !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), strings.TrimSuffix(object.Name, "0")) || empty.Node(0).Layout() != nil {
					t.Fatalf("without a sound %s: %v", object.Name, err)
				}
			}
		}
		requireRefusal()
		data[len(data)/2] ^= 1
		old.check(bucket.Create(t.Context(), object.Name, data))
		if !errors.Is(errorOf(empty.storeJob(bucket, nil).Verify(t.Context())), archive.ErrDamaged) {
			t.Fatalf("a flipped bit in %s passes", object.Name)
		}
		if object.Size > parcelBytes { // A node keeps the sound files of each attempt, so the others may not be read again.
			requireRefusal()
			break
		}
		data[len(data)/2] ^= 1
		old.check(bucket.Delete(t.Context(), object.Name), bucket.Create(t.Context(), object.Name, data))
	}
	job := empty.storeJob(bucket, nil)
	job.Number = 1
	empty.check(errorOf(job.Restore(t.Context(), nil, 0)))
	empty.requireParcels()
	for range 2 { // One of these is on the damaged side.
		old.takeTo(bucket)
		old.check(errorOf(old.storeJob(bucket, nil).Verify(t.Context())))
	}
}

func TestABackupToAStoreTakesNoDamagedFileFromANode(t *testing.T) {
	t.Parallel()
	harms := map[string]func(copyDir string) error{
		"a flipped bit in its rows": func(dir string) error { return flipBit(largest(dir, "*")) },
		"a damaged manifest":        func(dir string) error { return flipBit(largest(dir, "MANIFEST-*")) },
		"lost a table":              func(dir string) error { return os.Remove(largest(dir, "*.sst")) },
		"lost its values":           func(dir string) error { return os.Remove(largest(dir, "*")) },
	}
	for name, harm := range harms {
		t.Run("that has "+name, func(t *testing.T) {
			t.Parallel()
			old, store := start(t, nodetest.Options{Nodes: 3}).putParcels(), objects.Folder(t.TempDir())
			var mu sync.Mutex
			var sources []int
			job := old.storeJob(store, func(c call) error {
				mu.Lock()
				defer mu.Unlock()
				listed := new(api.Copy)
				if c.method == "ListCopy" && listed.UnmarshalVT(c.body) == nil && listed.Partition == 1 && sources == nil {
					made, _ := filepath.Glob(filepath.Join(old.Dir(c.node), "partition-1/scratch/copy-*/marker.flush*"))
					if len(made) == 0 {
						return syscall.ECONNRESET
					}
					sources = append(sources, c.node)
					return harm(filepath.Dir(made[0]))
				}
				if chunkOf(c).GetPartition() == 1 && !slices.Contains(sources, c.node) {
					sources = append(sources, c.node)
				}
				return nil
			})
			if _, err := job.Take(t.Context(), unpaced); err != nil || len(sources) != 2 {
				t.Fatalf("it read from nodes %v: %v", sources, err)
			}
			startEmpty(t, 1).restoreFrom(store).requireParcels()
		})
	}
}

func TestAStoreThatFillsAtAnyObjectLeavesNothingAtEitherEnd(t *testing.T) {
	t.Parallel()
	old := start(t, nodetest.Options{}).putParcels()
	bucket := old.newBucket()
	for room := int64(0); ; room++ {
		var created atomic.Int64
		_, err := old.storeJob(&watched{Bucket: bucket, beforeCreate: func(name string) error {
			if strings.HasPrefix(name, "files/") && created.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		}}, nil).Take(t.Context(), unpaced)
		if err == nil {
			break
		}
		old.awaitNoCopies()
		if !errors.Is(err, syscall.ENOSPC) || old.Node(0).Layout().BackedUpMs != 0 {
			t.Fatalf("with room for %d objects: %v", room, err)
		}
		old.Await("a prune to leave nothing", func() bool { // A write that was interrupted may land late.
			done, err := catalog.Pruning{Keep: 2, AbandonAfter: catalog.DefaultAbandonAfter}.Run(t.Context(), bucket)
			return err == nil && done.Kept+done.Unfinished == 0 && len(old.filesIn(bucket)) == 0
		})
	}
	startEmpty(t, 1).restoreFrom(bucket).requireParcels()
}

func TestARestoreOfABackupThatIsPrunedMeanwhileSaysSo(t *testing.T) {
	t.Parallel()
	old, empty := start(t, nodetest.Options{}).putParcels(), startEmpty(t, 1)
	bucket := old.newBucket()
	old.takeTo(bucket)
	var once sync.Once
	_, err := empty.storeJob(bucket, func(call) (err error) {
		once.Do(func() {
			old.takeTo(bucket)
			old.takeTo(bucket)
			_, err = catalog.Pruning{Keep: 2}.Run(t.Context(), bucket)
		})
		return err
	}).Restore(t.Context(), nil, 0)
	if !strings.Contains(fmt.Sprint(err), "backup 1: it has been pruned meanwhile") || empty.Node(0).Layout() != nil {
		t.Fatal(err)
	}
	empty.restoreFrom(bucket).requireParcels()
}
