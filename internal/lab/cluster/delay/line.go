package delay

import (
	"bytes"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// windowBytes bounds what is in a line, as TCP's window would. It is Linux's largest buffer for
	// sending, and lets 400 MB a second pass a delay of 10 ms.
	windowBytes = 4 << 20
	// chunkBytes is the most that moves between a line and its socket at once.
	chunkBytes = 64 << 10
	// keptBytes is the largest buffer that an empty line keeps.
	keptBytes = 256 << 10
)

// line is one direction of a connection: a queue of bytes, each of which may leave at a set time, and
// none before those ahead of it. It has one goroutine at each end.
//
// The goroutine that takes waits on a kernel timer, which the one that puts sets. So a message costs
// one more wake-up than without the line, and that comes on time: Go's own timers can be 1 ms late.
type line struct {
	alarm *alarm
	// changed wakes a put that waits for room.
	changed chan struct{}

	mu          sync.Mutex
	data        bytes.Buffer
	parcels     []parcel
	waiting     bool // take has found nothing due, so the alarm is what wakes it
	alarmAt     time.Time
	putDeadline time.Time
	stopped     error
}

// parcel describes the next bytes of data. One with an error is the end of the stream.
type parcel struct {
	due   time.Time
	bytes int
	err   error
}

func newLine() (*line, error) {
	l := &line{changed: make(chan struct{}, 1)}
	var err error
	l.alarm, err = newAlarm(l.isDue)
	return l, err
}

// tryPut adds as much of b as there is room for.
func (l *line) tryPut(b []byte, delay time.Duration) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped != nil {
		return 0, l.stopped
	}
	n := min(len(b), windowBytes-l.data.Len())
	if n > 0 {
		l.data.Write(b[:n])
		l.add(parcel{due: lineLateness.due(delay), bytes: n})
	}
	return n, nil
}

// put adds all of b. Bytes that have to wait for room begin their delay once they have it.
func (l *line) put(b []byte, delay time.Duration) (done int, err error) {
	for {
		n, err := l.tryPut(b[done:], delay)
		if done += n; done == len(b) || err != nil {
			return done, err
		}
		if err := l.awaitChange(); err != nil {
			return done, err
		}
	}
}

func (l *line) awaitChange() error {
	l.mu.Lock()
	deadline := l.putDeadline
	l.mu.Unlock()
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-l.changed:
		return nil
	case <-expired:
		return os.ErrDeadlineExceeded
	}
}

func (l *line) signalChange() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

func (l *line) setPutDeadline(t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.putDeadline = t
	l.signalChange()
}

// end refuses further bytes. take returns err after those that are in the line, and not before the delay.
func (l *line) end(err error, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refuse(err)
	l.add(parcel{due: time.Now().Add(delay), err: err})
}

// close drops what is in the line, and frees its timer.
func (l *line) close(err error) {
	l.mu.Lock()
	l.refuse(err)
	l.mu.Unlock()
	l.alarm.close() // It waits for isDue, which needs mu.
}

// refuse makes every put fail from now on. The caller holds mu.
func (l *line) refuse(err error) {
	if l.stopped == nil {
		l.stopped = err
	}
	l.signalChange()
}

// add is for a caller who holds mu.
func (l *line) add(p parcel) {
	if l.parcels = append(l.parcels, p); len(l.parcels) == 1 {
		l.setAlarm(p.due)
	}
}

func (l *line) setAlarm(at time.Time) {
	if !at.Equal(l.alarmAt) {
		l.alarmAt = at
		l.alarm.set(time.Until(at))
	}
}

// isDue tells whether take has something to return. If not, the alarm will ring when it has.
func (l *line) isDue() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	waited := l.waiting
	l.waiting = len(l.parcels) == 0 || time.Until(l.parcels[0].due) > 0
	if l.waiting && len(l.parcels) > 0 {
		l.setAlarm(l.parcels[0].due)
	} else if !l.waiting && waited {
		lineLateness.observe(l.parcels[0].due)
	}
	return !l.waiting
}

// take waits until bytes are due, and returns all that are and that fit.
func (l *line) take(b []byte) (n int, err error) {
	if err := l.alarm.wait(); os.IsTimeout(err) {
		return 0, err
	} else if err != nil {
		return 0, net.ErrClosed
	}
	return l.takeDue(b)
}

// takeDue is take that does not wait.
func (l *line) takeDue(b []byte) (n int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.parcels) == 0 || time.Until(l.parcels[0].due) > 0 {
		return 0, nil
	}
	if err := l.parcels[0].err; err != nil {
		return 0, err
	}
	for now := time.Now(); n < len(b) && len(l.parcels) > 0; {
		p := &l.parcels[0]
		if p.err != nil || p.due.After(now) {
			break
		}
		taken := copy(b[n:], l.data.Next(min(p.bytes, len(b)-n)))
		n += taken
		if p.bytes -= taken; p.bytes == 0 {
			l.parcels = l.parcels[1:]
		}
	}
	if l.data.Len() == 0 && l.data.Cap() > keptBytes {
		l.data = bytes.Buffer{}
	}
	l.signalChange()
	return n, nil
}
