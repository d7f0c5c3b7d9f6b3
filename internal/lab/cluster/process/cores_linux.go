package process

import (
	"errors"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OwnCores are those on which this process may run.
func OwnCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // it fails only with over 1,024 cores, and none are then known
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Confine keeps this process, and all that it starts from now on, to some cores.
func Confine(cores []int) error {
	defer runtime.SetDefaultGOMAXPROCS()
	done := map[int]bool{}
	for again := true; again; { // A thread may start another before its own turn.
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		again = false
		for _, thread := range threads {
			if err := confineThread(thread.PID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			again, done[thread.PID] = again || !done[thread.PID], true
		}
	}
	return nil
}

// confineThread takes 0 for the caller's thread, and does nothing if it is given no cores.
func confineThread(thread int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(thread, &set))
}
