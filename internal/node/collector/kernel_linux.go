package collector

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel may lack huge pages or refuse them, and the heap is then only slower.

func preferHugePages(start uintptr, size int, prefer bool) {
	if prefer {
		advise(start, size, unix.MADV_HUGEPAGE)
	} else {
		advise(start, size, unix.MADV_NOHUGEPAGE)
	}
}

// populate takes the page faults of a range, and changes none of its bytes. Small pages that an
// idle time has left there are joined.
func populate(start uintptr, size int) {
	advise(start, size, unix.MADV_POPULATE_WRITE)
	advise(start, size, unix.MADV_COLLAPSE)
}

// discard gives back the memory behind whole pages of zeros.
func discard(zeros []byte) { _ = unix.Madvise(zeros, unix.MADV_DONTNEED) }

func advise(start uintptr, size int, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(size), advice)
}

// napInKernel keeps its processor, unlike time.Sleep. A signal may cut it short.
func napInKernel(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) }

// heldBytes is the process's resident memory without the pages of files, or 0 if the kernel does not tell.
func heldBytes() int64 {
	text, _ := os.ReadFile("/proc/self/statm")
	var mapped, resident, ofFiles int64
	if _, err := fmt.Sscan(string(text), &mapped, &resident, &ofFiles); err != nil {
		return 0
	}
	return (resident - ofFiles) * int64(os.Getpagesize())
}
