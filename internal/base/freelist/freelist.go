// Package freelist keeps values for reuse in a way that suits a process with a small heap and many cores.
//
// A sync.Pool keeps one value for each core that only this core can take, and drops it if the core does not ask for it
// before the second collection. Such a process collects many times a second, and its goroutines wander between
// cores, so it would make those values anew all the time. journal/design/untuned-workers.md has the numbers.
package freelist

import "sync"

// maxKept bounds the values that a List keeps through collections.
const maxKept = 512

// List is safe for concurrent use. Its zero value is empty.
//
// Nobody waits for its mutex. On full cores thousands would stand in that line, and Go's collector takes time by the square of its length.
type List[T any] struct {
	mu   sync.Mutex
	kept []*T
	// overflow has the values beyond maxKept, and those that found the mutex taken. The collector takes them back after a burst.
	overflow sync.Pool
}

// Get returns a value that was put earlier, or else a new zero value.
func (l *List[T]) Get() *T {
	if v := l.takeKept(); v != nil {
		return v
	}
	if v, ok := l.overflow.Get().(*T); ok {
		return v
	}
	return new(T)
}

func (l *List[T]) takeKept() (v *T) {
	if !l.mu.TryLock() {
		return nil
	}
	defer l.mu.Unlock()
	if last := len(l.kept) - 1; last >= 0 {
		v = l.kept[last]
		l.kept[last], l.kept = nil, l.kept[:last]
	}
	return v
}

// Put takes a value that the caller will not use again.
func (l *List[T]) Put(v *T) {
	if !l.keep(v) {
		l.overflow.Put(v)
	}
}

func (l *List[T]) keep(v *T) bool {
	if !l.mu.TryLock() {
		return false
	}
	defer l.mu.Unlock()
	hasRoom := len(l.kept) < maxKept
	if hasRoom {
		l.kept = append(l.kept, v)
	}
	return hasRoom
}
