package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
)

// crashFile is in a node's folder. The runtime copies its last words there, so it stays empty if the process is killed from outside.
const crashFile = "crash-output"

// watchForCrash tells whether the last process that watched this folder ended without a crash. It is false if that cannot be known.
func watchForCrash(dir string) (lastDidNotCrash bool) {
	path := filepath.Join(dir, crashFile)
	last, err := os.Stat(path)
	lastDidNotCrash = err == nil && last.Size() == 0
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		defer file.Close() // The runtime has its own descriptor.
		_ = debug.SetCrashOutput(file, debug.CrashOptions{})
	}
	return lastDidNotCrash
}

// memoryKillsFile is in a node's folder, and has what the kernel had counted when the last process began.
const memoryKillsFile = "memory-kills"

var memoryKillsLine = regexp.MustCompile(`(?m)^oom_kill \d+\n`)

// watchForMemoryKills tells whether the kernel has killed no process at all for want of memory since the last one that watched this
// folder began. It is false if that cannot be known. proc is where the kernel tells.
func watchForMemoryKills(dir, proc string) (none bool) {
	path := filepath.Join(dir, memoryKillsFile)
	last, _ := os.ReadFile(path)
	boot, _ := os.ReadFile(filepath.Join(proc, "sys/kernel/random/boot_id"))
	counts, _ := os.ReadFile(filepath.Join(proc, "vmstat"))
	count := memoryKillsLine.Find(counts)
	if len(boot) == 0 || count == nil {
		return false
	}
	now := append(boot, count...)
	if none = bytes.Equal(last, now); !none {
		_ = os.WriteFile(path, now, 0o600) // Failing that, the next process cannot know.
	}
	return none
}

// crashLogBytes has room for the cause of a crash, and for the goroutine that met it.
const crashLogBytes = 16 << 10

// logLastCrash must come before watchForCrash. The log may have had no room for the runtime's words.
func logLastCrash(dir string, logger *slog.Logger) {
	file, err := os.Open(filepath.Join(dir, crashFile))
	if err != nil {
		return
	}
	defer file.Close()
	if words, _ := io.ReadAll(io.LimitReader(file, crashLogBytes)); len(words) > 0 {
		logger.Error("the node's last process crashed", "output", string(words))
	}
}
