package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/storage/durable"
)

const tableSuffix, blobSuffix = ".sst", ".blob"

// compactionWrites is how Pebble marks the files that a compaction creates.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

// guardedFS is the file system as Pebble sees it. It refuses all writes once the guard has failed,
// and works around faults of Pebble v2.1 that the tests in fault_test.go found.
type guardedFS struct {
	vfs.FS
	// unfenced is for reading, since the fence would keep the options of Open from the layers below it.
	unfenced vfs.FS
	guard    *guard
	paces    *paces // of its bulk files
	late     *lateSyncs
	// scheduler hears of the files that compactions write.
	scheduler *scheduler
}

// lateSyncs are those that are put off, and then made side by side. Pebble syncs each file before it begins the
// next, and a flush or a checkpoint has a dozen. Half of a partition's keys wait for all of that when it is split.
type lateSyncs struct {
	durable.Batch
	// flush is the one that is being written, or nil.
	flush atomic.Pointer[Flush]
	turns *Turns
	// checkpoint is the folder of one that is being made, or nil. All of it is synced when it is finished.
	checkpoint atomic.Pointer[string]
	// clone is set while a Clone's checkpoint is being made, which may be at the same time. Its owner syncs it.
	clone atomic.Pointer[cloneFolder]
	// manifestWrites counts the writes to the manifest that have begun, and manifestSynced those that a sync has followed.
	// While they differ, its last record may be incomplete.
	manifestWrites, manifestSynced atomic.Uint64
	// manifestEnd is as of the last sync.
	manifestEnd atomic.Pointer[fileEnd]
}

// fileEnd is how much has been written to a file.
type fileEnd struct {
	name  string
	bytes int64
}

type cloneFolder struct {
	dir   string
	syncs *durable.Batch
}

// ofClone gives the batch that takes the syncs of a folder and of its files, or nil if it has nothing to do with a clone.
// Pebble also syncs the folder above a checkpoint.
func (fs guardedFS) ofClone(dir string) *durable.Batch {
	if c := fs.late.clone.Load(); c != nil && (dir == c.dir || dir == fs.PathDir(c.dir)) {
		return c.syncs
	}
	return nil
}

// takesTables is true while tables and blob files take part. They are synced before the manifest is next written,
// which is the only thing that can refer to them. It presses a flush whose turn another is waiting for.
func (l *lateSyncs) takesTables() bool {
	f := l.flush.Load()
	if f != nil && l.turns.holdUpFlush() {
		f.pressed.Store(true)
	}
	return f.isUrgent()
}

func (l *lateSyncs) inCheckpoint(dir string) bool {
	checkpoint := l.checkpoint.Load()
	return checkpoint != nil && *checkpoint == dir
}

func newGuardedFS(fs vfs.FS, s *scheduler, paces *paces, late *lateSyncs) guardedFS {
	g := s.guard
	fence := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return g.err()
		}
		return nil
	})
	return guardedFS{errorfs.Wrap(fs, fence), fs, g, paces, late, s}
}

// Create hides the failures of the files that Pebble cannot survive: it panics if it cannot finish
// a blob file, and is left inconsistent if it cannot write or switch its manifest.
func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if syncs := fs.ofClone(fs.PathDir(name)); syncs != nil {
		return syncs.FS(fs.FS).Create(name, category)
	}
	if category == blobRewrites {
		if err := fs.scheduler.blobs.admit(); err != nil {
			return nil, err
		}
		category = compactionWrites
	}
	f, err := fs.FS.Create(name, category)
	bulk := strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, blobSuffix)
	inCheckpoint := fs.late.inCheckpoint(fs.PathDir(name))
	if err == nil && (inCheckpoint || bulk && fs.late.takesTables()) {
		f = fs.late.File(f)
	}
	if err == nil && bulk {
		pace := &fs.paces.flush
		if category == compactionWrites {
			pace = &fs.paces.compaction
		}
		f = newBulkFile(f, pace)
	}
	if bulk && category == compactionWrites && !isLeftover(fs.PathBase(name)) { // The collector's drafts are no compaction's.
		f, err = fs.scheduler.noteOutput(name, f, err)
	}
	manifest := strings.Contains(fs.PathBase(name), "MANIFEST-") // or the marker that names one
	if !manifest && !strings.HasSuffix(name, blobSuffix) {
		return f, err
	}
	if err != nil {
		fs.guard.fail(err)
		return vfs.NewMem().Create("lost", category)
	}
	quiet := quietFile{f, fs.guard}
	if manifest && !inCheckpoint { // Pebble would point to it before its name is durable
		return manifestFile{quiet, fs.late, &fileEnd{name: fs.PathBase(name)}}, quiet.hide(durable.SyncDir(fs.FS, fs.PathDir(name)))
	}
	return quiet, nil
}

