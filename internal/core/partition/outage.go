package partition

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A retention may have been raised without this partition's hearing of it, because it is cut off or has stood still. Under the
// old layout it would delete for good what is now meant to be kept. So the cluster's retentions count only up to the moment
// at which the leader last asked the directory for the layout, and got an answer. That read is linearizable.

const maxRestoreGrace = 10 * time.Minute

// settingsCheck is what a leader knows of how current its settings are.
type settingsCheck struct {
	// knownUntilMs is the log time up to which it has missed no change.
	knownUntilMs int64
	asking       bool
	askAgainAt   time.Duration
	// awakeAtMs is the last log time at which the partition is known to have been at work. After an outage, the first entry
	// waits for the directory until pausedUntil, so that readers do not find what has expired long ago.
	awakeAtMs   int64
	pausedUntil time.Duration
}

// FetchLayoutWith gives the partition a way to read the directory. fetch must not block, and calls done on the loop.
// After a success, SetLayout must have had that layout, or a newer one, before the next Advance.
func (p *Partition) FetchLayoutWith(fetch func(done func(error))) { p.fetchLayout = fetch }

func (l *leader) knowsSettingsAt(ms int64) bool {
	return l.fetchLayout == nil || ms <= max(l.confirmedUntil(), l.views.SettingsKnownUntil())
}

// confirmedUntil is 0 while a recovered directory has yet to take over the settings that its heir's log has, and just after a restore.
func (l *leader) confirmedUntil() int64 {
	if l.layout.RecoveredFrom() != 0 || l.layout.RestoredMs != 0 && l.settings.knownUntilMs < l.layout.RestoredMs+restoreGraceMs(l.layout.Settings) {
		return 0
	}
	return l.settings.knownUntilMs
}

// restoreGraceMs is the operator's time to raise a retention, before it takes what has grown old in the backup. A raise may also
// have been lost with the old cluster. It is no longer than any retention, so new data takes at most twice its usual room.
func restoreGraceMs(s *api.Settings) int64 {
	grace := maxRestoreGrace.Milliseconds()
	for _, ms := range []int64{s.GetRunRetentionMs(), s.GetIdempotencyRetentionMs(), s.GetStreamRetentionMs(), s.GetWatchWindowMs()} {
		if ms > 0 {
			grace = min(grace, ms)
		}
	}
	return grace
}

// checkSettings is called before each entry, and at each tick. It asks only after an entry or an outage, or for a chore that is due.
func (l *leader) checkSettings() {
	if l.fetchLayout == nil {
		return
	}
	s, nowMs, mono := &l.settings, l.Now().Time/1000, l.host.Mono()
	if s.awakeAtMs != 0 && nowMs-s.awakeAtMs >= longOutage.Milliseconds() {
		s.askAgainAt, s.pausedUntil = 0, mono+layoutPatience
	}
	s.awakeAtMs = nowMs
	if s.asking || mono < s.askAgainAt {
		return
	}
	chore, _ := l.views.NextChores()
	if mono >= s.pausedUntil && l.knowsSettingsAt(l.views.Now()) && (chore > nowMs || l.knowsSettingsAt(chore)) {
		return
	}
	s.asking, s.askAgainAt = true, mono+layoutPatience
	pausedUntil := s.pausedUntil
	l.fetchLayout(func(err error) {
		s.asking = false
		if s.pausedUntil == pausedUntil { // Otherwise the question is from before the last outage.
			s.pausedUntil = 0
		}
		if err == nil {
			s.knownUntilMs = max(s.knownUntilMs, nowMs)
		}
	})
}

// retentionLagMs is how far the retentions' clock is kept behind, which is the time between two questions. It then glides.
// If it followed each answer, a second's chores would all come due at once, and hold up the writes behind them.
func (l *leader) retentionLagMs() int64 {
	if l.fetchLayout == nil {
		return 0
	}
	return layoutPatience.Milliseconds()
}

// settingsKnownUntil is for an entry that has just been gathered.
func (l *leader) settingsKnownUntil(entry *viewpb.Entry) int64 {
	switch {
	case l.fetchLayout == nil:
		return 0
	case entry.Config == nil && l.newConfig() != nil: // A split or a cut carries no config.
		return 1
	}
	return max(min(l.confirmedUntil(), l.Now().Time/1000-l.retentionLagMs()), 1)
}
