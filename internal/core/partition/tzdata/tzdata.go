// Package tzdata gives a leader the offsets of time zones, for it to log. It lies above the views, so that they cannot consult it.
//
// The data is the IANA's, which is in the public domain. A machine's own is not used, since that may be years old, nor Go's,
// which stays as it was at a major release.
package tzdata

//go:generate go run keelson.dev/keelson/tools/tzdata

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/cron"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

//go:embed zoneinfo.zip
var zoneinfo string

// years is how far ahead the offsets go. They begin with last year, for a schedule that has times to make up.
const years = 100

// Atlas remembers the zones that it has looked up, of which there are about 600. Its zero value is ready.
type Atlas struct {
	year  int
	zones map[string]*viewpb.TimeZone
}

// AddTo gives an entry the zone that one of its commands needs, if any. The views refuse the command if the zone is unknown.
func (a *Atlas) AddTo(entry *viewpb.Entry, cmd *api.Command, now func() time.Time) {
	if len(cmd.Effects) != 1 { // A schedule is set alone.
		return
	}
	if name := cmd.Effects[0].GetSchedule().GetZone(); name != "" {
		a.AddZone(entry, name, now())
	}
}

// AddZone gives an entry a zone, if that is known.
func (a *Atlas) AddZone(entry *viewpb.Entry, name string, now time.Time) (known bool) {
	zone := a.Zone(name, now)
	if zone != nil && !slices.Contains(entry.TimeZones, zone) {
		entry.TimeZones = append(entry.TimeZones, zone)
	}
	return zone != nil
}

// Edition is the IANA's version of the data. A later one sorts after it.
func (*Atlas) Edition() string { return files.Comment }

var files = func() *zip.Reader {
	files, err := zip.NewReader(strings.NewReader(zoneinfo), int64(len(zoneinfo)))
	invariant.Assert(err == nil, "the embedded zones can be read")
	return files
}()

// Zone is nil for an unknown name. The caller must not change it.
func (a *Atlas) Zone(name string, now time.Time) *viewpb.TimeZone {
	if year := now.UTC().Year(); year != a.year {
		a.year, a.zones = year, map[string]*viewpb.TimeZone{}
	}
	if zone := a.zones[name]; zone != nil {
		return zone
	}
	name = strings.Clone(name) // It lies in the buffer that its command came in.
	location := a.location(name)
	if location == nil {
		return nil
	}
	from := time.Date(a.year-1, 1, 1, 0, 0, 0, 0, time.UTC)
	a.zones[name] = describe(name, from.In(location), from.AddDate(years+2, 0, 0))
	a.zones[name].Edition = a.Edition()
	return a.zones[name]
}

func (a *Atlas) location(name string) *time.Location {
	data, err := fs.ReadFile(files, name)
	if err != nil {
		return nil
	}
	location, err := time.LoadLocationFromTZData(name, data)
	invariant.Assert(err == nil, "each embedded file is a zone")
	return location
}

// describe folds the changes that come year after year into one, so that most zones need two.
func describe(name string, from, end time.Time) *viewpb.TimeZone {
	_, offset := from.Zone()
	zone := &viewpb.TimeZone{Name: name, FromS: from.Unix(), OffsetS: int32(offset)}
	var all []*series
	for at := nextBound(from); !at.IsZero() && at.Before(end); at = nextBound(at) {
		before := offset
		if _, offset = at.Zone(); offset == before {
			continue
		}
		change := &viewpb.ClockChange{AtS: at.Unix(), OffsetS: int32(offset)}
		if !slices.ContainsFunc(all, func(s *series) bool { return s.extend(change) }) {
			all, zone.Changes = append(all, &series{change, []uint32{0, 1, 2, 3, 4, 5, 6}}), append(zone.Changes, change)
		}
	}
	return zone
}

// nextBound is the next time at which the offset may change, or zero if it never does.
func nextBound(at time.Time) time.Time {
	_, end := at.ZoneBounds()
	if !end.IsZero() && !end.After(at) { // On the last day of a leap year, Go gives a bound that has passed.
		return at.Add(24 * time.Hour)
	}
	return end
}

// series is a change, with the values of DaysEarlier that fit all of its times so far.
type series struct {
	change      *viewpb.ClockChange
	daysEarlier []uint32
}

// extend takes another change in, if that can be its next time.
func (s *series) extend(next *viewpb.ClockChange) bool {
	if next.OffsetS != s.change.OffsetS {
		return false
	}
	fit := slices.DeleteFunc(slices.Clone(s.daysEarlier), func(days uint32) bool {
		return cron.Repeat(&viewpb.ClockChange{AtS: s.change.AtS, DaysEarlier: days}, int(s.change.Repeats)+1) != next.AtS
	})
	if len(fit) == 0 {
		return false
	}
	s.daysEarlier, s.change.DaysEarlier = fit, fit[0]
	s.change.Repeats++
	return true
}
