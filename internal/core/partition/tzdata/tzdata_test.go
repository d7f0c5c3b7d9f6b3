package tzdata

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	robfig "github.com/robfig/cron/v3"

	"keelson.dev/keelson/internal/core/view/cron"
)

var newYear = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func parse(t testing.TB, text string) cron.Expression {
	e, err := cron.Crontab.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

// walk looks at the clocks in every minute, and uses another parser.
func walk(t *testing.T, text string, location *time.Location, from, end time.Time) (times []time.Time) {
	parsed, err := robfig.ParseStandard(text)
	if err != nil {
		t.Fatal(err)
	}
	spec := parsed.(*robfig.SpecSchedule)
	fits := func(r time.Time) bool {
		return spec.Minute>>r.Minute()&1 == 1 && spec.Hour>>r.Hour()&(spec.Dom>>r.Day())&(spec.Month>>r.Month())&(spec.Dow>>r.Weekday())&1 == 1
	}
	reading := func(at time.Time) time.Time {
		_, offset := at.In(location).Zone()
		return at.Add(time.Duration(offset) * time.Second)
	}
	allHours, highest := spec.Hour&(1<<24-1) == 1<<24-1, reading(from)
	for at := from.Add(time.Minute); at.Before(end); at = at.Add(time.Minute) {
		now := reading(at)
		due := allHours && fits(now)
		for !allHours && highest.Before(now) {
			highest = highest.Add(time.Minute)
			due = due || fits(highest)
		}
		if due {
			times = append(times, at)
		}
	}
	return times
}

func TestAYearAgreesWithAWalkThroughEveryMinute(t *testing.T) {
	t.Parallel()
	for name, year := range map[string]int{"America/Chicago": 2027, "Australia/Lord_Howe": 2027, "America/Santiago": 2027, "Africa/Casablanca": 2025} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newYear := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
			var atlas Atlas
			zone, end, dice := atlas.Zone(name, newYear), newYear.AddDate(1, 0, 0), rand.New(rand.NewPCG(1, 2))
			for _, text := range []string{
				"0 2 * * *", "30 1 * * *", "15,45 2 * * 0", "0 0 * * *", "30 23 * * 6", "*/10 0-3,23 * * *", "0 */2 * * *",
				"0 * * * *", "40 * * * 6", "*/15 * * * 0", "45 * 4,14 3,4 *", "20 2 14 3 *",
			} {
				e, want := parse(t, text), walk(t, text, atlas.location(name), newYear, end)
				check := func(after time.Time) {
					i, _ := slices.BinarySearchFunc(want, after.Add(1), time.Time.Compare)
					if got, _ := e.NextIn(zone, after); i < len(want) && !got.Equal(want[i]) || i == len(want) && got.Before(end) {
						t.Fatalf("%q after %v: got %v, want %v", text, after, got, want[i:min(i+1, len(want))])
					}
					if from := dice.IntN(i + 1); from < i && dice.IntN(20) == 0 {
						if got := e.Latest(zone, want[from], after); !got.Equal(want[i-1]) {
							t.Fatalf("%q from %v up to %v: the latest is %v, want %v", text, want[from], after, got, want[i-1])
						}
					}
				}
				check(newYear)
				for _, at := range want {
					check(at.Add(-time.Millisecond))
					check(at)
					if got := e.Carry(at, zone, zone); !got.Equal(at) {
						t.Fatalf("%q: the same offsets carry %v to %v", text, at, got)
					}
				}
				for at := nextBound(newYear.In(atlas.location(name))); at.Before(end.Add(-24 * time.Hour)); at = nextBound(at) {
					for minutes := range time.Duration(360) {
						check(at.Add((minutes - 180) * time.Minute))
					}
				}
			}
		})
	}
}

