package worker

import (
	"context"
	"iter"
	"sync"
)

// runQueue resumes the main lines of runs one after another on one goroutine, as coroutines, so that a batch of
// answers wakes one thread and not one for each. A run that is about to block gives the queue to another goroutine.
type runQueue struct {
	mu     sync.Mutex
	ready  []*coroutine
	head   int
	active bool
}

type coroutine struct {
	context.Context
	queue  *runQueue
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// holds says whether the goroutine that has resumed the coroutine still serves the queue.
	holds          *bool
	parked, permit bool
}

func (q *runQueue) start(code func(*coroutine)) {
	c := &coroutine{queue: q, parked: true}
	c.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		code(c)
	})
	c.Unpark()
}

// Park suspends the coroutine until Unpark is called, unless it has been already.
func (c *coroutine) Park() { c.yield(struct{}{}) }

// Unpark may be called from any goroutine.
func (c *coroutine) Unpark() {
	q := c.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if !c.parked {
		c.permit = true
		return
	}
	c.parked = false
	q.ready = append(q.ready, c)
	if !q.active {
		q.active = true
		go q.serve()
	}
}

// willBlock lets the other runs go on without this one.
func (c *coroutine) willBlock() {
	if c != nil {
		c.queue.handOver(c.holds)
	}
}

func (q *runQueue) handOver(holds *bool) {
	if !*holds {
		return
	}
	*holds = false
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.active = q.head < len(q.ready); q.active {
		go q.serve()
	}
}

func (q *runQueue) serve() {
	holds := true
	defer q.handOver(&holds) // A run that leaves by Goexit ends this goroutine too.
	for holds {
		c := q.pop()
		if c == nil {
			return
		}
		c.holds = &holds
		if _, more := c.resume(); more {
			q.mu.Lock()
			again := c.permit
			c.parked, c.permit = true, false
			q.mu.Unlock()
			if again {
				c.Unpark()
			}
		}
	}
}

func (q *runQueue) pop() *coroutine {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.head == len(q.ready) {
		clear(q.ready)
		q.ready, q.head = q.ready[:0], 0
		return nil
	}
	q.head++
	return q.ready[q.head-1]
}
