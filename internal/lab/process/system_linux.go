package process

import (
	"os"
	"path/filepath"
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

// awaitFrozen waits until no thread is running or inside the disk's code. A signal alone does not.
func awaitFrozen(pid int) {
	threads, _ := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*/stat")
	for _, thread := range threads {
		for {
			text, _ := os.ReadFile(thread)
			if _, state, _ := strings.Cut(string(text), ") "); state == "" || !strings.Contains("RSD", state[:1]) {
				break
			}
			time.Sleep(time.Millisecond)
		}
	}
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
		RSSBytes:     number("status", "VmRSS:", 0) << 10,
		PeakRSSBytes: number("status", "VmHWM:", 0) << 10,
		WrittenBytes: number("io", "\nwrite_bytes:", 0),
	}
}
