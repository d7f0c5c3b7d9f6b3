package worker

import (
	"runtime"
	"slices"
	"sync"
)

// returnsTo tells whether one of the nearest frames returns to pc. It follows the frame pointers, which takes a hundredth of the
// time of runtime.Callers. It asks the runtime only where they cannot tell: if C has called Go, or the platform has none.
func returnsTo(pc uintptr, frames int) bool {
	if found, sure := findFrame(pc, frames); sure {
		return found
	}
	return runtimeReturnsTo(pc, frames)
}

func runtimeReturnsTo(pc uintptr, frames int) bool {
	var callers [searchedFrames]uintptr
	for skip := 0; skip < frames; skip += len(callers) {
		n := runtime.Callers(skip, callers[:min(frames-skip, len(callers))])
		if found := slices.Contains(callers[:n], pc); found || n < len(callers) {
			return found
		}
	}
	return false
}

// callPath has the return addresses of the nearest frames, and zeros beyond the goroutine's first.
type callPath [16]uintptr

// maxPathVerdicts bounds the call paths that a pathVerdicts remembers.
const maxPathVerdicts = 1024

// pathVerdicts remembers the answers to a slow question about the nearest callers.
type pathVerdicts struct {
	mu     sync.RWMutex
	byPath map[callPath]bool
}

func (v *pathVerdicts) get(path *callPath) (verdict, known bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	verdict, known = v.byPath[*path]
	return verdict, known
}

func (v *pathVerdicts) put(path *callPath, verdict bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.byPath == nil || len(v.byPath) == maxPathVerdicts {
		v.byPath = map[callPath]bool{}
	}
	v.byPath[*path] = verdict
}
