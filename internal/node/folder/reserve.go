package folder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The identity must be saved before a replica is deleted, so making room takes room. The reserve is some files that are
// deleted for that. Other writers may get to the room first, so there are several, and most are kept for deletions.
const (
	reserveFiles = 3
	// Each has a multiple of this size, and room for an identity that has doubled.
	reserveUnit = 64 << 10
)

// IsFull tells whether a write has failed for lack of room, on the disk or within a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (f Folder) reserve(i int) string { return f.path(fmt.Sprint(reservePrefix, i+1)) }

// fillReserve takes what room it can get. It never shortens a file, and the next save tries again.
func (f Folder) fillReserve(identityBytes int) {
	size := int64(2*identityBytes/reserveUnit+1) * reserveUnit
	for i := reserveFiles - 1; i >= 0; i-- {
		var has int64
		if info, err := f.FS.Stat(f.reserve(i)); err == nil {
			has = info.Size()
		}
		if has >= size {
			continue
		}
		file, err := f.FS.OpenReadWrite(f.reserve(i), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		filling := make([]byte, size-has)
		_, _ = rand.Read(filling) // never fails, and no file system can compress it
		_, _ = file.WriteAt(filling, has)
		_ = file.Close()
	}
}
