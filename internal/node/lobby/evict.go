package lobby

import (
	"cmp"
	"slices"
	"time"

	"keelson.dev/keelson/internal/node/collector"
)

const (
	// stallTime is how long a heavy guest may make no progress while others are short of memory.
	stallTime = 2 * time.Second
	// relieveEvery is how often such guests are looked for. An eighth of the pool is freed each time at most,
	// which gives the garbage collector time to take back what they held.
	relieveEvery = 100 * time.Millisecond
	// calmTime is how long memory counts as scarce after it was last short.
	calmTime = time.Second
)

// makeRoom brings the lobby within its bounds. It frees an eighth of each, so that guests are not sorted for each newcomer.
func (l *Lobby) makeRoom() {
	l.makingRoom.Lock()
	defer l.makingRoom.Unlock()
	for l.isOver(0) {
		if l.held.Load() > l.budget {
			l.noteShortage()
		}
		l.evictAmong(modestLast(l.worstFirst()), func(standing) bool { return l.isOver(1) })
	}
}

// awaitBudget is for whoever is about to allocate. While the lobby is over its budget, they all stop here
// until room has been made. Otherwise thousands of readers could outrun the one goroutine that closes connections.
func (l *Lobby) awaitBudget() {
	if l.isOver(0) {
		l.makeRoom()
	}
}

func (l *Lobby) noteShortage() {
	l.short.Store(true)
	if l.relieving.CompareAndSwap(false, true) {
		go l.relieve()
	}
}

// relieve runs while memory is scarce. What is given back is garbage at first, so that must be collected sooner too.
func (l *Lobby) relieve() {
	for calm := time.Duration(0); calm < calmTime; calm += relieveEvery {
		collector.Tighten()
		select {
		case <-time.After(relieveEvery):
		case <-l.life.Done():
			return
		}
		if l.short.Swap(false) || l.waiting.Load() > 0 {
			calm = 0
			l.lendToWaiter()
			l.evictStuck()
			l.endStalled()
		}
	}
	l.relieving.Store(false)
	if l.short.Load() {
		l.noteShortage()
	}
}

// evictStuck closes the heavy guests that do not give their memory back. Those are the ones that have stalled,
// and any that has more than twice what the lightest waiter has long been waiting for. Without the second
// rule, a guest could keep the pool for ever by making a little progress beside. The guests of a modest tenant stay.
func (l *Lobby) evictStuck() {
	starved, freed := l.starved(), int64(0)
	l.evictWorst(func(s standing) bool {
		pooled := l.fromPool(s.held)
		hoards := starved != nil && s.guest != starved.guest && s.held > 2*starved.total
		if pooled == 0 || l.isModest(s.tenant) || freed >= l.pool/8 || s.stalled < stallTime && !hoards {
			return false
		}
		freed += pooled
		return true
	})
}

// starved is a copy of the lightest waiter that is first in its tenant's line and has waited for stallTime, or nil.
func (l *Lobby) starved() (lightest *waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for t := range l.queued {
		if w := t.waiters[0]; time.Since(l.began)-w.since >= stallTime && (lightest == nil || w.total < lightest.total) {
			lightest = new(*w)
		}
	}
	return lightest
}

// standing is a guest at one moment.
type standing struct {
	guest              *Guest
	tenant             *tenant
	held, forStrangers int64
	stalled            time.Duration
}

func (s standing) cost() float64 { return float64(s.held+s.forStrangers) * s.stalled.Seconds() }

// evictWorst shows pick all guests, the worst first, and closes those that it chooses.
func (l *Lobby) evictWorst(pick func(standing) bool) { l.evictAmong(l.worstFirst(), pick) }

func (l *Lobby) evictAmong(all []standing, pick func(standing) bool) {
	var evicted int
	for _, s := range all {
		// One that has left since it was listed may have been taken over by a handler, and must not be closed.
		if pick(s) && s.guest.leave() {
			s.guest.evict()
			evicted++
		}
	}
	if evicted > 0 {
		l.evicted.Add(uint64(evicted))
		l.onEvict(evicted)
	}
}

func (l *Lobby) worstFirst() []standing {
	l.mu.Lock()
	now, all := time.Since(l.began), make([]standing, 0, len(l.guests))
	for g := range l.guests {
		g.mu.Lock()
		all = append(all, standing{g, g.tenant, g.held, g.forStrangers, now - g.movedAt})
		g.mu.Unlock()
	}
	l.mu.Unlock()
	slices.SortFunc(all, func(a, b standing) int { return cmp.Compare(b.cost(), a.cost()) })
	return all
}
