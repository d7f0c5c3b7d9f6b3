package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// A connection carries its messages in order, so on a narrow network a renewal could wait behind a large write for
// longer than its lease lasts. Renewals therefore get a link of their own, the lease link. It is opened in the background, to the
// main link's address, and is closed when no renewal has needed it for a while. Without it they travel like any other call.

// renewalIn tells whether a command only renews a lease: a worker's, a job's or a group member's. It is urgent unless that lease dozes or ends.
func renewalIn(cmd *api.Command) (renews, urgent bool) {
	if len(cmd.Effects) != 1 || len(cmd.Conditions) > 0 || cmd.Step != nil {
		return false, false
	}
	switch kind := cmd.Effects[0].Kind.(type) {
	case *api.Effect_Renew:
		return true, kind.Renew.GetDozeMs() == 0 && !kind.Renew.GetGiveUp()
	case *api.Effect_Extend, *api.Effect_SyncGroup:
		return true, true
	}
	return false, false
}

// leaseLinkPlan is what the supervisor keeps in order to open the lease link.
type leaseLinkPlan struct {
	// neededUntil is until when it is worth having.
	neededUntil int64
	dialing     bool
	redial      redial
}

// planLeaseLink opens or closes the lease link.
func (s *supervisor) planLeaseLink() {
	plan, l := &s.leaseLink, s.paths.Load().forLeases
	if s.renewedUrgently.Swap(false) {
		plan.neededUntil = s.now + idleLinkSweeps
	}
	switch needed := s.now < plan.neededUntil; {
	case l != nil && !needed:
		s.drain(l)
	case l == nil && needed && !plan.dialing && s.now >= plan.redial.at:
		plan.dialing = true
		s.dialInBackground(s.main.addr, dialResult{forLeases: true})
	}
}

// finishLeaseDial takes the link into use, if there is one. The renewals that are under way may be stuck, and move to it.
func (s *supervisor) finishLeaseDial(l *link) {
	s.leaseLink.dialing = false
	if l == nil {
		s.backOffLeaseLink(false)
		return
	}
	l.forLeases = true
	s.add(l)
	for _, lane := range s.routes.Load().lanes {
		lane.abortAttempts(func(c *call) bool {
			c.moved = c.renews && c.link != l
			return c.moved
		})
	}
}

func (s *supervisor) backOffLeaseLink(wasWell bool) {
	if wasWell {
		s.leaseLink.redial = redial{}
	}
	s.leaseLink.redial = s.leaseLink.redial.later(s.now)
}

// A large call can itself take so long to send that its attempt, and its link, are given up before it has arrived. So its
// patience may grow with its size, and the next link is not left for its silence while that lasts.
const (
	bulkyBytes            = 64 << 10
	slowestBytesPerSecond = 16 << 10
)

// noteLost lengthens the patience of a call whose attempt was lost.
func (c *call) noteLost() {
	bulky, retired := len(c.body) >= bulkyBytes, c.link.retired.Load()
	if bulky || !retired {
		c.patience = min(2*c.patience, maxPatience+time.Duration(len(c.body)/slowestBytesPerSecond)*time.Second)
	}
	c.excusesLink = bulky && retired
}

// A large answer can be as slow. While its bytes keep coming, the attempts on its link do not age, and the link is not left.

// slowAnswer has a channel that is closed from when such bytes come until a sweep finds that no more have.
type slowAnswer struct {
	mu       sync.Mutex
	arriving bool
	signal   chan struct{}
	// noted counts the times that such bytes have come.
	noted atomic.Uint64
}

// withPatience ends once so long has passed without any such bytes. To give up on an answer would not take it off its link.
// The bytes no longer count once the lane's partition has been called unavailable, since they are then taken for another's.
func (d *Driver) withPatience(ctx context.Context, lane *lane, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	unavailable := lane.unavailable.Load()
	go func() {
		defer cancel()
		for {
			noted := d.slowAnswer.noted.Load()
			select {
			case <-ctx.Done():
				return
			case <-time.After(patience):
			}
			if d.slowAnswer.noted.Load() == noted || lane.unavailable.Load() != unavailable {
				return
			}
		}
	}()
	return ctx, cancel
}

// SlowAnswer is closed while an answer is slow to arrive. That may be a claim's, whose lease must then be renewed.
func (d *Driver) SlowAnswer() <-chan struct{} { return d.slowAnswer.channel(false) }

func (d *Driver) noteSlowAnswer(l *link) {
	l.trickled.Store(true)
	d.slowAnswer.noted.Add(1)
	d.slowAnswer.channel(true)
	nudge(d.attempted) // which ends the supervisor's nap
}

// channel gives the signal, and closes it first if an answer is arriving.
func (s *slowAnswer) channel(arriving bool) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signal == nil {
		s.signal = make(chan struct{})
	}
	if arriving && !s.arriving {
		s.arriving = true
		close(s.signal)
	}
	return s.signal
}

func (s *slowAnswer) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arriving {
		s.arriving, s.signal = false, nil
	}
}
