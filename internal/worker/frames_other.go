//go:build !amd64

package worker

import (
	"runtime"
	"slices"
)

// returnsTo tells whether one of the nearest frames returns to pc.
func returnsTo(pc uintptr, frames int) bool {
	var callers [searchedFrames]uintptr
	return slices.Contains(callers[:runtime.Callers(0, callers[:frames])], pc)
}
