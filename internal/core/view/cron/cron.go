// Package cron reads the expressions of schedules, in the dialect of a crontab, and finds the times that they name.
// Replicas must agree on those times, so it uses no clock, and of a zone only the offsets that a leader has logged.
package cron

import "time"

// Expression is a parsed one: either an interval, or the values that each field allows.
type Expression struct {
	every time.Duration

	minutes, hours, days, months, weekdays values
	// eitherDay says that a date need only fit one of days and weekdays.
	eitherDay bool
}

// values has a bit for each.
type values uint64

func (v values) has(n int) bool { return v>>n&1 == 1 }

// searchYears is the longest gap between two leap days that fall on the same day of the week.
const searchYears int = 40

// Next is the first time after another that the expression names, in UTC. It reports false if there never is one, as for the 30th of February.
func (e Expression) Next(after time.Time) (time.Time, bool) {
	after = after.UTC()
	if e.every != 0 {
		return after.Truncate(time.Second).Add(e.every), true
	}
	end := after.AddDate(searchYears, 1, 0)
	for t := after.Truncate(time.Minute).Add(time.Minute); t.Before(end); {
		switch year, month, day := t.Date(); {
		case !e.months.has(int(month)):
			t = time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC)
		case !e.hasDay(day, t.Weekday()):
			t = time.Date(year, month, day+1, 0, 0, 0, 0, time.UTC)
		case !e.hours.has(t.Hour()):
			t = t.Truncate(time.Hour).Add(time.Hour)
		case !e.minutes.has(t.Minute()):
			t = t.Add(time.Minute)
		default:
			return t, true
		}
	}
	return time.Time{}, false
}

func (e Expression) hasDay(day int, weekday time.Weekday) bool {
	if e.eitherDay {
		return e.days.has(day) || e.weekdays.has(int(weekday))
	}
	return e.days.has(day) && e.weekdays.has(int(weekday))
}
