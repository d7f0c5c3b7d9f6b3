// Package prefetch has the processor fetch memory into its cache while the program goes on.
// A dozen such fetches take about as long as one. They cannot fault, so they may reach beyond the end of a value.
package prefetch

import "unsafe"

// Value fetches all of a value, but not what that points to.
func Value[T any](p *T) { fetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// From fetches so many bytes.
func From[T any](p *T, size int) { fetch(unsafe.Pointer(p), uintptr(size)) }

// Bytes fetches a short slice.
func Bytes(b []byte) { From(unsafe.SliceData(b), len(b)) }
