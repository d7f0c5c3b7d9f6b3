package api

import (
	"strings"
	"time"
)

func (k *checker) schedule(s *Schedule) {
	k.name("schedule", s.Name)
	k.optionalName("cron expression", s.Cron)
	// The parser of cron expressions would quietly cut the fraction off.
	interval, isInterval := CronInterval(s.Cron)
	k.require(interval%time.Second == 0, "the schedule's interval must be a whole number of seconds")
	k.optionalName("workflow", s.Workflow)
	k.require(s.Cron == "" || s.Workflow != "", "the schedule names no workflow")
	k.require(s.Cron != "" || s.Zone == "" && !s.OnlyLatest, "the schedule has no cron expression: give it one, or send only its name to remove it")
	k.value("input", s.Input)
	k.optionalName("time zone", s.Zone)
	k.require(s.Zone != "Local", `the time zone "Local" differs from machine to machine: name one, such as America/Chicago`)
	k.require(s.Zone == "" || !isInterval, `an "@every" schedule counts real time, and takes no time zone: for a time of day, use five fields such as "0 2 * * *"`)
}

// CronInterval reads a schedule's expression if that is "@every" with an interval.
func CronInterval(expression string) (interval time.Duration, ok bool) {
	words := strings.Fields(expression)
	if len(words) != 2 || words[0] != "@every" {
		return 0, false
	}
	interval, err := time.ParseDuration(words[1])
	return interval, err == nil
}

// ScheduledAt reads the time in an id such as a schedule gives its runs: a name with a route in braces, "@", and whole seconds in UTC.
func ScheduledAt(runID string) (time.Time, bool) {
	name, text := "", ""
	if i := strings.LastIndexByte(runID, '@'); i >= 0 {
		name, text = runID[:i], runID[i+1:]
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil || at.UTC().Format(time.RFC3339) != text || at.Unix() < 0 || Route(name) == name {
		return time.Time{}, false
	}
	return at, true
}
