package driver

import (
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
	index             atomic.Uint64             // the highest in any answer
	effectsCovered    atomic.Uint64             // how many of Driver.effectsHeard are known to lie at or below index
	keysHeard         atomic.Pointer[keysHeard] // nil until a claim has brought keys
	trouble           streak
	leader            leaderHint
	stranded          atomic.Bool // a link has been retired since the last success

	mu       sync.Mutex
	sweeps   int64 // the lane's clock
	attempts uint64
	prompt   int                  // answers since the last sweep, other than to long waits
	pending  map[uint64]*call     // by tag
	sessions map[string]*sessions // by namespace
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

func laneOf(tag uint64) uint32 { return uint32(tag & (1<<laneBits - 1)) }

// beginAttempt begins an attempt. Whoever takes it out of pending ends it, with one send on c.ended.
func (l *lane) beginAttempt(c *call, on *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.attempts++
	c.wire.Tag = l.attempts<<laneBits | uint64(l.partition)
	c.link = on
	c.swept = false
	c.sweepsLeft = int64((c.wait + c.patience) / sweepEvery)
	l.pending[c.wire.Tag] = c
}

// endAttempt ends an attempt, unless it has ended.
func (l *lane) endAttempt(tag uint64, a answer) {
	l.mu.Lock()
	c := l.pending[tag]
	delete(l.pending, tag)
	if c != nil && a.leader != 0 && (c.wait == 0 || !c.swept) {
		l.prompt++
	}
	l.mu.Unlock()
	if c != nil {
		c.ended <- c.admit(a)
	}
}

// abortAttempts ends the matching attempts without an answer.
func (l *lane) abortAttempts(match func(*call) bool) {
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
// not blamed on the node. It notes on each link what is under way there. It gives the number of a leader's prompt
// answers since the last sweep, and whether an attempt could time out within a nap.
func (l *lane) sweep(sweeps int64) (prompt int, urgent bool) {
	l.mu.Lock()
	prompt, l.prompt = l.prompt, 0
	l.sweeps += sweeps
	now := l.sweeps
	for namespace, all := range l.sessions {
		if now-all.usedAt > idleSweeps {
			delete(l.sessions, namespace)
		}
	}
	l.mu.Unlock()
	l.abortAttempts(func(c *call) bool {
		c.link.pending = true
		c.link.awaited = c.link.awaited || c.wait == 0 && !c.wire.Stale
		if c.swept {
			c.sweepsLeft -= sweeps
		}
		c.swept = true
		urgent = urgent || c.sweepsLeft < napSweeps
		return c.sweepsLeft <= 0
	})
	return prompt, urgent
}

// raiseTo sets mark, unless it is higher already.
func raiseTo(mark *atomic.Uint64, to uint64) {
	for old := mark.Load(); to > old && !mark.CompareAndSwap(old, to); {
		old = mark.Load()
	}
}

// roomFor gives the semaphore that a request must acquire, and how much of it.
func (l *lane) roomFor(waitMs uint32, size int) (room *semaphore.Weighted, weight int64) {
	if waitMs > 0 {
		return l.waitingRoom, int64(size + waitingRequestBytes)
	}
	return l.room, int64(size + requestBytes)
}
