package headroom

import (
	"os"
	"syscall"
	"unsafe"
)

// costOfBlock is the garbage that it makes room for, since it has no pages of its own.
const costOfBlock = blockBytes

func newBlock() []byte {
	block := make([]byte, blockBytes)
	// Go may have made it of pages that were in use. The system's pages can be larger than Go's.
	page := os.Getpagesize()
	first := int(-uintptr(unsafe.Pointer(&block[0])) % uintptr(page))
	_ = syscall.Madvise(block[first:first+(blockBytes-first)/page*page], syscall.MADV_DONTNEED) // Only locked pages stay.
	return block
}
