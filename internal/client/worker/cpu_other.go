//go:build !unix

package worker

import "time"

// A worker that cannot tell its load is never warm.
const knowsCPU = false

func processCPU() time.Duration { return 0 }
