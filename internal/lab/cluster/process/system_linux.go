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

// ReadUsage gives zeros for a process that has just ended.
func ReadUsage(pid int) Usage {
	const userTime, systemTime = 11, 12
	return Usage{
		CPU:          time.Duration(number(pid, "stat", ") ", userTime)+number(pid, "stat", ") ", systemTime)) * clockTick,
		RSSBytes:     number(pid, "status", "VmRSS:", 0) << 10,
		PeakRSSBytes: number(pid, "status", "VmHWM:", 0) << 10,
		WrittenBytes: number(pid, "io", "\nwrite_bytes:", 0),
	}
}

// ProportionalBytes is a process's memory, with each shared page divided among those that share it.
func ProportionalBytes(pid int) int64 { return number(pid, "smaps_rollup", "\nPss:", 0) << 10 }

// number is the nth word after a label in one of a process's files.
func number(pid int, file, label string, nth int) int64 {
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/" + file)
	_, rest, _ := strings.Cut(string(text), label)
	words := strings.Fields(rest)
	if nth >= len(words) {
		return 0
	}
	n, _ := strconv.ParseInt(words[nth], 10, 64)
	return n
}