func TestTheNightsOnWhichTheClocksChange(t *testing.T) {
	t.Parallel()
	var atlas Atlas
	for _, test := range []struct{ zone, cron, after, want string }{
		{"America/Chicago", "30 2 * * *", "2027-03-13T00:00:00Z", "[03-13 08:30 03-14 08:00 03-15 07:30]"},
		{"America/Chicago", "30 1 * * *", "2027-11-06T00:00:00Z", "[11-06 06:30 11-07 06:30 11-08 07:30]"},
		{"America/Chicago", "30 * * * *", "2027-11-07T06:00:00Z", "[11-07 06:30 11-07 07:30 11-07 08:30]"},
		{"America/Chicago", "30 * * * *", "2027-03-14T07:00:00Z", "[03-14 07:30 03-14 08:30 03-14 09:30]"},
		{"America/Santiago", "@daily", "2027-09-04T00:00:00Z", "[09-04 04:00 09-05 04:00 09-06 03:00]"},
		{"Australia/Lord_Howe", "15 2 * * *", "2027-10-01T00:00:00Z", "[10-01 15:45 10-02 15:30 10-03 15:15]"},
		{"Pacific/Apia", "0 12 * * *", "2011-12-29T00:00:00Z", "[12-29 22:00 12-30 10:00 12-30 22:00]"}, // It skipped the 30th.
		{"America/Chicago", "0 * 29 2 */7", "2027-01-01T00:00:00Z", "[02-29 06:00 02-29 07:00 02-29 08:00]"},
	} {
		at, _ := time.Parse(time.RFC3339, test.after)
		zone, got := atlas.Zone(test.zone, at), []string{}
		for range 3 {
			at, _ = parse(t, test.cron).NextIn(zone, at)
			got = append(got, at.Format("01-02 15:04"))
		}
		if fmt.Sprint(got) != test.want {
			t.Errorf("%v: got %v", test, got)
		}
	}
}

func TestTheLawsOf2026AreKnown(t *testing.T) {
	t.Parallel()
	var atlas Atlas
	for zone, want := range map[string]int{"America/Vancouver": 19, "America/Edmonton": 18, "Africa/Casablanca": 12} {
		if got, _ := parse(t, "0 12 * * *").NextIn(atlas.Zone(zone, newYear), newYear); got.Hour() != want {
			t.Errorf("noon in %s is at %v", zone, got)
		}
	}
}

func TestEveryZoneKeepsItsOffsetsForAHundredYearsInFewBytes(t *testing.T) {
	t.Parallel()
	var atlas Atlas
	noon, sizes := parse(t, "0 12 * * *"), []int{}
	for _, file := range files.File {
		zone, location := atlas.Zone(file.Name, newYear), atlas.location(file.Name)
		for at := newYear.In(location); !at.IsZero() && at.Before(newYear.AddDate(years, 0, 0)); at = nextBound(at) {
			for _, after := range []time.Time{at.Add(-24 * time.Hour), at} {
				if got, _ := noon.NextIn(zone, after); got.In(location).Format(time.TimeOnly) != "12:00:00" || got.Sub(after) > 25*time.Hour {
					t.Fatalf("noon in %s after %v is %v", file.Name, after, got.In(location))
				}
			}
		}
		sizes = append(sizes, zone.SizeVT()-len(zone.Name)-2)
	}
	slices.Sort(sizes)
	usual, most := sizes[len(sizes)*95/100], sizes[len(sizes)-1]
	if t.Log(len(sizes), "zones, 95% up to", usual, "bytes, and all up to", most); usual > 70 || most > 2500 {
		t.Error("that is too many bytes")
	}
}

func TestOnlyAZonesOwnNameIsKnown(t *testing.T) {
	t.Parallel()
	var atlas Atlas
	for _, name := range []string{"", ".", "Local", "localtime", "America", "America/", "america/chicago", "/UTC", "America/../UTC", "CST", "+02:00", "UTC\x00"} {
		if atlas.Zone(name, newYear) != nil {
			t.Errorf("%q is a zone", name)
		}
	}
}

func BenchmarkZones(b *testing.B) {
	for _, name := range []string{"America/Chicago", "Asia/Gaza"} {
		zone, e := new(Atlas).Zone(name, newYear), parse(b, "0 2 * * *")
		b.Run("look-up/"+name, func(b *testing.B) {
			for b.Loop() {
				new(Atlas).Zone(name, newYear)
			}
		})
		b.Run("next/"+name, func(b *testing.B) {
			for b.Loop() {
				e.NextIn(zone, newYear)
			}
		})
		b.Run("latest/"+name, func(b *testing.B) {
			first, _ := e.NextIn(zone, newYear)
			for b.Loop() {
				e.Latest(zone, first, newYear.AddDate(1, 0, 0))
			}
		})
	}
}
