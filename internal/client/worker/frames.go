package worker

import (
	"runtime"
	"slices"
)

// returnsTo tells whether one of the nearest frames returns to pc. To follow the frame pointers would be quicker, but
// where C has called Go they lead into frames that have none.
func returnsTo(pc uintptr, frames int) bool {
	var callers [searchedFrames]uintptr
	for skip := 0; skip < frames; skip += len(callers) {
		n := runtime.Callers(skip, callers[:min(frames-skip, len(callers))])
		if found := slices.Contains(callers[:n], pc); found || n < len(callers) {
			return found
		}
	}
	return false
}
