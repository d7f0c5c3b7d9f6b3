package driver

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"keelson.dev/keelson/api"
)

const (
	// laneBytes bounds a partition's outstanding requests, each of which counts as its size plus
	// requestBytes. Callers beyond that wait here, which costs less than being refused and trying
	// again. Requests that can wait at the leader count less, and have as much room again for each
	// purpose, so that they never keep out the requests that they are waiting for.
	laneBytes           = 16 << 20
	requestBytes        = 2 << 10
	waitingRequestBytes = 1 << 10
	// New work counts for more, since a saturated leader holds it only briefly before it refuses it.
	intakeRequestBytes = 8 << 10
	// Followers have more room. With the waits for other news, that is still less than a partition has for reads.
	recordsBytes = 40 << 20
	// A long wait that finds no room looks for its news without waiting, after pollAfter. If there are many of
	// those, each takes longer, so that they make about pollsPerSecond in all.
	pollAfter      = time.Second
	pollsPerSecond = 4096
	// idleSweeps is when the partition has forgotten an unused session, and so may the lane.
	idleSweeps = int64(api.RetryWindow / sweepEvery)
	// laneBits of a tag are its partition's id.
	laneBits = 24
)

// lane is what a Driver keeps for one partition.
type lane struct {
	partition      uint32
	sessionPrefix  []byte
	rooms          [purposes]room
	throttles      throttles
	outside        atomic.Int64              // the calls of enterSoon that have found no room
	index          atomic.Uint64             // the highest in any answer
	effectsCovered atomic.Uint64             // how many of Driver.effectsHeard are known to lie at or below index
	keysHeard      atomic.Pointer[keysHeard] // nil until a claim has brought keys
	trouble        streak
	leader         leaderHint
	stranded       atomic.Bool   // a link has been retired since the last success
	queued         atomic.Uint64 // the last call.place
	unavailable    atomic.Uint64 // counts the times that a node has found no leader

	mu       sync.Mutex
	sweeps   int64 // the lane's clock
	attempts uint64
	prompt   int                  // answers since the last sweep, other than to long waits and renewals
	pending  map[uint64]*call     // by tag
	sessions map[string]*sessions // by namespace
	// served is the place of the oldest attempt that the log has answered since the last sweep, and servedOn its link.
	served   uint64
	servedOn *link
}

// newLane sets no bound on the waits of a driver that is shared. Its owner bounds its clients' requests,
// and one client's waits must not keep out another's.
func newLane(partition uint32, sessionPrefix []byte, shared bool) *lane {
	l := &lane{
		partition:     partition,
		sessionPrefix: sessionPrefix,
		pending:       map[uint64]*call{},
		sessions:      map[string]*sessions{},
	}
	for i := range l.rooms {
		size := int64(laneBytes)
		switch {
		case shared && (purpose(i).waits() || purpose(i) == forIntake):
			size = math.MaxInt64
		case purpose(i) == forRecords:
			size = recordsBytes
		}
		l.rooms[i] = room{semaphore.NewWeighted(size)}
	}
	return l
}

func laneOf(tag uint64) uint32 { return uint32(tag & (1<<laneBits - 1)) }

// beginAttempt begins an attempt. Whoever takes it out of pending ends it, with one send on c.ended.
func (l *lane) beginAttempt(c *call, on *link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.attempts++
	c.wire.Tag = l.attempts<<laneBits | uint64(l.partition)
	c.link, c.lane = on, l
	c.swept, c.moved = 0, false
	c.place.Store(math.MaxUint64)
	c.sweepsLeft = int64((c.wait + c.patience) / sweepEvery)
	l.pending[c.wire.Tag] = c
}

// endAttempt ends an attempt, or reports false if it has ended.
func (l *lane) endAttempt(tag uint64, a answer) bool {
	l.mu.Lock()
	c := l.pending[tag]
	delete(l.pending, tag)
	if c != nil && a.leader != 0 && !c.renews && (c.wait == 0 || c.swept == 0) {
		l.prompt++
	}
	if c != nil && a.index != 0 && c.wait == 0 && (l.servedOn == nil || c.place.Load() < l.served) {
		l.served, l.servedOn = c.place.Load(), c.link
	}
	if c != nil && a.index != 0 && c.wait == 0 && !a.resent { // One that was resent has waited for a failover.
		c.link.slowness.note(c.swept)
	}
	l.mu.Unlock()
	if c != nil {
		c.ended <- c.admit(a)
	}
	return c != nil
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
	served, servedOn := l.served, l.servedOn
	l.servedOn = nil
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
		c.link.excused = c.link.excused || c.excusesLink
		if c.wait == 0 && !c.wire.Stale {
			// A node that is cut off takes seconds to refuse a request, so waiting counts as trouble.
			// That must begin under the mutex, or the answer that is to end it could come first.
			c.link.awaited = true
			c.link.trouble.begin()
		}
		// An attempt behind one that has just been served stands in a line that moves. A copy would only lengthen that.
		inLine := c.link == servedOn && c.place.Load() > served
		if c.swept > 0 && !c.link.arriving && !inLine {
			c.sweepsLeft -= sweeps
		}
		c.swept++
		urgent = urgent || c.sweepsLeft < napSweeps
		return c.sweepsLeft+c.link.slowness.allowance <= 0
	})
	return prompt, urgent
}

