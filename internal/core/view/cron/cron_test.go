package cron_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	robfig "github.com/robfig/cron/v3"

	"keelson.dev/keelson/internal/core/view/cron"
)

// monday is the 4th of January.
var monday = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

func TestTheTimesOfAnExpression(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"*/20 * * * *":         "2027-01-04 00:20, 2027-01-04 00:40, 2027-01-04 01:00",
		"*/60 */24 * * *":      "2027-01-05 00:00, 2027-01-06 00:00, 2027-01-07 00:00",
		"50/5 1,3 * * ?":       "2027-01-04 01:50, 2027-01-04 01:55, 2027-01-04 03:50",
		"0 14 */10 * 3":        "2027-03-31 14:00, 2027-04-21 14:00, 2027-07-21 14:00",
		"0 0 */2 * 1":          "2027-01-11 00:00, 2027-01-25 00:00, 2027-02-01 00:00",
		"0 0 1-7 * */7":        "2027-02-07 00:00, 2027-03-07 00:00, 2027-04-04 00:00",
		"0 0 1-31/2 * 3":       "2027-01-05 00:00, 2027-01-06 00:00, 2027-01-07 00:00",
		"0 0 1,* * 1":          "2027-01-05 00:00, 2027-01-06 00:00, 2027-01-07 00:00",
		"0 0 13 * FRI":         "2027-01-08 00:00, 2027-01-13 00:00, 2027-01-15 00:00",
		"0 0 * * 7":            "2027-01-10 00:00, 2027-01-17 00:00, 2027-01-24 00:00",
		"0 0 * * 6-7":          "2027-01-09 00:00, 2027-01-10 00:00, 2027-01-16 00:00",
		"0 0 * * sat-sun":      "2027-01-09 00:00, 2027-01-10 00:00, 2027-01-16 00:00",
		"0 0 31 feb-May *":     "2027-03-31 00:00, 2027-05-31 00:00, 2028-03-31 00:00",
		"0 0 29 2 */7":         "2032-02-29 00:00, 2060-02-29 00:00, 2088-02-29 00:00, 2128-02-29 00:00",
		" 05  04\t* * * ":      "2027-01-04 04:05, 2027-01-05 04:05",
		"@weekly":              "2027-01-10 00:00, 2027-01-17 00:00",
		"@every 90m":           "2027-01-04 01:30, 2027-01-04 03:00",
		"59 23 31 12 mon-sun ": "2027-12-01 23:59",
	} {
		e, err := cron.Crontab.Parse(text)
		if err != nil {
			t.Errorf("%q: %v", text, err)
			continue
		}
		at := monday
		for next := range strings.SplitSeq(want, ", ") {
			if at, _ = e.Next(at); at.Format("2006-01-02 15:04") != next {
				t.Errorf("%q names %v, and not %s", text, at, next)
			}
		}
	}
}

func TestAMistakeIsRefusedWithItsReason(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"*/90 * * * *": "@every 90m", "0 */36 * * *": "step of 36", "0 0 */45 * *": "step of 45", "0 0 1 */13 *": "step of 13", "0 0 * * */8": "step of 8",
		"*-5 * * * *": `the value "*"`, "*/0 * * * *": "above 0", "1,,2 * * * *": "has no value", "5- * * * *": "has no value",
		"60 * * * *": "from 0 to 59", "0 0 0 * *": "from 1 to 31", "0 0 * * 8": "from 0 to 7", "0 0 L * *": `"L"`, "0 22-2 * * *": "down to 2",
		"* * * *": "five fields", "0 * * * * *": "five fields", "@reboot": "five fields", "@every 0s": "above 0", "@every 7d": "such as",
		"TZ=Europe/Oslo 0 * * * *": "UTC",
	} {
		if _, err := cron.Crontab.Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, and not an error with %q", text, err, want)
		}
	}
}

// addExpressions seeds a fuzzer with odd ones, most of which are valid.
func addExpressions(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	items := strings.Split("* * * ? */1 */2 */5 */7 */90 1 2 +3 6 1-5 2-6/2 3/2 *-5 ?/1 1-6/9223372036854775807 ", " ")
	for range 300 {
		var text string
		for range 5 {
			text += " " + items[r.IntN(len(items))]
			if r.IntN(4) == 0 {
				text += "," + items[r.IntN(len(items))]
			}
		}
		f.Add(text, r.Uint32())
	}
	for _, text := range strings.Split("@yearly|@annually|@monthly|@weekly|@daily|@midnight|@hourly|@every 1500ms|0 0 30 2 *|0 0 29 FEB Sun|0 0 * * 7", "|") {
		f.Add(text, r.Uint32())
	}
}

// Format 5 left its schedules to that library.
func FuzzFormat5NamesTheTimesThatItDid(f *testing.F) {
	addExpressions(f)
	f.Fuzz(func(t *testing.T, text string, seconds uint32) {
		if strings.Contains(text, "TZ=") {
			return
		}
		former, err := robfig.ParseStandard(text)
		if spec, ok := former.(*robfig.SpecSchedule); err != nil || ok && min(spec.Minute, spec.Hour, spec.Dom, spec.Month, spec.Dow) == 0 {
			return
		}
		e, err := cron.Format5.Parse(text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		after := time.Unix(int64(seconds), 5e8).UTC()
		for want, i := former.Next(after), 0; i < 10 && !want.IsZero(); want, i = former.Next(after), i+1 {
			if got, _ := e.Next(after); !got.Equal(want) {
				t.Fatalf("after %v, %q names %v, and it named %v", after, text, got, want)
			}
			after = want.Add(23 * time.Hour)
		}
	})
}

// The oracle asks each field alone whether it allows a date, and joins the answers by the crontab's rule.
func FuzzACrontabLeavesOutNoDayAndAddsNone(f *testing.F) {
	addExpressions(f)
	f.Fuzz(func(t *testing.T, text string, seconds uint32) {
		words := strings.Fields(text)
		if _, err := cron.Crontab.Parse(text); err != nil || len(words) != 5 {
			return
		}
		day := time.Unix(int64(seconds), 0).UTC().Truncate(24 * time.Hour)
		allows := func(format, word string) bool {
			e, err := cron.Crontab.Parse(fmt.Sprintf(format, word))
			if err != nil {
				t.Fatal(err)
			}
			next, ok := e.Next(day.Add(-time.Second))
			return ok && next.Truncate(24*time.Hour).Equal(day)
		}
		for range 40 {
			ofMonth, ofWeek := allows("0 0 %s * *", words[2]), allows("0 0 * * %s", words[4])
			fits := ofMonth && ofWeek || (ofMonth || ofWeek) && !strings.ContainsAny(words[2][:1]+words[4][:1], "*?")
			if want := fits && allows("0 0 * %s *", words[3]); allows("%s", text) != want {
				t.Fatalf("whether %q names a time on %v should be %v", text, day, want)
			}
			day = day.AddDate(0, 0, 1)
		}
	})
}
