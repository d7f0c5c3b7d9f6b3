package process

import (
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A process may end at any moment, so whatever cannot be read of it counts as zero.

// clockTick is the unit of CPU time in /proc.
const clockTick = 10 * time.Millisecond

// awakeStates are running, sleeping, and inside the disk's code.
var awakeStates = []string{"R", "S", "D"}

func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// awaitFrozen waits until every thread has stopped, which is some time after the signal.
func awaitFrozen(pid int) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		for {
			if stat, _ := thread.Stat(); !slices.Contains(awakeStates, stat.State) {
				break
			}
			time.Sleep(time.Millisecond)
		}
	}
}

// ReadUsage is that of any process.
func ReadUsage(pid int) Usage {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, _ := p.Stat()
	status, _ := p.NewStatus()
	io, _ := p.IO()
	return Usage{
		CPU:          time.Duration(stat.UTime+stat.STime) * clockTick,
		RSSBytes:     int64(status.VmRSS),
		PeakRSSBytes: int64(status.VmHWM),
		WrittenBytes: int64(io.WriteBytes),
	}
}

// ProportionalBytes is a process's memory, with each shared page divided among those that share it.
func ProportionalBytes(pid int) int64 {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	memory, _ := p.ProcSMapsRollup()
	return int64(memory.Pss)
}

// Stolen is how long the mean core of this machine has waited for its host.
func Stolen() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return time.Duration(stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)) * float64(time.Second))
}
