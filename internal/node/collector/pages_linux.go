package collector

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel may lack huge pages or refuse them, and the heap is then only slower.

func preferHugePages(memory []byte) (start uintptr) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return uintptr(unsafe.Pointer(&memory[0]))
}

// populate takes the page faults of a range, and changes none of its bytes.
func populate(start uintptr, size int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(size), unix.MADV_POPULATE_WRITE)
}
