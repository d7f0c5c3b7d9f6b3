// Package scope has a context that can be ended, and that needs no memory beyond the struct that holds it.
//
// A worker makes a context for each run and for each attempt, and few of them end while anything waits. With package context, each
// takes a channel, a map of its children and a place in its parent's map. Those were a ninth of all that a worker allocated.
package scope

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Scope is a context without a deadline. It must not be copied, nor used before Begin.
type Scope struct {
	values context.Context
	parent *Scope
	// inParent is its place among its parent's watches.
	inParent Watch
	// ended is set after err.
	ended atomic.Bool
	err   error

	mu      sync.Mutex
	done    chan struct{}
	watches *Watch
}

// Watcher hears of a scope's end. It is called under the scope's lock, so it must neither block nor use that scope.
type Watcher interface{ ScopeEnded(err error) }

// Watch is a watcher's place in a scope's list. Its zero value is in no list.
type Watch struct {
	prev, next *Watch
	watcher    Watcher
}

// Begin gives the scope the values of a context, whose end means nothing to it. It ends with parent, which may be nil.
func (s *Scope) Begin(values context.Context, parent *Scope) {
	s.values, s.parent = values, parent
	if parent != nil {
		parent.Watch(&s.inParent, (*child)(s))
	}
}

// End ends the scope and those within it, unless it has ended. err is what Err will give.
func (s *Scope) End(err error) {
	if s.end(err) && s.parent != nil {
		s.parent.Unwatch(&s.inParent)
	}
}

type child Scope

func (c *child) ScopeEnded(err error) { (*Scope)(c).end(err) }

func (s *Scope) end(err error) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return false
	}
	s.err = err
	s.ended.Store(true)
	if s.done != nil {
		close(s.done)
	}
	for s.watches != nil {
		watcher := s.watches.watcher
		s.unlink(s.watches)
		watcher.ScopeEnded(err)
	}
	return true
}

// Watch has the watcher told of the scope's end, and at once if that has come. The place must be in no list.
func (s *Scope) Watch(place *Watch, watcher Watcher) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		watcher.ScopeEnded(s.err)
		return
	}
	if place.next, place.watcher = s.watches, watcher; place.next != nil {
		place.next.prev = place
	}
	s.watches = place
}

// Unwatch undoes Watch. It reports false if the watcher has been told, or the watch was undone before.
func (s *Scope) Unwatch(place *Watch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place.watcher == nil {
		return false
	}
	s.unlink(place)
	return true
}

func (s *Scope) unlink(place *Watch) {
	if place.next != nil {
		place.next.prev = place.prev
	}
	if place.prev != nil {
		place.prev.next = place.next
	} else {
		s.watches = place.next
	}
	*place = Watch{}
}

type afterFunc func()

func (f afterFunc) ScopeEnded(error) { go f() }

// AfterFunc is found by package context, and spares each derived context a goroutine.
func (s *Scope) AfterFunc(f func()) (stop func() bool) {
	place := new(Watch)
	s.Watch(place, afterFunc(f))
	return func() bool { return s.Unwatch(place) }
}

// Deadline reports that there is none.
func (s *Scope) Deadline() (time.Time, bool) { return time.Time{}, false }

// Done is closed at the scope's end.
func (s *Scope) Done() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.done == nil {
		if s.done = make(chan struct{}); s.err != nil {
			close(s.done)
		}
	}
	return s.done
}

// Err is nil until Done is closed.
func (s *Scope) Err() error {
	if !s.ended.Load() {
		return nil
	}
	s.mu.Lock() // Whoever ends it may have yet to close the channel.
	defer s.mu.Unlock()
	return s.err
}

// Value gives those of the context that Begin was given.
func (s *Scope) Value(key any) any { return s.values.Value(key) }
