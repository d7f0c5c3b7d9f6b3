package workflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// setWith logs a schedule in a zone that has no changes of its clocks, and that no machine's data has.
func (c *cluster) setWith(s *api.Schedule, offset time.Duration) *api.Reply {
	p, data := c.prepare(&api.Command{Effects: effects(s)})
	zone := &viewpb.TimeZone{Name: "Atlantis", FromS: (c.at.Now - 7*day) / second, OffsetS: int32(offset.Seconds())}
	return c.decode(c.apply(p, &viewpb.Entry{Commands: [][]byte{data}, TimeZones: []*viewpb.TimeZone{zone}}).Commands[0])
}

// scheduledTimes are those of the runs that have been started since it was last asked.
func (c *cluster) scheduledTimes() string {
	c.settle()
	var times []string
	for _, h := range c.worker(home, longLease).claim(1000) {
		at, _ := api.ScheduledAt(h.id())
		times = append(times, at.Format("01-02 15:04:05"))
		c.do(&api.Control{RunId: h.id(), Action: api.Control_ACTION_TERMINATE})
	}
	slices.Sort(times)
	return strings.Join(times, ", ")
}

func TestAScheduleGoesOnlyByTheOffsetsThatWereLogged(t *testing.T) {
	c := newCluster(t)
	s := &api.Schedule{Name: in(home, "nightly"), Cron: "0 2 * * *", Workflow: flow, Zone: "America/Chicago"}
	c.refused(c.setWith(s, 0), api.Code_CODE_INVALID)
	s.Zone = "Atlantis"
	c.ok(c.setWith(s, -90*time.Minute))
	c.pass(2 * day)
	want(t, "the runs", c.scheduledTimes(), "01-04 03:30:00, 01-05 03:30:00")
	s.Zone = ""
	c.do(s)
	want(t, "the next start in UTC", c.nextStart(), 2*day+120*minute)
}

func TestFreshOffsetsNeitherDoubleNorSkipADay(t *testing.T) {
	for offset, runs := range map[time.Duration]string{
		-6 * time.Hour: "01-04 08:00:00, 01-05 08:00:00",
		-7 * time.Hour: "01-04 09:00:00, 01-05 09:00:00",
		-5 * time.Hour: "01-04 07:00:00, 01-05 07:00:00", // The first has passed.
	} {
		c := newCluster(t)
		s := &api.Schedule{Name: in(home, "nightly"), Cron: "0 2 * * *", Workflow: flow, Zone: "Atlantis"}
		c.ok(c.setWith(s, -6*time.Hour))
		c.pass(450 * minute)
		c.ok(c.setWith(s, offset))
		c.pass(2*day - 450*minute)
		want(t, fmt.Sprint("the runs at ", offset), c.scheduledTimes(), runs)
	}
}

func TestMissedTimesAreMadeUpInTheZoneThatTheyHad(t *testing.T) {
	for _, zone := range []string{"", "Atlantis"} {
		c := newCluster(t)
		s := &api.Schedule{Name: in(home, "nightly"), Cron: "0 2 * * *", Workflow: flow, Zone: "Atlantis"}
		c.ok(c.setWith(s, -6*time.Hour))
		c.advance(9 * day) // The fresh offsets do not go back so far.
		s.Zone = zone
		c.ok(c.setWith(s, 0))
		c.pass(second)
		runs := c.scheduledTimes()
		want(t, runs, strings.Count(runs, ":00:00"), 9)
		want(t, runs, strings.Count(runs, "08:00:00"), 9)
	}
}

func TestAScheduleCanMakeUpForOnlyItsLatestTime(t *testing.T) {
	for text, runs := range map[string][2]string{
		"@every 7s":    {"12-30 00:09:58", "12-30 00:10:05"},
		"*/5 * * * *":  {"12-30 00:10:00", ""},
		"0 9 * * fri":  {"12-24 09:00:00", ""},
		"11 0 * 1,3 *": {"03-31 00:11:00", ""},
	} {
		c := newCluster(t)
		c.do(&api.Schedule{Name: in(home, "sync"), Cron: text, Workflow: flow, OnlyLatest: true})
		c.pass(360*day + 10*minute)
		want(t, text, c.scheduledTimes(), runs[0])
		c.pass(5 * second)
		want(t, text+", afterwards", c.scheduledTimes(), runs[1])
	}
}

func TestOnlyTheLatestAlsoEndsAMakingUpThatIsUnderWay(t *testing.T) {
	for text, run := range map[string]string{"@every 1m": "01-04 05:30:00", "@daily": "01-04 05:30:00", "@every 1s": "01-04 05:30:03"} {
		c := newCluster(t)
		s := &api.Schedule{Name: in(home, "sync"), Cron: "@every 1m", Workflow: flow}
		c.do(s)
		c.pass(330 * minute)
		want(t, "the first batch", strings.Count(c.scheduledTimes(), ",")+1, 100)
		s.Cron, s.OnlyLatest = text, true
		c.do(s)
		c.pass(3 * second)
		want(t, text, c.scheduledTimes(), run)
	}
}