// Open checks a blob file's footer, because Pebble panics if it finds one missing or damaged. The
// error must not look like either to Pebble, so it wraps nothing but ErrDamaged.
func (fs guardedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.unfenced.Open(name, opts...)
	if !strings.HasSuffix(name, blobSuffix) {
		return f, err
	}
	if err == nil {
		if err = checkBlobFooter(f); err == nil {
			return f, nil
		}
		err = errors.Join(err, f.Close())
	}
	// After a failure, a broken file may be one that was never written, which is not damage.
	if err = cmp.Or(fs.guard.err(), err); IsDamage(err) {
		err = fmt.Errorf("%w: %s: %s", ErrDamaged, name, err.Error())
	}
	return nil, err
}

func checkBlobFooter(f vfs.File) error {
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

func (fs guardedFS) OpenDir(name string) (vfs.File, error) {
	if syncs := fs.ofClone(name); syncs != nil {
		return syncs.FS(fs.FS).OpenDir(name)
	}
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	// Pebble panics if it cannot sync a directory.
	if fs.late.inCheckpoint(name) {
		return quietFile{fs.late.File(dir), fs.guard}, nil
	}
	return tablesFolder{quietFile{dir, fs.guard}, fs.late}, nil
}

// tablesFolder makes the late syncs of a flush when Pebble syncs their folder, just before it locks the manifest.
// A Clone needs that lock, and would otherwise wait for them too.
type tablesFolder struct {
	quietFile
	late *lateSyncs
}

func (f tablesFolder) Sync() error {
	if f.late.takesTables() {
		_ = f.hide(f.late.Sync())
	}
	return f.quietFile.Sync()
}

// manifestFile names no file that is not durable.
type manifestFile struct {
	quietFile
	late *lateSyncs
	end  *fileEnd
}

func (f manifestFile) Write(p []byte) (int, error) {
	_ = f.hide(f.late.Sync()) // After a failure, the guard keeps this write from the disk.
	f.late.manifestWrites.Add(1)
	f.end.bytes += int64(len(p))
	return f.quietFile.Write(p)
}

func (f manifestFile) Sync() error {
	defer f.late.manifestSynced.Store(f.late.manifestWrites.Load())
	err := f.quietFile.Sync()
	if f.end.bytes > 0 && f.guard.err() == nil { // A marker is empty.
		f.late.manifestEnd.Store(new(*f.end))
	}
	return err
}

// quietFile tells its errors to the guard alone. Pebble goes on as if all were well, but nothing more
// reaches the disk. So whoever needs something to be durable must ask the guard afterwards.
type quietFile struct {
	vfs.File
	guard *guard
}

func (f quietFile) hide(err error) error {
	if err != nil {
		f.guard.fail(err)
	}
	return nil
}

func (f quietFile) Sync() error     { return f.hide(f.File.Sync()) }
func (f quietFile) SyncData() error { return f.hide(f.File.SyncData()) }
func (f quietFile) Close() error    { return f.hide(f.File.Close()) }

func (f quietFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.hide(err)
}

func (f quietFile) Write(p []byte) (int, error) {
	_, err := f.File.Write(p)
	return len(p), f.hide(err)
}
