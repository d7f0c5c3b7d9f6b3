package api

import "slices"

// A version does not identify a layout, because a directory that is started from an old folder counts the same
// versions again. So each layout also belongs to a timeline: a series of layouts that one process has written, each a
// descendant of the one before. A layout lists the timelines that led to it, and the last version that it has of each.
// A timeline and a version therefore name one layout, and show whether another descends from it.

// MaxAncestors bounds the earlier timelines that a layout lists.
const MaxAncestors = 1024

// Includes tells whether the layout is the one with that timeline and version, or descends from it.
// It is false of an ancestor that the layout has forgotten.
func (l *Layout) Includes(timeline, version uint64) bool {
	if timeline == l.GetTimeline() {
		return version <= l.GetVersion()
	}
	return slices.ContainsFunc(l.GetAncestors(), func(a *Ancestor) bool { return a.Timeline == timeline && version <= a.Version })
}

// DescendsFrom is also true of the layout itself.
func (l *Layout) DescendsFrom(other *Layout) bool {
	return l.Includes(other.GetTimeline(), other.GetVersion())
}

// HasForgotten tells whether a version is so old that the layout cannot say whether it descends from it.
func (l *Layout) HasForgotten(version uint64) bool {
	return len(l.GetAncestors()) == MaxAncestors && version < l.Ancestors[0].Version
}

// VersionLeap is the least by which a recovery of the directory raises the version. No other layout is that far above its parent.
const VersionLeap = 1_000_000

// ClockLeapSince is the first format all of whose builds leap by the clock at a recovery. Until then a vouch must not.
const ClockLeapSince = 14

// recoveryLead keeps a recovery's versions above those of the nodes that it gave up, even if they are vouched for within 30 days.
// The views shift a version by 20 bits, which leaves room for thousands of these.
const recoveryLead = 30 * 24 * 3600 * 1000

// VersionAt is above every version that a layout with the same lead can have had before that time, also in a history that has left
// no trace: a leap goes to the time, and a layout changes less than once in a millisecond.
func (l *Layout) VersionAt(nowMs int64) uint64 {
	return max(l.Version+1, uint64(nowMs)+l.VersionLead)
}

// LeapPastLost takes the version past all that a lost directory can have made, for a recovery or a restore.
func (l *Layout) LeapPastLost(nowMs int64) {
	if l.Format >= ClockLeapSince { // Older builds refuse a backup whose layout has a lead.
		l.VersionLead += recoveryLead
	}
	l.Version = max(l.Version+VersionLeap, l.VersionAt(nowMs))
}

// RecoveredFrom is 0 unless the layout is the very one with which the directory was recovered. It is then the version of the
// layout that the recovery started from. The heir's log may hold later settings, which the next layout takes over.
func (l *Layout) RecoveredFrom() uint64 {
	if l.Version != l.Recovered {
		return 0
	}
	version := l.Version
	for _, a := range slices.Backward(l.Ancestors) { // The recovery may have been repeated.
		if version < a.Version+VersionLeap {
			break
		}
		version = a.Version
	}
	if version == l.Version {
		return 0
	}
	return version
}
