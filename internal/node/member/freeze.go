package member

import (
	"context"
	"sync"
	"time"
)

// A machine that is frozen may be replaced meanwhile, and what its lone voters acknowledged after it woke would be lost.
// So after a freeze they do nothing until another node has found this process at the node's address.
const (
	leastFreeze        = time.Second
	lookForFreezeEvery = leastFreeze / 4
	// longestThaw bounds that wait on a node that has all replicas, which must not depend on the others.
	longestThaw = time.Second

	// A request can have lain unread during a stall. Within catchUp of its end, the node is taken to have read all those.
	leastStall = 2 * lookForFreezeEvery
	catchUp    = 3 * time.Second

	whyFrozen = "this process was frozen and may have been replaced, so it waits for another node to find it at its address: " +
		"start one, or restart this one if no other machine has taken its place"
)

// freezes counts the times that the process has stood still, by either clock.
type freezes struct {
	now func() time.Time
	// noticed is signalled at each.
	noticed chan struct{}

	mu         sync.Mutex
	watched    bool
	wall, mono time.Time
	// cleared is how many had ended before a call found this process at its address.
	seen, cleared uint64
	// thawed is when the last ended.
	thawed time.Time
	// stalled and resumed enclose the latest stalls, between which the node has not caught up.
	stalled, resumed time.Time
}

func (f *freezes) count() (seen uint64, allCleared bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	wall, mono := f.now().Round(0), time.Now()
	if f.watched && max(wall.Sub(f.wall), mono.Sub(f.mono)) >= leastFreeze {
		f.seen, f.thawed = f.seen+1, mono
		signal(f.noticed)
	}
	if f.watched && mono.Sub(f.mono) >= leastStall {
		f.stalled, f.resumed = f.unreadSince(f.mono), mono
	}
	f.wall, f.mono = wall, mono
	return f.seen, f.seen == f.cleared
}

// arrival is the earliest that a request may have reached the machine, given when the node has read it.
func (f *freezes) arrival(read time.Time) time.Time {
	f.count() // The watcher may not have run since.
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unreadSince(read)
}

func (f *freezes) unreadSince(read time.Time) time.Time {
	if read.After(f.stalled) && read.Before(f.resumed.Add(catchUp)) {
		return f.stalled
	}
	return read
}

func (f *freezes) sinceThaw() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.thawed)
}

func (f *freezes) clear(seen uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cleared = seen
}

func (f *freezes) watch(ctx context.Context) {
	f.mu.Lock()
	f.watched, f.wall, f.mono = true, f.now().Round(0), time.Now()
	f.mu.Unlock()
	for sleep(ctx, lookForFreezeEvery) {
		f.count()
	}
}

// pauseLoneVoter is hosting.Config.PauseLoneVoter. A cluster of one has nobody to ask.
func (m *Member) pauseLoneVoter() string {
	if _, cleared := m.freezes.count(); !cleared && len(m.Layout().Nodes) > 1 &&
		(m.freezes.sinceThaw() < longestThaw || !isWholeCluster(m.Layout(), m.ID)) {
		return whyFrozen
	}
	if m.replaced.Load() {
		return whyReplaced
	} else if m.cutOff.Load() {
		return whyCutOff
	}
	return ""
}
