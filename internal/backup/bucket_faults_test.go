package backup_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/node/nodetest"
)

// rotten gives wrong bytes for some objects, which no listing shows. Its copies have those bytes too.
type rotten struct {
	objects.Store
	has func(name string) bool
}

func (r rotten) Read(ctx context.Context, name string, offset int64, into []byte) error {
	err := r.Store.Read(ctx, name, offset, into)
	if r.has(name) {
		into[len(into)/2] ^= 1
	}
	return err
}

func (r rotten) Found(ctx context.Context) error { return objects.Found(ctx, r.Store) }

func (r rotten) Copy(ctx context.Context, from, to string) error {
	listed, err := r.List(ctx, "files")
	for _, object := range listed {
		if object.Name == from {
			data := make([]byte, object.Size)
			return errors.Join(r.Read(ctx, from, 0, data), r.Create(ctx, to, data))
		}
	}
	return errors.Join(err, objects.ErrMissing)
}

func TestRotInOneBackupReachesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1}).putParcels()
	folder := objects.Folder(t.TempDir())
	s.takeTo(folder)
	var largest objects.Info
	for _, object := range s.filesIn(folder) {
		if object.Size > largest.Size {
			largest = object
		}
	}
	store := rotten{folder, func(name string) bool { return name == largest.Name }}
	if _, err := s.storeJob(store, nil).Verify(t.Context()); !errors.Is(err, archive.ErrDamaged) {
		t.Fatalf("the first backup gives %v", err)
	}
	for range 3 {
		s.takeTo(store)
		s.check(errorOf(s.storeJob(store, nil).Verify(t.Context())))
	}
}

func TestANodeIsNotBlamedForWhatTheStoreHasDamaged(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	store := rotten{objects.Folder(t.TempDir()), func(name string) bool { return strings.Contains(name, "MANIFEST") }}
	_, err := s.storeJob(store, nil).Take(t.Context(), unpaced)
	if !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), store.String()) || strings.Contains(err.Error(), "empty its folder") {
		t.Fatal(err)
	}
}

func TestTheNewestBackupHasTheWritesOfOneThatOvertookIt(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	bucket := s.newBucket()
	var once sync.Once
	taken := s.takeTo(&watched{Bucket: bucket, beforeCreate: func(string) error {
		once.Do(func() {
			s.appendParcels(0, 4)
			s.takeTo(bucket)
		})
		return nil
	}})
	if taken.Number != 2 {
		t.Errorf("it is backup %d", taken.Number)
	}
	startEmpty(t, 1).restoreFrom(bucket).requireLedger(4)
}
