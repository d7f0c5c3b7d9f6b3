package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view5"
)

func (c *cluster) nextStart() int64 {
	return c.ask(&api.ListSchedules{}).GetListSchedules().Schedules[0].NextAtMs - dawn
}

func TestAScheduleOfFormat5KeepsItsDaysUntilItIsSetAgain(t *testing.T) {
	const hour = 60 * minute
	c := newCluster(t)
	s := &api.Schedule{Name: in(home, "report"), Cron: "0 14 */10 * 3", Workflow: flow}
	_, data := c.prepare(&api.Command{Effects: effects(s)})
	p, at := c.partitions[home], c.at
	at.Format = view5.Format
	_, err := view5.New(p.store).Apply(at, c.term, api.Encode(&viewpb.Entry{Config: p.config, Commands: [][]byte{data}}))
	want(t, "the error", err, nil)
	p.machine = view.New(p.store)

	for _, days := range []int64{2, 7, 9} { // a Wednesday, the 11th, and a Wednesday
		want(t, "the next start", c.nextStart(), days*day+14*hour)
		c.pass(dawn + c.nextStart() - c.at.Now)
	}
	c.do(s)
	want(t, "the first Wednesday that is a 31st", c.nextStart(), 86*day+14*hour)
	s.Cron = "*/90 14 */10 * 3"
	c.refused(c.tryEffect(s), api.Code_CODE_INVALID)
}

func TestAScheduleMakesUpForEveryMissedStartInBatches(t *testing.T) {
	c := newCluster(t)
	s := &api.Schedule{Name: in(home, "report"), Cron: "@every 1m", Workflow: flow}
	c.do(s)
	c.pass(250 * minute)
	w := c.worker(home, minute)
	for _, batch := range []int{100, 100, 50, 0} {
		c.settle()
		want(t, "the new runs", len(w.claim(1000)), batch)
		c.do(s)
		c.pass(second)
	}
	c.wantUndelivered("")
	want(t, "the next start", c.nextStart(), 251*minute)
}

func TestAScheduleCanBeRemovedBetweenTwoBatches(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Schedule{Name: in(home, "report"), Cron: "@every 1m", Workflow: flow})
	c.pass(250 * minute)
	c.do(&api.Schedule{Name: in(home, "report")})
	c.pass(minute)
	c.settle()
	want(t, "the runs", len(c.worker(home, minute).claim(1000)), 100)
}

func TestAnIntervalWithAFractionIsRefusedHoweverItIsSpaced(t *testing.T) {
	for _, text := range []string{"@every 2.9s", "@every  2.9s", " @every 2.9s", "@every 2.9s "} {
		cmd := &api.Command{Namespace: "n", Effects: effects(&api.Schedule{Name: "s", Cron: text, Workflow: flow})}
		cmd.Slot, cmd.Id = api.NameSlot("n", "s"), &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 1, FirstSentMs: dawn}
		if refusal := cmd.Check(); !strings.Contains(refusal.GetMessage(), "whole number of seconds") {
			t.Errorf("%q: got %v", text, refusal)
		}
	}
}

// The lost history of an older format may have counted the interval from the end of an outage.
func TestTheRunsThatAnIntervalMakesUpAfterALossAreHeldIfItsTimesMayHaveMoved(t *testing.T) {
	for of, free := range map[uint32]int{format.Oldest: 1, 9: 100, format.Newest: 121} {
		c := newCluster(t)
		set := func() { c.do(&api.Schedule{Name: in(site, "rent"), Cron: "@every 1m", Workflow: flow}) }
		if c.at.Format = of; of == format.Oldest {
			c.beforeTheRaise(set)
		} else {
			set()
		}
		c.at.Format, c.at.Now, c.term = format.Newest, c.at.Now+120*minute, c.term+1
		c.partitions[site].machine = view.New(c.partitions[site].store)
		c.partitions[site].machine.Leap(1<<40, 0, c.at.Now)
		c.pass(second)
		c.pass(second)
		c.pass(2 * minute) // The first of these times may overlap the lost history's last period.
		c.settle()
		paused, w := 0, c.worker(site, longLease)
		for _, h := range w.claim(1000) {
			if h.step("0", opening("charge")); c.describe(h.id()).MayHaveNewKey() {
				paused++
			}
		}
		want(t, fmt.Sprint("the runs that are held after format ", of), paused, 121-free)
	}
}

func TestAChangedScheduleStillMakesUpForItsMissedTimes(t *testing.T) {
	c := newCluster(t)
	set := func(cron string) { c.do(&api.Schedule{Name: in(home, "tick"), Cron: cron, Workflow: flow}) }
	set("@every 1m")
	c.pass(330 * minute)
	set("@every 2m")
	set("@every 1h")
	for range 5 {
		c.pass(second)
	}
	c.pass(60 * minute)
	c.settle()
	want(t, "runs", len(c.worker(home, longLease).claim(1000)), 331)
}
