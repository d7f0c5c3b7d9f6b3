//go:build !linux

package hosting

import "time"

// threadUsage takes the thread to have been running all along, since only Linux counts for each thread.
func threadUsage(now time.Duration) usage { return usage{cpu: now} }

func updateThreadUsage() {}
