package worker

import (
	"container/list"
	"sync"
	"time"
)

// A call that finds no slot waits for one in the worker's memory, which costs the log nothing. Only if the line is full, or
// hardly moves, is it put off, and so may get to a worker that has room. journal/design/overload.md has the numbers.
const (
	// waitersPerSlot bounds the line of a name by the slots that it has, and maxWaitingBytes the memory of all who wait.
	// Beside its input and history, each takes about waiterBytes, most of it for its goroutine's stack.
	waitersPerSlot  = 8
	maxWaitingBytes = 256 << 20
	waiterBytes     = 16 << 10
	// A call that has waited first asks its home for news. While new calls keep coming, less than arrivalGap apart, only resumingAtOnce
	// do so at a time. So a line catches up at a pace that falls as the worker or the cluster slows, and new calls get free slots first.
	arrivalGap     = 100 * time.Millisecond
	resumingAtOnce = 8
	// A line asks whether its runs are still held once in checkInterval, and each run at most once in holdCheckEvery.
	checkInterval = time.Millisecond
)

// callSlots bounds the outside calls in progress. Calls of one name may take only half of what the
// others leave, so that a service that hangs keeps no other from being called.
type callSlots struct {
	mu   sync.Mutex
	free int
	used map[string]int
	// lines has none that is empty.
	lines        map[string]*slotLine
	waitingBytes int
	// resuming counts the waiters that are admitted, and have neither resumed nor quit.
	resuming int
}

// slotLine has a *slotWaiter for each call of one name that waits, the oldest first.
type slotLine struct {
	list.List
	// arrivedAt is when a call of that name last came.
	arrivedAt time.Time
}

type slotWaiter struct {
	name  string
	bytes int
	// ahead is how many waited before it when it came.
	ahead int
	place *list.Element
	// admitted is closed once it has a slot.
	admitted chan struct{}
}

func (c *callSlots) init(slots int) {
	c.free, c.used, c.lines = slots, map[string]int{}, map[string]*slotLine{}
}

func (c *callSlots) take(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if line := c.lines[name]; line != nil {
		line.arrivedAt = time.Now()
	}
	return c.takeLocked(name)
}

func (c *callSlots) takeLocked(name string) bool {
	if c.used[name] >= c.free {
		return false
	}
	c.free--
	c.used[name]++
	return true
}

// takeAnother is for a call that has a slot, and is about to give that back.
func (c *callSlots) takeAnother(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free--
	c.used[name]++
}

// areScarce tells whether the calls of some name have half of the slots that they may take.
func (c *callSlots) areScarce() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, used := range c.used {
		if 3*used >= c.free {
			return true
		}
	}
	return false
}

func (c *callSlots) give(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.giveLocked(name)
}

func (c *callSlots) giveLocked(name string) {
	c.free++
	c.used[name]--
	if c.used[name] == 0 {
		delete(c.used, name)
	}
	c.admitLocked()
}

// join gives nil if there is no room to wait.
func (c *callSlots) join(name string, bytes int) *slotWaiter {
	bytes += waiterBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	line := c.lines[name]
	if line == nil {
		line = &slotLine{arrivedAt: time.Now()}
	}
	if line.Len() >= waitersPerSlot*c.used[name] || c.waitingBytes+bytes > maxWaitingBytes {
		return nil
	}
	w := &slotWaiter{name: name, bytes: bytes, ahead: line.Len(), admitted: make(chan struct{})}
	w.place, c.lines[name] = line.PushBack(w), line
	c.waitingBytes += bytes
	c.admitLocked() // A slot may have been given back since it looked.
	return w
}

// quit is for a waiter that will make no call, whether or not it has been admitted.
func (c *callSlots) quit(w *slotWaiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isClosed(w.admitted) {
		c.resuming--
		c.giveLocked(w.name)
	} else {
		c.removeLocked(w)
	}
}

func (c *callSlots) removeLocked(w *slotWaiter) {
	line := c.lines[w.name]
	c.waitingBytes -= w.bytes
	if line.Remove(w.place); line.Len() == 0 {
		delete(c.lines, w.name)
	}
}

func (c *callSlots) admitLocked() {
	for name, line := range c.lines {
		for line.Len() > 0 && c.used[name] < c.free && (c.resuming < resumingAtOnce || time.Since(line.arrivedAt) >= arrivalGap) {
			w := line.Front().Value.(*slotWaiter)
			c.takeLocked(name)
			c.removeLocked(w)
			c.resuming++
			close(w.admitted)
		}
	}
}

// resumed is for an admitted waiter that is about to make its call.
func (c *callSlots) resumed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resuming--
	c.admitLocked()
}

// awaitSlot tells whether the step has got one in its time. A short line is soon left, since another worker may be idle.
// A run that has popped jobs does not wait, because their leases would have to be kept meanwhile.
func (s *step) awaitSlot() (admitted bool) {
	r, slots := s.run, &s.run.worker.calls
	if len(s.popped.live()) > 0 {
		return false
	}
	w := slots.join(s.name, s.bytesInMemory())
	if w == nil {
		return false
	}
	s.endFirstReads(&Attempt{})
	s.lendCredit()
	defer func() {
		if s.endCall(); !admitted {
			slots.quit(w)
		}
	}()
	until := time.Now().Add(min(minPostpone+time.Duration(w.ahead)*returnInterval, maxPostpone))
	checkEvery := max(time.Duration(w.ahead)*checkInterval, holdCheckEvery)
	for {
		select {
		case <-w.admitted:
			s.leaveIfStopping()
			if s.awaitClearance() != cleared {
				return false
			}
			slots.resumed()
			return true
		case <-s.callScope().Done():
			r.leaveIfStopped()
			return false
		case <-r.lease.split:
			return false
		case <-r.worker.stopping:
		case <-time.After(min(time.Until(until), checkEvery)):
		}
		if s.leaveIfStopping(); time.Until(until) <= 0 {
			return false
		}
		if s.awaitClearance() != cleared {
			return false
		}
	}
}
