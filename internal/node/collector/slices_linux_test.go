package collector

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOldAndNewThreadsHaveShortSlices(t *testing.T) {
	if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Policy != unix.SCHED_NORMAL || attr.Runtime == 0 {
		t.Skip("this kernel has no time slice for each thread")
	}
	shortenSlices()
	var locked, done sync.WaitGroup
	const threads = 100 // more than there are yet
	locked.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Runtime != uint64(timeSlice) {
				t.Errorf("a thread has %+v, %v", attr, err)
			}
			locked.Done()
			locked.Wait()
		})
	}
	done.Wait()
}
