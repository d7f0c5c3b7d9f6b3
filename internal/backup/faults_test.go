package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func (s site) requireNothingBeside(dir string) {
	s.Helper()
	if left, err := os.ReadDir(filepath.Dir(dir)); len(left) > 0 || err != nil {
		s.Fatalf("the failed backup has left %v: %v", left, err)
	}
}

func flipBit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	return errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600)) // and not in the files that it is linked with
}

// largest is the largest file that matches.
func largest(pattern ...string) string {
	paths, _ := filepath.Glob(filepath.Join(pattern...)) // with none, MaxFunc panics
	size := func(path string) int64 {
		info, _ := os.Stat(path)
		return info.Size()
	}
	return slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(size(a), size(b)) })
}

func editManifest(dir string, resum bool, old, new string) error {
	text, err := os.ReadFile(filepath.Join(dir, "manifest.json"))
	text = bytes.Replace(text, []byte(old), []byte(new), 1)
	if resum {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, "manifest.sha256"), fmt.Appendf(nil, "%x  manifest.json\n", sha256.Sum256(text)), 0o600))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o600))
}

func swap(a, b string) error {
	return errors.Join(os.Rename(a, a+"~"), os.Rename(b, a), os.Rename(a+"~", b))
}

func TestADamagedBackupIsRefusedBeforeAnyNodeIsCalled(t *testing.T) {
	t.Parallel()
	old, empty := start(t, nodetest.Options{Partitions: 2}).putParcels(), startEmpty(t, 1)
	sound, later := old.take(), old.putParcels().take()
	in := filepath.Join
	type harm struct {
		do   func(dir string) error
		says string
	}
	harms := map[string]harm{
		"a file is cut short":        {func(dir string) error { return os.Truncate(largest(dir, "partition-1/*"), 4096) }, "has 4096 bytes"},
		"a file is extra":            {func(dir string) error { return os.WriteFile(in(dir, "partition-2/999999.sst"), nil, 0o600) }, "999999.sst is not part"},
		"a partition is extra":       {func(dir string) error { return os.Mkdir(in(dir, "partition-3"), 0o700) }, "partition-3 is not part"},
		"a partition is missing":     {func(dir string) error { return os.RemoveAll(in(dir, "partition-0")) }, "partition-0 is missing"},
		"two files are swapped":      {func(dir string) error { return swap(largest(dir, "partition-1/*"), largest(dir, "partition-2/*")) }, "damaged"},
		"two partitions are swapped": {func(dir string) error { return swap(in(dir, "partition-1"), in(dir, "partition-2")) }, "damaged"},
		"a partition is from a later backup": {func(dir string) error {
			return errors.Join(os.RemoveAll(in(dir, "partition-1")), os.CopyFS(in(dir, "partition-1"), os.DirFS(in(later, "partition-1"))))
		}, "damaged"},
		"the manifest is cut short": {func(dir string) error { return os.Truncate(in(dir, "manifest.json"), 100) }, "does not match"},
		"a setting is changed":      {func(dir string) error { return editManifest(dir, false, "600000", "600001") }, "does not match"},
		"a name leads outside":      {func(dir string) error { return editManifest(dir, true, `"name": "`, `"name": "../`) }, "does not list"},
		"the format is newer":       {func(dir string) error { return editManifest(dir, true, `"format": `, `"more": 1, "format": 99`) }, "has format 99"},
	}
	old.check(fs.WalkDir(os.DirFS(sound), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		harms[name+" is missing"] = harm{func(dir string) error { return os.Remove(in(dir, name)) }, entry.Name()}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			harms[name+" has a flipped bit"] = harm{func(dir string) error { return flipBit(in(dir, name)) }, entry.Name()}
		}
		return err
	}))
	for name, harm := range harms {
		dir := newFolder(t)
		old.check(os.CopyFS(dir, os.DirFS(sound)), harm.do(dir))
		job := empty.meddledJob(dir, func(c call) error {
			t.Errorf("when %s, the restore calls %s", name, c.method)
			return errors.ErrUnsupported
		})
		if _, err := job.Restore(t.Context(), empty.Addrs, 0); err == nil || !strings.Contains(err.Error(), harm.says) {
			t.Errorf("when %s, the restore gives: %v", name, err)
		}
		old.check(os.RemoveAll(dir))
	}
	empty.restore(sound).requireParcels()
}

