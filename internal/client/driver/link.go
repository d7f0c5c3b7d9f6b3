package driver

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// link is one connection to one node. The main link and the direct ones are alike, and each may become the other.
type link struct {
	addr     string
	node     uint32
	conn     *transport.Conn
	greeting *api.Answer
	// forLeases is set for the lease link, which never becomes another kind.
	forLeases bool
	early     [][]byte      // what came along with the greeting
	broken    chan struct{} // closed when nothing more will be received
	replaced  chan struct{} // closed once the link is retired and closed, so that a sender will find another
	// version is that of the last layout that its node has sent.
	version atomic.Uint64
	trouble streak
	// slowness lengthens the patience with it, and with its attempts.
	slowness slowness
	// worked is set by a success and cleared by a sweep, and retired once no more attempts are to begin on it.
	worked, retired atomic.Bool
	// refused is set from when its node has sent a direct call away until its next success.
	refused atomic.Bool
	// warned is set once its node has said that it may be cut off, or a renewal has failed on the lease link.
	warned atomic.Bool
	// trickled is set when more of a slow answer has come, and cleared by a sweep.
	trickled  atomic.Bool
	abandoned abandonedWaits
	forsaken  forsakenReads

	// These belong to the supervisor. The first two say what the last sweep found on the link: any attempt,
	// and one that a leader should answer at once.
	pending, awaited bool
	// excused says that it found a call whose size may be why nothing works.
	excused bool
	// arriving says that it found a slow answer on its way in.
	arriving bool
	// workedAt is the last sweep that found a success, or else openedAt. neededAt is the last at which it was
	// the main link, or its node was in use as a leader.
	openedAt, workedAt, neededAt int64
	// draining is set while it waits for its last answers, to be closed then.
	draining bool
}

// receive hands out a link's answers until it breaks.
func (d *Driver) receive(l *link) {
	defer nudge(d.linkFailed)
	defer close(l.broken)
	l.conn.OnSlowMessage(&d.slowPatience, func() { d.noteSlowAnswer(l) })
	var a api.Answer
	var err error
	for messages := l.early; err == nil; messages, err = l.conn.Borrow() {
		for _, message := range messages {
			a = api.Answer{}
			if a.UnmarshalVTUnsafe(message) != nil {
				return
			}
			if a.CutOff {
				l.warned.Store(true)
				nudge(d.linkFailed)
			} else if a.Layout != nil {
				a = api.Answer{}
				_ = a.UnmarshalVT(message) // The layout is kept, so it needs a copy of what it has borrowed.
				l.version.Store(a.Layout.Version)
				d.adoptLayout(a.Layout)
			} else if d.isOutdated(l) { // It may be draining or retired, and so unknown to closeOutdatedLinks.
				return
			} else if lane := d.routes.Load().lanes[laneOf(a.Tag)]; lane != nil {
				awaited := lane.endAttempt(a.Tag, answer{
					heard: true, reply: a.Reply, index: a.Index, partition: a.Partition, leader: a.Leader,
					resent: a.Resent, withheld: int(a.Withheld),
				})
				if !awaited {
					d.handBackTurn(l, &a)
				}
				if !awaited && a.Leader != 0 && a.Index != 0 { // Its caller has left, and there may be no other to show that the link works.
					l.trouble.end()
				}
			}
		}
	}
}

func (l *link) hasFailed() bool { return l.isBroken() || l.warned.Load() }

func (l *link) isBroken() bool {
	select {
	case <-l.broken:
		return true
	default:
		return false
	}
}

// closeOutdatedLinks ends those whose nodes may have been given up in a recovery, of which another link has brought the
// news. Such nodes can be a majority of their old group, and would go on answering for it.
func (d *Driver) closeOutdatedLinks() {
	paths := d.paths.Load()
	if paths == nil {
		return
	}
	for _, l := range append(slices.Collect(maps.Values(paths.byNode)), paths.main, paths.forLeases) {
		if l != nil && d.isOutdated(l) {
			_ = l.conn.Close()
		}
	}
}

func (d *Driver) isOutdated(l *link) bool { return l.version.Load() < d.Layout().Recovered }

// retireLink ends the attempts of a link that is out of use, so that they are made again on another. If the link still
// works, commands with a deadline first get time for their refusals to arrive, which keeps their outcomes
// known, unless their partition proves to work on another: see noteOutcome.
func (d *Driver) retireLink(l *link) {
	for _, lane := range d.routes.Load().lanes {
		lane.stranded.Store(true)
		lane.abortAttempts(func(c *call) bool { return c.link == l && (!c.hasDeadline || c.wire.Command == nil) })
	}
	if !l.draining {
		select {
		case <-l.broken:
		case <-d.life.Done():
		case <-time.After(firstPatience):
		}
	}
	// Close comes first: whatever was sent on this link is then in a lane, to be found.
	_ = l.conn.Close()
	<-l.broken
	close(l.replaced)
	for _, lane := range d.routes.Load().lanes {
		lane.abortAttempts(func(c *call) bool { return c.link == l })
	}
}

// noteOutcome counts an attempt for or against a link that is in use. Once a partition has worked on such a link,
// its attempts that still wait on a retired one are made again.
func (l *link) noteOutcome(lane *lane, worked bool) {
	switch {
	case l.retired.Load():
	case worked:
		l.trouble.end()
		if !l.forLeases { // The partition's other calls cannot go that way.
			lane.trouble.end()
		}
		if !l.worked.Load() {
			l.worked.Store(true)
		}
		if l.refused.Load() {
			l.refused.Store(false)
		}
		if lane.stranded.Load() && lane.stranded.Swap(false) {
			lane.abortAttempts(func(c *call) bool { return c.link.retired.Load() })
		}
	default:
		l.trouble.begin()
		if !l.forLeases {
			lane.trouble.begin()
		}
	}
}

// noteRefusal is for a direct call that its node has sent away. The link is in order, but the node may be cut off.
func (l *link) noteRefusal() {
	l.trouble.end()
	l.refused.Store(true)
}

// streak measures, in sweeps, for how long requests have done nothing but fail or wait.
type streak struct{ sweeps atomic.Int64 }

func (s *streak) begin() { s.sweeps.CompareAndSwap(0, 1) }

func (s *streak) end() {
	if s.sweeps.Load() != 0 { // every success comes here, and should not write to shared memory
		s.sweeps.Store(0)
	}
}

// tick counts one more sweep, and says how long the streak has lasted.
func (s *streak) tick() time.Duration {
	n := s.sweeps.Load()
	if n == 0 || !s.sweeps.CompareAndSwap(n, n+1) {
		return 0
	}
	return time.Duration(n) * sweepEvery
}
