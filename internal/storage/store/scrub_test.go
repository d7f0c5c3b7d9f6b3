package store

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/scrub"
)

// The store is open, on a real disk, and has read its rows, so that both caches could hide the damage.
func TestAScrubFindsAFlippedBitInATableOrABlobFile(t *testing.T) {
	s, err := Open(vfs.Default, t.TempDir(), Options{})
	succeed(t, err)
	defer s.Close()
	for round := 3; round <= 4; round++ {
		writeRound(s, round)
		succeed(t, flush(s))
	}
	found := map[string]int{}
	for _, part := range s.Parts() {
		check := func() error { return part.Check(new(scrub.Pace).FS(t.Context(), vfs.Default)) }
		succeed(t, check())
		kind := filepath.Ext(part.Name)
		if kind != tableSuffix && kind != blobSuffix {
			continue
		}
		content, err := os.ReadFile(part.Name)
		succeed(t, err)
		for _, offset := range []int{0, len(content) / 3, len(content) / 2, len(content) - 1} {
			content[offset] ^= 4
			succeed(t, os.WriteFile(part.Name, content, 0))
			if err := check(); !IsDamage(err) || !part.Needed() {
				t.Errorf("with byte %d of %s changed, the check gave %v", offset, part.Name, err)
			}
			content[offset] ^= 4
			found[kind]++
		}
		succeed(t, os.WriteFile(part.Name, content, 0))
	}
	if len(found) != 2 {
		t.Fatalf("only these kinds of file were checked: %v", found)
	}
}

func TestCheckingATableMakesLittleGarbage(t *testing.T) {
	s, err := Open(vfs.Default, t.TempDir(), Options{})
	succeed(t, err)
	defer s.Close()
	for n := range 60_000 {
		s.Put(numbered(n), noise(n, 100))
	}
	succeed(t, flush(s))
	for _, part := range s.Parts() {
		if info, err := os.Stat(part.Name); err == nil && filepath.Ext(part.Name) == tableSuffix && info.Size() > 1<<20 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			succeed(t, VerifyAlone(vfs.Default, part.Name))
			if runtime.ReadMemStats(&after); int64(after.TotalAlloc-before.TotalAlloc) > info.Size()/2 {
				t.Errorf("it has allocated %d bytes for a file of %d", after.TotalAlloc-before.TotalAlloc, info.Size())
			}
			return
		}
	}
	t.Error("there is no large table")
}

// haltingFS calls halt before each write to a manifest that begins at the end of its first block.
type haltingFS struct {
	vfs.FS
	halt func()
}

func (fs haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil && strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		f = &haltingFile{File: f, halt: fs.halt}
	}
	return f, err
}

type haltingFile struct {
	vfs.File
	halt func()
	size int
}

func (f *haltingFile) Write(p []byte) (int, error) {
	if f.size == 32<<10 {
		f.halt()
	}
	f.size += len(p)
	return f.File.Write(p)
}

// Pebble writes a record that crosses a block in two parts, and the disk may stall between them for any time.
func TestAManifestIsNotDamagedWhileItsLastRecordIsBeingWritten(t *testing.T) {
	var manifest scrub.Part
	disk, during := vfs.NewMem(), make(chan error, 1)
	s, err := Open(haltingFS{disk, func() { during <- manifest.Check(disk) }}, "store", Options{})
	succeed(t, err)
	defer s.Close()
	manifest = s.Parts()[0]
	for round := 0; len(during) == 0; round++ {
		s.Put([]byte{2, byte(round), byte(round >> 8)}, []byte("row"))
		succeed(t, flush(s))
	}
	succeed(t, <-during)
}