func chunkOf(c call) (chunk *api.Chunk) {
	chunk = new(api.Chunk)
	if c.method != "ReadCopy" && c.method != "WriteCopy" || chunk.UnmarshalVT(c.body) != nil {
		return nil
	}
	return chunk
}

func TestABackupGoesOnFromAnotherFollower(t *testing.T) {
	t.Parallel()
	mishaps := map[string]func(s site, node int){
		"dies": func(s site, node int) { s.Stop(node) },
		"has damaged files": func(s site, node int) {
			s.check(flipBit(largest(s.Dir(node), "partition-1/scratch/copy-*/*")))
		},
	}
	for name, mishap := range mishaps {
		t.Run("if the first "+name, func(t *testing.T) {
			t.Parallel()
			old, dir := start(t, nodetest.Options{Nodes: 3}).putParcels(), newFolder(t)
			var sources []int
			job := old.meddledJob(dir, func(c call) error {
				if chunk := chunkOf(c); chunk.GetPartition() == 1 && !slices.Contains(sources, c.node) {
					if sources = append(sources, c.node); len(sources) == 1 {
						mishap(old, c.node)
					}
				}
				return nil
			})
			if _, err := job.Take(t.Context(), unpaced); err != nil || len(sources) != 2 {
				t.Fatalf("it read from nodes %v: %v", sources, err)
			}
			startEmpty(t, 1).restore(dir).requireParcels()
		})
	}
}

func TestABackupThatFailsLeavesNothingAtEitherEnd(t *testing.T) {
	t.Parallel()
	old := start(t, nodetest.Options{}).putParcels()
	requireFailure := func(ctx context.Context, job backup.Job, says string) {
		t.Helper()
		if _, err := job.Take(ctx, unpaced); err == nil || !strings.Contains(err.Error(), says) {
			t.Fatalf("got %v, and not %q", err, says)
		}
		old.requireNothingBeside(job.Dir)
		old.awaitNoCopies()
	}
	atChunk := func(do func()) backup.Job {
		var once sync.Once
		return old.meddledJob(newFolder(t), func(c call) error {
			if chunkOf(c).GetPartition() == 1 {
				once.Do(do)
			}
			return nil
		})
	}

	// The disk fills while a file is fetched, while the copy is read through, and at the very last write.
	for _, name := range []string{".sst", "OPTIONS-", "manifest.sha256"} {
		job := old.job(newFolder(t))
		job.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, name) {
				return syscall.ENOSPC
			}
			return nil
		}))
		requireFailure(t.Context(), job, "no space left")
	}
	interrupted, interrupt := context.WithCancel(t.Context())
	requireFailure(interrupted, atChunk(interrupt), "canceled")
	requireFailure(t.Context(), atChunk(func() { old.check(flipBit(largest(old.Dir(0), "partition-1/scratch/copy-*/*"))) }), "its files are damaged")
	requireFailure(t.Context(), atChunk(func() { old.Restart(0) }), "take the backup again")
	if old.Node(0).Layout().BackedUpMs != 0 {
		t.Error("the cluster believes that it has been backed up")
	}
	if _, err := old.job(old.take()).Take(t.Context(), unpaced); err == nil {
		t.Error("a backup took the place of another")
	}
}

func TestABackupIsWholeWhilePartitionsSplitAndMove(t *testing.T) {
	t.Parallel()
	old := start(t, nodetest.Options{Nodes: 3}).putParcels()
	// Of those with the same partitions, the first is the nearest to its split.
	job, byPartitions := old.job(""), map[int]string{}
	backups := make(chan error, 1)
	go func() {
		var err error
		for err == nil && byPartitions[3] == "" {
			var manifest backup.Summary
			job.Dir = newFolder(t)
			manifest, err = job.Take(t.Context(), unpaced)
			if n := len(manifest.GetLayout().DataPartitions()); byPartitions[n] == "" {
				byPartitions[n] = job.Dir
			} else {
				err = os.RemoveAll(job.Dir)
			}
		}
		backups <- err
	}()
	old.Split(1)
	old.AddNode()
	_, err := old.admin().SetDuty(t.Context(), &api.SetDuty{Node: 2, Duty: api.Duty_DUTY_DRAIN})
	old.check(err)
	old.Split(2)
	old.check(<-backups)
	for _, dir := range byPartitions {
		startEmpty(t, 1).restore(dir).requireParcels()
	}
}

