package process

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// clockTick is the unit of CPU time in /proc.
const clockTick = 10 * time.Millisecond

func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// readUsage gives zeros for a process that has just ended.
func readUsage(pid int) Usage {
	// number is the nth word after a label in one of the process's files.
	number := func(file, label string, nth int) int64 {
		text, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/" + file)
		_, rest, _ := strings.Cut(string(text), label)
		words := strings.Fields(rest)
		if nth >= len(words) {
			return 0
		}
		n, _ := strconv.ParseInt(words[nth], 10, 64)
		return n
	}
	const userTime, systemTime = 11, 12
	return Usage{
		CPU:          time.Duration(number("stat", ") ", userTime)+number("stat", ") ", systemTime)) * clockTick,
		PeakRSSBytes: number("status", "VmHWM:", 0) << 10,
		WrittenBytes: number("io", "\nwrite_bytes:", 0),
	}
}
