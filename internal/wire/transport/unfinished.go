package transport

import "sync"

// unfinished has the buffers of large messages whose connections ended amid them. Nobody has been given any of their bytes.
//
// Where a crowd sends half of a message each, one is closed for each that gets its memory. The next then takes over the
// buffer, where it would otherwise have megabytes cleared, faulted in and collected, while all other clients wait.
var unfinished sync.Pool

// abandon is for a reader that has failed.
func (r *reader) abandon() {
	if r.large != nil && r.lent == 0 {
		unfinished.Put(new(r.large))
	}
}

// newBuffer is empty, and has room for exactly size bytes. One that is much larger would take memory that nobody counts.
func (r *reader) newBuffer(size int) []byte {
	if size <= LargeBytes {
		return make([]byte, 0, size)
	}
	if old, _ := unfinished.Get().(*[]byte); old != nil && size <= cap(*old) && cap(*old) <= size+size/8 {
		r.large = *old
	} else {
		r.large = make([]byte, 0, size)
	}
	return r.large[:0:size]
}