func TestARestoreThatIsInterruptedAtAnyCallCanBeRepeated(t *testing.T) {
	t.Parallel()
	dir := start(t, nodetest.Options{}).putParcels().take()
	empty := startEmpty(t, 1)
	for allowed, err := int64(0), errors.ErrUnsupported; err != nil; allowed++ {
		var calls atomic.Int64
		_, err = empty.meddledJob(dir, func(call) error {
			if calls.Add(1) > allowed {
				return syscall.ECONNRESET
			}
			return nil
		}).Restore(t.Context(), nil, 0)
		if err != nil && (!errors.Is(err, syscall.ECONNRESET) || empty.Node(0).Layout() != nil) {
			t.Fatalf("after %d calls: %v, and the layout is %v", allowed, err, empty.Node(0).Layout())
		}
		empty.Restart(0)
	}
	empty.requireParcels()

	empty.check(blobs.Delete(t.Context(), empty.connect(), "parcel0"))
	if again, err := empty.job(dir).Restore(t.Context(), nil, 0); !again.GetRepeated() || err != nil {
		t.Fatalf("one more restore gives %v, %v", again, err)
	}
	if _, err := empty.job(empty.take()).Restore(t.Context(), nil, 0); err == nil || !strings.Contains(err.Error(), "already belongs") {
		t.Fatalf("the restore of another backup gives %v", err)
	}
	if _, err := blobs.Get(t.Context(), empty.connect(), "parcel0"); !errors.Is(err, keelson.ErrNotFound) {
		t.Fatalf("the running cluster has gone back: %v", err)
	}
}

// abandonStaging interrupts a restore while the node is about to declare its first copy whole. The node's
// work on that call stands still until resume is called.
func abandonStaging(t *testing.T, dir string) (s site, resume func()) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	resumed := make(chan struct{})
	var held atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, ".partial") && !held.Swap(true) {
			interrupt()
			<-resumed
		}
		return nil
	}))
	s = start(t, nodetest.Options{Empty: true, Configure: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	if _, err := s.job(dir).Restore(ctx, nil, 0); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	return s, resume
}

// A node needs minutes to check a large copy, so an operator may well repeat a restore before it has finished.
func TestNothingOvertakesTheWorkOfAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	dir := start(t, nodetest.Options{}).putParcels().take()
	followers := map[string]func(site) error{
		"another restore": func(s site) error { _, err := s.job(dir).Restore(t.Context(), nil, 0); return err },
		"the node's end":  func(s site) error { return s.Node(0).Close() },
	}
	for name, follow := range followers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, resume := abandonStaging(t, dir)
			followed := make(chan error, 1)
			go func() { followed <- follow(s) }()
			select {
			case err := <-followed:
				t.Fatalf("it did not wait for the call that still works in the folder: %v", err)
			case <-time.After(2 * time.Second): // A slow machine can only hide the bug.
			}
			resume()
			s.check(<-followed)
			s.Restart(0)
			s.restore(dir).requireParcels()
		})
	}
}

// The calls of an interrupted restore may arrive late, and complete a copy that its successor is still sending.
func TestAChunkForACopyThatIsWholeIsNoError(t *testing.T) {
	t.Parallel()
	dir, empty := start(t, nodetest.Options{}).putParcels().take(), startEmpty(t, 1)
	var overtake sync.Once
	_, err := empty.meddledJob(dir, func(c call) error {
		if c.method == "WriteCopy" {
			overtake.Do(func() { empty.stageAll(dir) })
		}
		return nil
	}).Restore(t.Context(), nil, 0)
	empty.check(err)
	empty.requireParcels()
}

