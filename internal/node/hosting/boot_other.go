//go:build !linux

package hosting

import "time"

var processStart = time.Now()

// bootTime need not outlast the process, since only Linux has a witness.
func bootTime() time.Time { return processStart }
