package hosting

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/durable"
)

func TestAFailedReadIsDamageOnlyIfItOutlastsAReopening(t *testing.T) {
	files := vfs.NewMem()
	if err := errors.Join(durable.WriteFile(files, "/a", []byte("a")), durable.WriteFile(files, "/b", []byte("b"))); err != nil {
		t.Fatal(err)
	}
	disk := &BadSectors{FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && (op.Path == "/a" || op.Path == "/b") {
			return syscall.EIO
		}
		return nil
	}))}
	for i, opening := range []struct {
		file   string
		damage bool
	}{{"/a", false}, {"/b", false}, {"/a", false}, {"/a", true}} {
		disk.Reopen()
		for range 2 {
			file, err := disk.Open(opening.file)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := io.ReadAll(file); err == nil || replica.IsDamage(err) != opening.damage {
				t.Errorf("in opening %d, reading %s gave %v", i+1, opening.file, err)
			}
			file.Close()
		}
	}
}

// A folder with nothing to write back can be synced while its disk is away.
func TestAnOutageOfAllReadsIsNoDamage(t *testing.T) {
	files := vfs.NewMem()
	if err := durable.WriteFile(files, "/a", []byte("a")); err != nil {
		t.Fatal(err)
	}
	disk := &BadSectors{FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	}))}
	for range 3 {
		disk.Reopen()
		file, err := disk.Open("/a")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadAll(file); err == nil || replica.IsDamage(err) {
			t.Errorf("reading gave %v", err)
		}
		file.Close()
	}
}

// wantNoDamage reads the file "a" in two openings, in each of which that must fail.
func wantNoDamage(t *testing.T, disk *BadSectors) {
	t.Helper()
	path := disk.PathJoin(disk.Dir, "a")
	if err := durable.WriteFile(disk.FS, path, []byte("a")); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		disk.Reopen()
		file, err := disk.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadAll(file); err == nil || replica.IsDamage(err) {
			t.Errorf("reading gave %v", err)
		}
		file.Close()
	}
}

func TestAProbeThatFailsInAnyWayProvesNoDamage(t *testing.T) {
	for _, failure := range []error{syscall.EROFS, syscall.ENOSPC, syscall.ESTALE} {
		wantNoDamage(t, &BadSectors{Dir: "/", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case op.Path == "/probe":
				return failure
			case op.Kind == errorfs.OpFileRead:
				return syscall.EIO
			}
			return nil
		}))})
	}
}

func TestAnOutageThatEndsJustBeforeTheProbeIsNoDamage(t *testing.T) {
	away := true
	wantNoDamage(t, &BadSectors{Dir: "/", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if away = away && op.Path != "/probe"; away && op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	}))})
}
