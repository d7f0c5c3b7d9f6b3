package stream

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Readers work out what is kept from the limits themselves, so retention is exact for them, and the
// rows are deleted later as a chore. What has once been dropped stays dropped if a limit is raised.

// Each trim begins with a search among records that are on disk, so the rows to delete are gathered into
// batches. By age, a stream is trimmed trimsPerAge times in its retention, within these bounds.
const (
	trimsPerAge    = 8
	minTrimEveryMs = 100
	maxTrimEveryMs = 60_000
)

// Retain gives a stream limits of its own. Its age follows the cluster's default until it is set.
func Retain(tx *state.Tx, retain *api.Retain) {
	s := load(tx, retain.Stream)
	s.object.Edit()
	s.advanceFirst(tx)
	ownsAge := !retain.KeepMaxAge || !tx.HasFormat(13)
	if ownsAge && !s.OwnRetention { // Its trims move to the other agenda.
		tx.Reschedule(state.Chores, s.object.Key(), s.ScheduledMs, 0)
		s.OwnRetention, s.ScheduledMs = true, 0
	}
	if !retain.KeepMaxAge {
		s.MaxAgeMs = retain.MaxAgeMs
	}
	if !retain.KeepMaxBytes {
		s.MaxBytes = retain.MaxBytes
	}
	s.save(tx)
}

func (s *stream) maxAge(tx *state.Tx) int64 {
	if s.OwnRetention {
		return s.MaxAgeMs
	}
	return tx.Settings().StreamRetentionMs
}

// retention is the bound that a record must reach to be kept.
func (s *stream) retention(tx *state.Tx) (bound mark) {
	if age := s.maxAge(tx); age > 0 && s.OwnRetention {
		bound.agingMs = tx.Aging() - age
	} else if age > 0 {
		bound.agingMs = tx.RetentionClock() - age
	}
	if s.MaxBytes > 0 && s.TotalBytes > s.MaxBytes {
		bound.bytesBefore = s.TotalBytes - s.MaxBytes
	}
	if !s.OwnRetention {
		var defaults viewpb.StreamDefaults
		tx.Load(defaultsKey, &defaults)
		bound.agingMs = max(bound.agingMs, defaults.DroppedBeforeMs)
	}
	return bound
}

// advanceFirst moves First up to what retention keeps.
func (s *stream) advanceFirst(tx *state.Tx) {
	first := s.search(tx, s.retention(tx))
	s.markFirst(s.markAt(tx, first))
	s.First = first
}

// planTrim makes sure that Trim comes no later than it is needed.
func (s *stream) planTrim(tx *state.Tx) {
	agenda, now := state.Chores, tx.RetentionClock()
	if s.OwnRetention {
		agenda, now = state.LocalChores, tx.Aging()
	}
	var due int64
	switch age := s.maxAge(tx); {
	case s.Stored < s.First:
		due = now
	case s.First == s.End:
		return
	case s.MaxBytes > 0 && s.TotalBytes-s.FirstBytesBefore > s.MaxBytes:
		due = tx.Aged(minTrimEveryMs)
	case age > 0:
		due = s.trimTimeAfter(max(s.FirstAgingMs+age, tx.Aging()), age)
	default:
		return
	}
	if s.ScheduledMs == 0 || due < s.ScheduledMs {
		tx.Reschedule(agenda, s.object.Key(), s.ScheduledMs, due)
		s.ScheduledMs = due
	}
}

// trimTimeAfter gives each slot its own beat, or streams that began together would be trimmed together.
func (s *stream) trimTimeAfter(ms, age int64) int64 {
	const scatter = 2654435761
	every := min(max(age/trimsPerAge, minTrimEveryMs), maxTrimEveryMs)
	return ms + every - (ms+int64(s.slot)*scatter)%every
}

// Trim deletes a stream's records that are past retention.
func Trim(tx *state.Tx, key state.Key, at int64) (rows int) {
	parts := key.Parts()
	s := load(tx, parts.Name())
	if s.ScheduledMs != at {
		return 1
	}
	s.object.Edit()
	s.ScheduledMs = 0
	if s.Stored == s.First {
		s.advanceFirst(tx)
	}
	rows = s.deleteDropped(tx)
	s.save(tx)
	return rows
}

func (s *stream) deleteDropped(tx *state.Tx) (rows int) {
	for ; s.Stored < s.First && rows < state.StepRows; rows++ {
		tx.Delete(s.recordKey(tx, s.Stored))
		s.Stored++
	}
	return rows
}

var _ = state.Rehearsed(Heads)

// RehearseTrim reads what Trim will in some time: see state.Tx.Rehearse.
func RehearseTrim(tx *state.Tx, key state.Key, inMs int64) {
	parts := key.Parts()
	s := load(tx, parts.Name())
	if s.Stored != s.First {
		return
	}
	// Most searches end at one of these, and one fetch brings both.
	for offset := s.First + 1; offset < min(s.First+3, s.End); offset++ {
		tx.Lacks(s.recordKey(tx, offset))
	}
	bound := s.retention(tx)
	if s.maxAge(tx) > 0 {
		bound.agingMs += inMs
	}
	s.markAt(tx, s.search(tx, bound))
}

var defaultsKey = state.Key{byte(Defaults)}.Name("").In(state.WholePartition)

// DefaultChanged follows a change of the cluster's default retention from an earlier one. The change was made at some time
// since the last entry, which may be a whole outage ago. So the earlier one drops only what it had dropped by that entry.
func DefaultChanged(tx *state.Tx, earlierMs int64) {
	var defaults viewpb.StreamDefaults
	tx.Load(defaultsKey, &defaults)
	if earlierMs > 0 {
		defaults.DroppedBeforeMs = max(defaults.DroppedBeforeMs, tx.RetentionClockBefore()-earlierMs)
	}
	tx.Reschedule(state.Chores, defaultsKey, defaults.ScheduledMs, tx.RetentionClock())
	defaults.SweepFrom = state.Key{byte(Heads)}
	defaults.ScheduledMs = tx.RetentionClock()
	tx.Save(defaultsKey, &defaults)
}

// Sweep brings the next streams under a new default, so that those which nobody writes are trimmed too.
func Sweep(tx *state.Tx, at int64) int {
	var defaults viewpb.StreamDefaults
	tx.Load(defaultsKey, &defaults)
	if defaults.ScheduledMs != at {
		return 1
	}
	rows, next := tx.Batch(defaults.SweepFrom, tx.BareKey(Heads).End(), func(key state.Key) {
		tx.Namespace = key.Namespace()
		parts := key.Parts()
		if s := load(tx, parts.Name()); !s.OwnRetention {
			s.object.Edit()
			s.advanceFirst(tx)
			s.save(tx)
		}
	})
	defaults.SweepFrom, defaults.ScheduledMs = next, 0
	if next != nil {
		defaults.ScheduledMs = tx.RetentionClock()
	}
	tx.Reschedule(state.Chores, defaultsKey, 0, defaults.ScheduledMs)
	tx.Save(defaultsKey, &defaults)
	return rows
}
