//go:build (amd64 || arm64) && !purego

package worker

// A frame pointer points at the caller's, and the return address lies just above that. A goroutine's first frame has 0.
// Where C has called Go, the chain leaves the goroutine's stack, and these functions stop before they read anything there.
// The stack's bounds are the first two words of the goroutine, where cgo expects them too. They are written in assembly so
// that the stack cannot move while they walk it.

// findFrame tells whether one of the nearest frames returns to pc. It is not sure if the chain has left the stack before that.
func findFrame(pc uintptr, frames int) (found, sure bool)

// readCallPath fills in an empty path, beginning with its caller's return address. It fails if the chain leaves the stack.
//
//go:noescape
func readCallPath(path *callPath) (ok bool)
