package nap

import _ "unsafe" // for go:linkname

// Yield lets the goroutines run that wait for the caller's processor, if there are any. runtime.Gosched would also wake two
// threads to look for work, and put the caller behind those of all processors. The runtime keeps this function for programs that link to it.
//
//go:linkname Yield runtime.goyield
func Yield()
