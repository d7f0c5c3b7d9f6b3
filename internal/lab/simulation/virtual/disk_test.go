package virtual

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func contents(t *testing.T, disk vfs.FS, dir string) map[string]string {
	all := map[string]string{dir + "/": ""}
	names, err := disk.List(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		name = disk.PathJoin(dir, name)
		if info, err := disk.Stat(name); err != nil {
			t.Fatal(err)
		} else if info.IsDir() {
			maps.Copy(all, contents(t, disk, name))
		} else {
			f, _ := disk.Open(name)
			data, err := io.ReadAll(f)
			all[name] = fmt.Sprint(info.Size(), string(data), err)
		}
	}
	return all
}

// drawChange gives the same change for any disk.
func drawChange(r *rand.Rand) func(vfs.FS) error {
	dirs := []string{"/", "a", "/a/b", "c"}
	dir := dirs[r.IntN(4)]
	name, other := fmt.Sprint(dir, "/", r.IntN(2)), fmt.Sprint(dirs[r.IntN(4)], "/", r.IntN(2))
	data, at, kind := fmt.Append(nil, r.IntN(1e6)), r.Int64N(16), r.IntN(20)
	return func(disk vfs.FS) (err error) {
		var f vfs.File
		switch kind {
		case 0, 1:
			return disk.MkdirAll(dir, 0o755)
		case 2:
			return disk.Link(name, other)
		case 3:
			return disk.Rename(name, dir+"/1")
		case 4:
			return disk.Remove(name)
		case 5:
			return errors.Join(disk.Remove("a/b"), disk.RemoveAll("c"))
		case 6, 7, 8, 9, 10, 11:
			if f, err = disk.Open([]string{dir, name}[kind%2]); err != nil {
				return err
			}
			return f.Sync()
		case 12:
			f, err = disk.Create(name, "")
		case 13:
			f, err = disk.ReuseForWrite(name, dir+"/0", "")
		default:
			f, err = disk.OpenReadWrite(name, "")
		}
		if err == nil && kind%2 == 0 {
			_, err = f.WriteAt(data, at)
		} else if err == nil {
			_, err = f.Write(data)
		}
		return err
	}
}

func TestADiskKeepsAndLosesWhatPebblesDoes(t *testing.T) {
	verdict := func(err error) [3]bool {
		return [3]bool{err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrExist)}
	}
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		ours, theirs := []*Disk{NewDisk()}, []*vfs.MemFS{vfs.NewCrashableMem()}
		for step := range 1000 {
			i := max(len(ours)-1-r.IntN(2), 0)
			if r.IntN(25) == 0 {
				percent := 100 * r.IntN(2)
				ours = append(ours, ours[i].clone(percent > 0))
				theirs = append(theirs, theirs[i].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(0, 0))}))
			}
			change := drawChange(r)
			if got, want := change(ours[i]), change(theirs[i]); verdict(got) != verdict(want) {
				t.Fatalf("seed %d, step %d: got %v, want %v", seed, step, got, want)
			}
		}
		for i := range ours {
			if got, want := contents(t, ours[i], "/"), contents(t, theirs[i], "/"); !maps.Equal(got, want) {
				t.Fatalf("seed %d, copy %d:\n got %v\nwant %v", seed, i, got, want)
			}
		}
	}
}

// A run makes dozens of copies of its disks, and keeps many.
func TestCopiesOfADiskShareTheirBytes(t *testing.T) {
	const size = 1 << 20
	node := New(1, 1).Node(1)
	f, _ := node.Disk().Create("large", "")
	root, _ := node.Disk().OpenDir("/")
	_, err := f.Write(make([]byte, size))
	if err := errors.Join(err, f.Sync(), root.Sync()); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 10 {
		node.Kill()
		node.PowerCut()
		node.SwapDisk(node.CopyDisk())
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took >= size {
		t.Errorf("the copies took %d bytes", took)
	}
	if info, err := node.Disk().Stat("large"); err != nil || info.Size() != size {
		t.Errorf("the file is now %v, %v", info, err)
	}
}