// raiseTo sets mark, unless it is higher already.
func raiseTo(mark *atomic.Uint64, to uint64) {
	for old := mark.Load(); to > old && !mark.CompareAndSwap(old, to); {
		old = mark.Load()
	}
}

// A purpose says which of a lane's rooms a request takes. Work that a wait is for has another purpose than that wait.
type purpose int

const (
	forAnswer  purpose = iota // whatever else does not wait
	forIntake                 // pushes and starts, which a saturated leader paces
	forData                   // other writes that add data, which nearly full disks may refuse for long
	forReserve                // small writes, such as terminations, which wait their turn on such disks
	forLease                  // a worker's claims and renewals
	forHolder                 // what keeps or ends the lease of a job or of a group's member
	forStep                   // a worker's waits for its open steps
	forJobs                   // pops, and the waits that come before them
	forRecords                // followers of streams, and members of groups
	forNews                   // any other wait, such as for a run's end or a key's change
	purposes
)

func (p purpose) waits() bool {
	return p != forAnswer && p != forIntake && p != forData && p != forReserve && p != forHolder
}

// onlyTendsLeases tells whether a command does nothing but keep or end the leases of jobs or of a group's member.
// In line behind the holder's own writes, it could come after they have run out.
func onlyTendsLeases(cmd *api.Command) bool {
	for _, effect := range cmd.GetEffects() {
		switch effect.GetKind().(type) {
		case *api.Effect_Extend, *api.Effect_SyncGroup, *api.Effect_Ack, *api.Effect_Release:
		default:
			return false
		}
	}
	return len(cmd.GetEffects()) > 0 && len(cmd.Conditions) == 0 && cmd.Step == nil
}

func purposeOf(cmd *api.Command, q *api.Query) purpose {
	var effect *api.Effect
	if effects := cmd.GetEffects(); len(effects) > 0 {
		effect = effects[0]
	}
	switch {
	case effect.GetClaim() != nil, effect.GetRenew() != nil:
		return forLease
	case onlyTendsLeases(cmd):
		return forHolder
	case cmd.OnlyAddsWork():
		return forIntake
	case cmd.Bears() == api.NoShortage && cmd.WaitMs == 0:
		return forData
	case cmd.Bears() < api.AheadOfPace && cmd.WaitMs == 0:
		return forReserve
	case cmd.GetWaitMs() == 0 && q.GetWaitMs() == 0:
		return forAnswer
	case q.GetAwaitStep() != nil:
		return forStep
	case effect.GetPop() != nil, q.GetDescribeQueue() != nil:
		return forJobs
	case q.GetRead() != nil:
		return forRecords
	}
	return forNews
}

// room bounds a lane's requests of one purpose.
type room struct{ *semaphore.Weighted }

// Acquire looks at ctx only if it has to wait, since that makes the context a channel.
func (r room) Acquire(ctx context.Context, weight int64) error {
	if r.TryAcquire(weight) {
		return nil
	}
	return r.Weighted.Acquire(ctx, weight)
}

// roomFor gives the semaphore that a request must acquire, and how much of it.
func (l *lane) roomFor(p purpose, size int) (_ room, weight int64) {
	if p == forIntake {
		return l.rooms[p], int64(size + intakeRequestBytes)
	}
	if !p.waits() {
		return l.rooms[p], int64(size + requestBytes)
	}
	return l.rooms[p], int64(size + waitingRequestBytes)
}

// enterSoon acquires a room, or reports false once it is time to poll. Those who are inside may stay
// for api.MaxWait, and the news that this one is for may have come long before that.
func (l *lane) enterSoon(ctx context.Context, room room, weight int64) bool {
	if room.TryAcquire(weight) {
		return true
	}
	defer l.outside.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, max(pollAfter, time.Duration(l.outside.Add(1))*time.Second/pollsPerSecond))
	defer cancel()
	return room.Acquire(ctx, weight) == nil
}
