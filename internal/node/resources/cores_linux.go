package resources

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadCoreTimes reads a file of /proc.
func ReadCoreTimes() CoreTimes {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // It fails only for wrong arguments.
	times := CoreTimes{at: time.Now(), own: time.Duration(used.Utime.Nano() + used.Stime.Nano())}
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, _ := proc.Stat() // After an error it has no cores.
	for id, core := range stat.CPU {
		if allowed.IsSet(int(id)) {
			times.idle += core.Idle + core.Iowait
			times.all += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	return times
}
