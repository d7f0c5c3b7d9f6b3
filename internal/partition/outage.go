package partition

import (
	"time"

	"keelson.dev/keelson/internal/view"
	"keelson.dev/keelson/internal/view/viewpb"
)

// While a partition stood still, for lack of a leader or because that was paused, a retention may have been raised. The next
// entry brings all the time that has passed, and under the old layout it would delete for good what is now meant to be kept.
// So the leader's entries hold retention where it was, until the directory has answered a question that was asked since.

// outages is what a leader knows of the times when its partition stood still.
type outages struct {
	// awakeAtMs is the last log time at which the partition is known to have been at work.
	awakeAtMs int64
	// seen counts them, and the layout was fetched after the first covered.
	seen, covered int
	asking        bool
	askAgainAt    time.Duration
	pausedUntil   time.Duration
}

// outagesBefore is what a new leader takes over.
func outagesBefore(views *view.Machine) outages {
	o := outages{awakeAtMs: views.Now()}
	if views.RetentionHeld() {
		o.seen = 1
	}
	return o
}

// FetchLayoutWith gives the partition a way to read the directory. fetch must not block, and calls done on the loop.
// After a success, SetLayout must have had that layout, or a newer one, before the next Advance.
func (p *Partition) FetchLayoutWith(fetch func(done func(error))) { p.fetchLayout = fetch }

func (l *leader) knowsSettings() bool {
	return l.fetchLayout == nil || l.outages.covered == l.outages.seen
}

// watchForOutage is called before each entry, and at each tick.
func (l *leader) watchForOutage() {
	if l.fetchLayout == nil {
		return
	}
	o, nowMs, mono := &l.outages, l.Now().Time/1000, l.host.Mono()
	if o.awakeAtMs != 0 && nowMs-o.awakeAtMs >= longOutage.Milliseconds() {
		o.seen, o.askAgainAt, o.pausedUntil = o.seen+1, 0, mono+layoutPatience
	}
	o.awakeAtMs = nowMs
	if l.knowsSettings() || o.asking || mono < o.askAgainAt {
		return
	}
	o.asking, o.askAgainAt = true, mono+layoutPatience
	seen := o.seen
	l.fetchLayout(func(err error) {
		o.asking = false
		if seen != o.seen {
			return // The answer may be from before the last outage.
		}
		o.pausedUntil = 0
		if err == nil {
			o.covered = seen
		}
	})
}

// settingsKnownUntil is for an entry that has just been gathered. It is a time, since the leader may be paused before the entry is stamped.
func (l *leader) settingsKnownUntil(entry *viewpb.Entry) int64 {
	switch {
	case l.fetchLayout == nil:
		return 0
	case !l.knowsSettings(), entry.Config == nil && l.newConfig() != nil: // A split or a cut carries no config.
		return 1
	}
	return l.outages.awakeAtMs + longOutage.Milliseconds()
}
