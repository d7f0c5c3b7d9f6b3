package cli

import (
	"os"
	"path/filepath"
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
