//go:build unix

package worker

import (
	"syscall"
	"time"
)

// knowsCPU tells whether processCPU works here.
const knowsCPU = true

// processCPU is what this process has used.
func processCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for wrong arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
