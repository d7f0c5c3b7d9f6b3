package fuzz

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
	_ "time/tzdata" // for a machine without any

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// nightly is a schedule for one minute of each day, with what it should have done so far.
type nightly struct {
	*api.Schedule
	location *time.Location
	// next is the date and time that the zone's clocks have to reach, written as if in UTC.
	next time.Time
	// seenUpTo is the last minute at which they were read.
	seenUpTo time.Time
}

func (n *nightly) reading(at time.Time) time.Time {
	_, offset := at.In(n.location).Zone()
	return at.UTC().Add(time.Duration(offset) * time.Second)
}

// due gives the ids of the runs that it should start when time leaps to now.
func (n *nightly) due(now time.Time) (ids []string) {
	for at := n.seenUpTo.Add(time.Minute); !at.After(now); at = at.Add(time.Minute) {
		if n.seenUpTo = at; !n.reading(at).Before(n.next) {
			ids, n.next = append(ids, n.Name+"@"+at.UTC().Format(time.RFC3339)), n.next.AddDate(0, 0, 1)
		}
	}
	if n.OnlyLatest {
		return ids[max(len(ids)-1, 0):]
	}
	return ids
}

// calendar is a trial's schedules, and the runs that they should have started.
type calendar struct {
	schedules []nightly
	runs      []string
}

func (c calendar) clone() calendar { return calendar{slices.Clone(c.schedules), slices.Clone(c.runs)} }

// The weeks in which the clocks change pass in leaps of minutes or days, among crashes, splits, restores, frozen workers, cancels
// and programs that set their schedules again.
func TestSchedulesInZones(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newTrial(seed, openViews, openViews)
			w.commands.OnlyTame = false
			defer func() {
				for _, p := range w.parts {
					p.close()
				}
			}()
			w.keepSchedules(generate.Pick(w.Dice, "2027-03-12", "2027-03-30", "2027-09-02", "2027-09-30", "2027-11-03"))
			if t.Log(w.tally); w.tally["restarts"] == 0 || w.tally["splits"] == 0 || w.tally["restores"] == 0 ||
				w.tally["runs of frozen workers"] == 0 || w.tally["canceled runs"] == 0 {
				t.Error("the schedules have not met every fault")
			}
		})
	}
}

func (w *trial) keepSchedules(fromDate string) {
	from, err := time.Parse(time.DateOnly, fromDate)
	rows.Must(err)
	w.now = from.UnixMilli()
	w.newPart(1, 0, api.Slots, nil)
	c := calendar{schedules: w.setNightlies(from)}
	dice := generate.NewDice(uint64(from.Unix()), 6)
	var backedUp calendar
	var backup map[*partition][][2]string
	for round := range 60 {
		p := generate.Pick(w.Dice, w.parts...)
		if w.OneIn(12) {
			w.pass(w.Int64N(36 * hoursMs))
			p.term++
		} else {
			w.pass(w.Int64N(2 * hoursMs))
		}
		switch round % 20 {
		case 5:
			w.split(p)
		case 10:
			backedUp, backup = c.clone(), w.backUp()
		case 19:
			c = backedUp
			w.restore(backup)
		}
		if w.OneIn(3) {
			w.do(p, generate.Pick(w.Dice, c.schedules...).Schedule)
		}
		if w.OneIn(4) {
			w.restartTwin(p)
		}
		w.settle()
		for i := range c.schedules {
			c.runs = append(c.runs, c.schedules[i].due(time.UnixMilli(w.now))...)
		}
		w.checkScheduled(c.runs)
		w.disturbScheduled(dice, p, c.runs)
	}
}

// disturbScheduled has a worker claim some runs and freeze, and cancels one. Neither may start a time again, or hold up the next.
func (w *trial) disturbScheduled(dice generate.Dice, p *partition, runs []string) {
	if len(runs) == 0 {
		return
	}
	lease := w.do(p, &api.Renew{LeaseMs: 20_000}).Results[0].GetRenew().GetLease()
	claim := &api.Claim{Lease: lease, Limit: 4, Sources: []*api.Claim_Source{{Workflow: "x"}}}
	w.tally["runs of frozen workers"] += len(w.do(p, claim).Results[0].GetClaim().GetRuns())
	id := generate.Pick(dice, runs[max(len(runs)-4, 0):]...)
	if refusal := w.do(p, &api.Control{RunId: id, Action: api.Control_ACTION_CANCEL}).Error; refusal != nil {
		w.fail("schedule", "the cancel of %s: %v", id, refusal)
	}
	w.tally["canceled runs"]++
}

func (w *trial) setNightlies(now time.Time) (all []nightly) {
	for _, zone := range []string{"America/Chicago", "Australia/Lord_Howe", "America/Santiago"} {
		location, err := time.LoadLocation(zone)
		rows.Must(err)
		for _, hour := range []int{23, 0, 1, 2} {
			minute := generate.Pick(w.Dice, 0, 15, 45)
			s := &api.Schedule{
				Name: fmt.Sprintf("{%s/%d}", zone, hour), Cron: fmt.Sprintf("%d %d * * *", minute, hour), Workflow: "x", Zone: zone, OnlyLatest: w.OneIn(3),
			}
			if refusal := w.do(w.parts[0], s).Error; refusal != nil {
				w.fail("schedule", "%v", refusal)
			}
			n := nightly{Schedule: s, location: location, seenUpTo: now}
			n.next = n.reading(now).Truncate(24 * time.Hour).Add(time.Duration(hour*60+minute) * time.Minute)
			if !n.next.After(n.reading(now)) {
				n.next = n.next.AddDate(0, 0, 1)
			}
			all = append(all, n)
		}
	}
	return all
}

func (w *trial) checkScheduled(want []string) {
	got := map[string]bool{}
	for _, p := range w.parts {
		for _, r := range p.Runs() {
			if got[r.ID] = true; r.RepeatedStarts > 0 {
				w.fail("schedule", "%s has been started again", r.ID)
			}
		}
	}
	for _, id := range want {
		if !got[id] {
			w.fail("schedule", "%s has not been started", id)
		}
		delete(got, id)
	}
	if len(got) > 0 {
		w.fail("schedule", "%v should not have been started", slices.Sorted(maps.Keys(got)))
	}
}
