package cron

import (
	"math"
	"time"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Here an instant is in Unix time, and a reading is what a zone's clocks show: the instant plus the offset.

const (
	day int64 = 24 * 60 * 60
	// meanYear is that of the Gregorian calendar.
	meanYear = day * 146_097 / 400
	// MaxOffsetS is more than any zone's clocks are from UTC.
	MaxOffsetS = day

	allHours values = 1<<24 - 1
)

// NextIn is Next by a zone's clocks, or in UTC if that is nil.
//
// A time that the clocks skip comes at the end of the gap, and one that they repeat comes only the first time.
// But an expression for all hours comes exactly when the clocks show one of its times.
func (e Expression) NextIn(zone *viewpb.TimeZone, after time.Time) (time.Time, bool) {
	switch {
	case zone == nil:
		return e.Next(after)
	case e.hours == allHours:
		return e.nextShown(zone, after.Unix())
	}
	return e.nextReached(zone, highestReading(zone, after.Unix()))
}

// Carry takes one of the expression's times to the same reading under other offsets, so that it is neither lost nor doubled.
func (e Expression) Carry(at time.Time, from, to *viewpb.TimeZone) time.Time {
	if carried, ok := e.nextReached(to, highestReading(from, at.Unix()-1)); ok && e.hours != allHours {
		return carried
	}
	return at
}

// Latest goes from one of the expression's times to the last that is not after a limit. It halves the range, since
// there may be millions in between.
func (e Expression) Latest(zone *viewpb.TimeZone, at, limit time.Time) time.Time {
	if e.every != 0 {
		return at.Add(limit.Sub(at).Truncate(e.every))
	}
	for probe := at; at.Before(limit); probe = at.Add(limit.Sub(at) / 2) {
		if next, ok := e.NextIn(zone, probe); ok && !next.After(limit) {
			at = next
		} else {
			limit = probe
		}
		limit = limit.Truncate(time.Second)
	}
	return at
}

func (e Expression) nextReading(after int64) (int64, bool) {
	next, ok := e.Next(time.Unix(after, 0))
	return next.Unix(), ok
}

// nextReached is when the clocks first reach or pass the expression's next reading.
func (e Expression) nextReached(zone *viewpb.TimeZone, afterReading int64) (time.Time, bool) {
	reading, ok := e.nextReading(afterReading)
	if !ok {
		return time.Time{}, false
	}
	p := periodOf(zone, reading-MaxOffsetS)
	for reading-p.offset >= p.end {
		p = periodOf(zone, p.end)
	}
	return time.Unix(max(reading-p.offset, p.start), 0).UTC(), true
}

// nextShown is when the clocks next show one of the expression's readings.
func (e Expression) nextShown(zone *viewpb.TimeZone, after int64) (time.Time, bool) {
	var searched, reading int64 // The expression has no reading between these.
	for p := periodOf(zone, after); ; p = periodOf(zone, p.end) {
		if from := max(after+1, p.start) + p.offset - 1; from < searched || from >= reading {
			next, ok := e.nextReading(from)
			if !ok {
				return time.Time{}, false
			}
			searched, reading = from, next
		}
		if reading-p.offset < p.end {
			return time.Unix(reading-p.offset, 0).UTC(), true
		}
	}
}

// highestReading is ahead of the clocks for a while after they have been set back.
func highestReading(zone *viewpb.TimeZone, at int64) int64 {
	p := periodOf(zone, at)
	if p.start == math.MinInt64 {
		return at + p.offset
	}
	return max(at+p.offset, p.start-1+periodOf(zone, p.start-1).offset)
}

// period lies between two changes of the clocks.
type period struct{ start, end, offset int64 }

func periodOf(zone *viewpb.TimeZone, at int64) period {
	p := period{math.MinInt64, math.MaxInt64, int64(zone.OffsetS)}
	for _, change := range zone.Changes {
		// A change's times stay within days of their anniversaries, so its two around the instant are among these.
		near := min(max((at-change.AtS)/meanYear, 0), int64(change.Repeats))
		for n := max(near-1, 0); n <= min(near+2, int64(change.Repeats)); n++ {
			if when := Repeat(change, int(n)); when > at {
				p.end = min(p.end, when)
			} else if when > p.start {
				p.start, p.offset = when, int64(change.OffsetS)
			}
		}
	}
	return p
}

// Repeat is the instant at which a change comes again, so many years after its first.
func Repeat(change *viewpb.ClockChange, years int) int64 {
	if years == 0 {
		return change.AtS
	}
	first := time.Unix(change.AtS, 0).UTC()
	earliest := first.AddDate(0, 0, -int(change.DaysEarlier)).AddDate(years, 0, 0)
	return earliest.Unix() + int64((first.Weekday()-earliest.Weekday()+7)%7)*day
}
