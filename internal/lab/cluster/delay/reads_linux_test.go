package delay

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyAReadThatReachesTheDiskIsDelayed(t *testing.T) {
	t.Parallel()
	const size, delay = 10_000, 30 * time.Millisecond
	path := filepath.Join(t.TempDir(), "table")
	written, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_SYNC, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer written.Close()
	if _, err := written.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	if cachedBytes(written.Fd(), 0, size) < size {
		t.Skip("this file system does not tell what is in the page cache")
	}
	for name, read := range map[string]func(vfs.File) (int, error){
		"across pages": func(f vfs.File) (int, error) { return f.ReadAt(make([]byte, 200), 4000) },
		"past the end": func(f vfs.File) (int, error) { return f.ReadAt(make([]byte, 5*size), 100) },
		"in sequence":  func(f vfs.File) (int, error) { return f.Read(make([]byte, 5*size)) },
	} {
		took := func(delay time.Duration) time.Duration {
			file, err := Network{Read: delay}.FS(vfs.Default).Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			began := time.Now()
			if n, err := read(file); n == 0 {
				t.Fatal(err)
			}
			return time.Since(began) + maxLateness
		}
		if _, err := os.ReadFile(path); err != nil {
			t.Fatal(err)
		}
		if took(time.Minute) >= time.Minute {
			t.Fatalf("a read %s was delayed, though its pages were cached", name)
		}
		if err := Evict(path); err != nil {
			t.Fatal(err)
		}
		if cachedBytes(written.Fd(), 0, size) > 0 {
			t.Skip("this file system is in memory")
		}
		if got := took(delay); got < delay {
			t.Errorf("a read %s took %s from the disk", name, got)
		}
	}
}
