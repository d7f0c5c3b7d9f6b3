package beat

import (
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

const (
	// A long round is flushed once in flushEvery, by a member that leaves. It ends if none has left for roundTimeout.
	// Both grow with the time between beats.
	flushEvery   = 500 * time.Microsecond
	roundTimeout = time.Millisecond
	// directWrites is how many connections the end of a round writes to itself. The rest of a crowd get goroutines.
	directWrites = 12
)

// Rounds lets a node's partitions share their system calls. The zero value is ready.
//
// One event, such as a beat or a read from a peer, wakes many loops. Each joins the round when it is woken, and leaves
// after its turn. What they send meanwhile is only queued, and the last to leave writes it, once for each connection.
// Nobody waits for a member that is slow or hangs: the round ends without it, and it takes no seat in the next.
type Rounds struct {
	// gathering is set from when the round has a second member until it ends.
	gathering atomic.Bool
	// slower is by how much beats are further apart than Interval.
	slower atomic.Int64

	mu     sync.Mutex
	number uint64
	// present counts the members, and left those that have left since flushedAt.
	present, left int
	flushedAt     time.Time
	timeout       *time.Timer
	postponed     *postponed
	spare         sync.Pool
}

// postponed is what the next flush must do.
type postponed struct {
	conns []*transport.Conn
	tasks []func()
}

// Seat is one member's place in a round. The zero value is in none.
type Seat struct{ round atomic.Uint64 }

// Join does nothing if the seat has not left since its last Join.
func (r *Rounds) Join(seat *Seat) {
	if seat.round.Load() != 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if seat.round.Load() != 0 {
		return
	}
	if r.present++; r.present == 1 {
		r.number++
	} else if !r.gathering.Swap(true) {
		r.extend()
	}
	seat.round.Store(r.number)
}

func (r *Rounds) stretched(usual time.Duration) time.Duration {
	return usual + usual*time.Duration(r.slower.Load())/Interval
}

// extend counts the time to the next flush, and to the time-out, from now.
func (r *Rounds) extend() {
	r.flushedAt = time.Now()
	if r.timeout != nil {
		r.timeout.Reset(r.stretched(roundTimeout))
		return
	}
	r.timeout = time.AfterFunc(r.stretched(roundTimeout), func() {
		r.mu.Lock()
		if r.left > 0 {
			r.extend()
		} else {
			r.end()
		}
		r.flush()
	})
}

// Leave does nothing for a seat that has not joined. It may make system calls, but does not block.
func (r *Rounds) Leave(seat *Seat) {
	if seat.round.Load() == 0 {
		return
	}
	r.mu.Lock()
	if seat.round.Swap(0) != r.number {
		r.mu.Unlock()
		return
	}
	r.present, r.left = r.present-1, r.left+1
	switch {
	case r.present == 0:
		r.end()
	case time.Since(r.flushedAt) >= r.stretched(flushEvery):
		r.extend()
	default:
		r.mu.Unlock()
		return
	}
	r.flush()
}

// end voids the seats that are still taken.
func (r *Rounds) end() {
	r.number, r.present = r.number+1, 0
	if r.gathering.Swap(false) {
		r.timeout.Stop()
	}
}

// flush does what has been postponed. It is called with mu, and unlocks that.
func (r *Rounds) flush() {
	e := r.postponed
	r.postponed, r.left = nil, 0
	r.mu.Unlock()
	if e == nil {
		return
	}
	for i, conn := range e.conns {
		if i < directWrites {
			conn.Flush()
		} else {
			go conn.Flush()
		}
	}
	for _, task := range e.tasks {
		task()
	}
	clear(e.conns)
	clear(e.tasks)
	e.conns, e.tasks = e.conns[:0], e.tasks[:0]
	r.spare.Put(e)
}

// Send is conn.SendNow, except that within a round the write is left to its end.
func (r *Rounds) Send(conn *transport.Conn, messages ...transport.Message) error {
	if !r.gathering.Load() {
		return conn.SendNow(messages...)
	}
	owesFlush, err := conn.Queue(messages...)
	if owesFlush && !r.postpone(func(e *postponed) { e.conns = append(e.conns, conn) }) {
		conn.Flush()
	}
	return err
}

// AtEnd runs a task after the round's writes, or at once if there is no round. The task must not block.
func (r *Rounds) AtEnd(task func()) {
	if !r.gathering.Load() || !r.postpone(func(e *postponed) { e.tasks = append(e.tasks, task) }) {
		task()
	}
}

func (r *Rounds) postpone(add func(*postponed)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.gathering.Load() {
		return false
	}
	if r.postponed == nil {
		if r.postponed, _ = r.spare.Get().(*postponed); r.postponed == nil {
			r.postponed = new(postponed)
		}
	}
	add(r.postponed)
	return true
}
