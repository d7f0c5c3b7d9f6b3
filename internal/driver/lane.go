package driver

import (
	"crypto/rand"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"keelson.dev/keelson/api"
)

const (
	// laneBytes bounds a partition's outstanding requests, each of which counts as its size plus
	// requestBytes. Callers beyond that wait here, which costs less than being refused and trying
	// again. Requests that can wait at the leader count less, and have as much room again, so that
	// they never keep out the writes that they are waiting for.
	laneBytes           = 16 << 20
	requestBytes        = 2 << 10
	waitingRequestBytes = 1 << 10
	// idleSweeps is when the partition has forgotten an unused session, and so may the lane.
	idleSweeps = int64(api.RetryWindow / sweepEvery)
	// laneBits of a tag are its partition's id.
	laneBits = 24
)

// lane is what a Driver keeps for one partition.
type lane struct {
	partition         uint32
	sessionPrefix     []byte
	room, waitingRoom *semaphore.Weighted
	index             atomic.Uint64 // the highest in any answer
	confirmed         atomic.Uint64 // how much of Driver.hearsay index is known to cover
	trouble           streak
	worksOn           atomic.Pointer[link] // that of the last success

	mu       sync.Mutex
	sweeps   int64 // the lane's clock
	attempts uint64
	pending  map[uint64]*call     // by tag
	sessions map[string]*sessions // by namespace
}

// sessions are those of one namespace in one partition. Ordinary commands share one. A command that
// can wait borrows one for itself, or it would keep the partition from dropping later replies.
type sessions struct {
	shared *session
	spare  []*session
	usedAt int64
}

// session numbers commands, and knows below which number all are done.
type session struct {
	id        [api.SessionBytes]byte
	doneBelow uint64
	done      []bool // for each number that was given out, from doneBelow on
}

func newLane(partition uint32, sessionPrefix []byte) *lane {
	return &lane{
		partition:     partition,
		sessionPrefix: sessionPrefix,
		room:          semaphore.NewWeighted(laneBytes),
		waitingRoom:   semaphore.NewWeighted(laneBytes),
		pending:       map[uint64]*call{},
		sessions:      map[string]*sessions{},
	}
}

func (l *lane) newSession() *session {
	s := &session{doneBelow: 1}
	rand.Read(s.id[copy(s.id[:], l.sessionPrefix):])
	return s
}

// identify fills in the command's session and number. The caller must retire them.
func (l *lane) identify(cmd *api.Command) *session {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.sessionsOf(cmd.Namespace)
	s := all.shared
	if last := len(all.spare) - 1; cmd.WaitMs > 0 && last >= 0 {
		s, all.spare = all.spare[last], all.spare[:last]
	} else if cmd.WaitMs > 0 {
		s = l.newSession()
	}
	cmd.Id.Session = s.id[:]
	cmd.Id.DoneBelow = s.doneBelow
	cmd.Id.Number = s.doneBelow + uint64(len(s.done))
	s.done = append(s.done, false)
	return s
}

// retire notes that the command will never be sent again.
func (l *lane) retire(cmd *api.Command, s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.done[cmd.Id.Number-s.doneBelow] = true
	for len(s.done) > 0 && s.done[0] {
		s.done, s.doneBelow = s.done[1:], s.doneBelow+1
	}
	if cmd.WaitMs > 0 {
		all := l.sessionsOf(cmd.Namespace)
		all.spare = append(all.spare, s)
	}
}

func (l *lane) sessionsOf(namespace string) *sessions {
	all := l.sessions[namespace]
	if all == nil {
		all = &sessions{shared: l.newSession()}
		l.sessions[namespace] = all
	}
	all.usedAt = l.sweeps
	return all
}

func laneOf(tag uint64) uint32 { return uint32(tag & (1<<laneBits - 1)) }

// enter begins an attempt. Whoever takes it out of pending ends it, with one send on c.ended.
func (l *lane) enter(c *call, on *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.attempts++
	c.wire.Tag = l.attempts<<laneBits | uint64(l.partition)
	c.link = on
	c.swept = false
	c.sweepsLeft = int64((c.wait + c.patience) / sweepEvery)
	l.pending[c.wire.Tag] = c
	select {
	case on.used <- struct{}{}:
	default:
	}
}

// deliver ends an attempt, unless it has ended.
func (l *lane) deliver(tag uint64, a answer) {
	l.mu.Lock()
	c := l.pending[tag]
	delete(l.pending, tag)
	l.mu.Unlock()
	if c != nil {
		c.ended <- a
	}
}

// abort ends the matching attempts without an answer.
func (l *lane) abort(match func(*call) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for tag, c := range l.pending {
		if match(c) {
			delete(l.pending, tag)
			c.ended <- answer{}
		}
	}
}

// sweep advances the lane's clock. Time is counted in sweeps so that a pause of this process is
// not blamed on the node. It reports whether an attempt is under way that a leader should answer at once,
// and whether one could time out within a nap.
func (l *lane) sweep(sweeps int64) (awaited, urgent bool) {
	l.mu.Lock()
	l.sweeps += sweeps
	now := l.sweeps
	for namespace, all := range l.sessions {
		if now-all.usedAt > idleSweeps {
			delete(l.sessions, namespace)
		}
	}
	l.mu.Unlock()
	l.abort(func(c *call) bool {
		awaited = awaited || c.wait == 0 && !c.wire.Stale
		if c.swept {
			c.sweepsLeft -= sweeps
		}
		c.swept, urgent = true, urgent || c.sweepsLeft < napSweeps
		return c.sweepsLeft <= 0
	})
	return awaited, urgent
}

func raise(mark *atomic.Uint64, to uint64) {
	for old := mark.Load(); to > old && !mark.CompareAndSwap(old, to); {
		old = mark.Load()
	}
}
