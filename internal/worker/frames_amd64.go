package worker

// returnsTo tells whether one of the nearest frames returns to pc. It follows the frame pointers,
// since runtime.Callers, which looks each frame up, took a twentieth of a worker's CPU.
func returnsTo(pc uintptr, frames int) bool