// stageAll interrupts a restore when all is staged, and nothing founded.
func (s site) stageAll(dir string) {
	var wishes atomic.Int64
	_, err := s.meddledJob(dir, func(c call) error {
		if c.method == "Restore" && wishes.Add(1) > 1 {
			return syscall.ECONNRESET
		}
		return nil
	}).Restore(s.Context(), nil, 0)
	if !errors.Is(err, syscall.ECONNRESET) {
		s.Errorf("the restore was not interrupted: %v", err)
	}
}

// dyingDisk, once it is armed, deletes one table of a folder in place of all of it.
type dyingDisk struct {
	vfs.FS
	armed *atomic.Bool
}

func (d dyingDisk) RemoveAll(dir string) error {
	if d.armed.Swap(false) {
		return errors.Join(syscall.EIO, os.Remove(largest(dir, "*", "*")))
	}
	return d.FS.RemoveAll(dir)
}

func TestCopiesThatWereHalfDiscardedAreSentAgain(t *testing.T) {
	t.Parallel()
	dir := start(t, nodetest.Options{}).putParcels().take()
	disk := dyingDisk{vfs.Default, new(atomic.Bool)}
	s := start(t, nodetest.Options{Empty: true, Configure: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	s.stageAll(dir)
	disk.armed.Store(true)
	another := &api.Copy{Backup: 1, Partition: 1}
	if _, err := apiconnect.NewBackupsClient(s.Client.HTTP(0), "http://"+s.Addrs[0]).StageCopy(t.Context(), another); err == nil {
		t.Fatal("the copies were discarded undisturbed")
	}
	s.Restart(0)
	s.restore(dir).requireParcels()
}

func TestAChunkThatIsSpoiledOnItsWayFoundsNothing(t *testing.T) {
	t.Parallel()
	dir, empty := start(t, nodetest.Options{}).putParcels().take(), startEmpty(t, 1)
	_, err := empty.meddledJob(dir, func(c call) error {
		if len(chunkOf(c).GetData()) == api.ChunkBytes {
			c.body[len(c.body)-1] ^= 1
		}
		return nil
	}).Restore(t.Context(), nil, 0)
	if err == nil || !strings.Contains(err.Error(), "does not match its checksum") || empty.Node(0).Layout() != nil {
		t.Fatal(err)
	}
	empty.restore(dir).requireParcels()
}

// Only one node of three takes up the new identity, so the others could not be rebuilt from their peers.
func TestAFoundingThatBreaksOffIsFinished(t *testing.T) {
	t.Parallel()
	dir := start(t, nodetest.Options{}).putParcels().take()
	// The node with the lowest address is founded first, whichever one the restore is sent to.
	for name, c := range map[string]struct{ byRestarts, highestFirst bool }{
		"by another restore":                            {},
		"by another restore through an unfounded node":  {highestFirst: true},
		"by restarts":                                   {byRestarts: true},
		"by restarts, also of the node that it went to": {byRestarts: true, highestFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var broken [3]atomic.Bool
			s := start(t, nodetest.Options{Nodes: 3, Empty: true, Configure: func(i int, cfg *node.Config) {
				cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if broken[i].Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "identity") {
						return syscall.EIO
					}
					return nil
				}))
			}})
			job := s.job(dir)
			job.Addrs = slices.Sorted(slices.Values(s.Addrs))
			lowest := slices.Index(s.Addrs, job.Addrs[0])
			if c.highestFirst {
				slices.Reverse(job.Addrs)
			}
			others := []int{(lowest + 1) % 3, (lowest + 2) % 3}
			for _, i := range others {
				broken[i].Store(true)
			}
			if _, err := job.Restore(t.Context(), job.Addrs, 3); err == nil || s.Node(lowest).Layout() == nil {
				t.Fatalf("the founding did not break off half-way: %v", err)
			}
			for _, i := range others {
				if broken[i].Store(false); c.byRestarts {
					s.Restart(i)
				}
			}
			if !c.byRestarts {
				s.check(errorOf(job.Restore(t.Context(), job.Addrs, 0)))
			}
			s.requireParcels()
		})
	}
}
