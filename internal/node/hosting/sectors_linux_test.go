package hosting

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// unreadableDisk fails every read but those that the page cache would serve, which has only the probe.
type unreadableDisk struct {
	vfs.FS
	t *testing.T
}

type unreadableFile struct {
	vfs.File
	cached bool
	t      *testing.T
}

func (d unreadableDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	return unreadableFile{file, d.PathBase(name) == "probe", d.t}, err
}

func (f unreadableFile) Read(p []byte) (int, error) {
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); !f.cached || flags&unix.O_DIRECT != 0 {
		return 0, syscall.EIO
	}
	n, err := f.File.Read(p)
	if _, refusal := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); refusal != nil {
		f.t.Skip("the file system has no direct I/O")
	}
	return n, err
}

func TestThePageCacheDoesNotPassForAWorkingDisk(t *testing.T) {
	wantNoDamage(t, &BadSectors{Dir: t.TempDir(), FS: unreadableDisk{vfs.Default, t}})
}
