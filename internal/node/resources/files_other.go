//go:build !unix

package resources

import "math"

// OpenFiles is how many files the process may have open.
func OpenFiles() int64 { return math.MaxInt32 }
