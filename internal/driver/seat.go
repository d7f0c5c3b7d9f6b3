package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A reader that needs a key's version can take no turn, since a swap on its way has no version yet.
// Of all such readers only one can win in each commit. If all the rest tried again, their number
// would set the load, and the load would slow down the commits that they wait for. So a Driver has a
// few seats for each key. Only a loser with a seat tries again, and the others wait for one in order.

const (
	// seatsPerKey is more than one, so that the key is not idle while a step is on its way to its site.
	seatsPerKey = 2
	// seatTime is for how long one who is stuck elsewhere can keep a seat from the others.
	seatTime = 5 * time.Second
)

type seats struct {
	mu   sync.Mutex
	rows map[lineName]*seatRow
}

// seatRow exists while anyone has one of a key's seats, or waits for one.
type seatRow struct {
	free  *semaphore.Weighted
	users int
}

// Seat is the right to try again on a key. A nil one is no seat.
type Seat struct {
	seats  *seats
	name   lineName
	row    *seatRow
	expiry *time.Timer
	left   atomic.Bool
}

// TakeSeat waits for a seat, and returns nil if ctx ends first. The caller must have no other.
func (d *Driver) TakeSeat(ctx context.Context, namespace, key string) *Seat {
	s := &Seat{seats: &d.seats, name: lineName{namespace, key}}
	s.row = s.seats.enter(s.name)
	if s.row.free.Acquire(ctx, 1) != nil {
		s.seats.exit(s.name)
		return nil
	}
	s.expiry = time.AfterFunc(seatTime, s.vacate)
	return s
}

// IsFor reports whether the seat is still held, and for this key.
func (s *Seat) IsFor(key string) bool { return s != nil && s.name.key == key && !s.left.Load() }

// Leave gives the seat to the next who waits. It does nothing the second time.
func (s *Seat) Leave() {
	if s != nil {
		s.expiry.Stop()
		s.vacate()
	}
}

func (s *Seat) vacate() {
	if !s.left.Swap(true) {
		s.row.free.Release(1)
		s.seats.exit(s.name)
	}
}

func (s *seats) enter(name lineName) *seatRow {
	s.mu.Lock()
	defer s.mu.Unlock()
	row := s.rows[name]
	if row == nil {
		if s.rows == nil {
			s.rows = map[lineName]*seatRow{}
		}
		row = &seatRow{free: semaphore.NewWeighted(seatsPerKey)}
		s.rows[name] = row
	}
	row.users++
	return row
}

func (s *seats) exit(name lineName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	row := s.rows[name]
	row.users--
	if row.users == 0 {
		delete(s.rows, name)
	}
}
