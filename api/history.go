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
