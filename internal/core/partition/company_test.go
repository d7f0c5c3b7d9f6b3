package partition_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

// narrowAfter gives the desk's node both halves. Its slow entries take 30 or 60 ms.
func (d *desk) narrowAfter(delay time.Duration, company int) {
	here := []uint32{1}
	halves := []*api.Partition{{Id: 1, SlotEnd: api.Slots / 2, Nodes: here}, {Id: 2, Slot: api.Slots / 2, SlotEnd: api.Slots, Nodes: here}}
	d.p.SetLayout(&api.Layout{Version: 2, Settings: api.DefaultSettings(), Nodes: []*api.Node{{Id: 1, Zone: "a"}}, Partitions: halves})
	w := deskWindow
	w.Company, w.NarrowsAfter = company, delay
	d.p.SetWindow(w)
}

func TestLeadersThatShareANodeKeepFewerRunsAtWorkTheSlowerTheirEntries(t *testing.T) {
	for name, c := range map[string]struct {
		narrowsAfter time.Duration
		company      int
		least, most  int
	}{
		"too little company": {time.Millisecond, 3, underWay, underWay + runsPerClaim},
		"a short delay":      {time.Second, 2, underWay, underWay + runsPerClaim},
		"a long delay":       {10 * time.Millisecond, 2, testWindow / 4, testWindow / 2},
		"an endless delay":   {time.Millisecond, 2, testWindow / 8, testWindow/8 + runsPerClaim},
	} {
		t.Run(name, func(t *testing.T) {
			d := newWindowDesk(t)
			d.narrowAfter(c.narrowsAfter, c.company)
			f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: 2}, 150)
			d.saturate()
			d.slowRounds(10, f)
			if most := d.slowRounds(400, f); most < c.least || most > c.most {
				t.Errorf("%d steps were unanswered at once, and not %d to %d", most, c.least, c.most)
			}
			want(t, "runs claimed", f.runs, 150)
		})
	}
}

func TestAWindowDoesNotNarrowWhileThereAreCoresToSpare(t *testing.T) {
	d := newWindowDesk(t)
	d.narrowAfter(time.Millisecond, 2)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: forEver}, 300)
	d.saturate()
	d.slowRounds(8, f)
	want(t, "runs are held back while the cores are full", f.runs <= testWindow/2, true)
	d.p.SetCoresToSpare(true)
	d.slowRounds(12, f)
	want(t, "the usual window is filled", f.runs >= underWay, true)
}

func TestAClaimIsCutToFitANarrowWindow(t *testing.T) {
	d := newWindowDesk(t)
	d.narrowAfter(time.Millisecond, 2)
	f := d.join(fleet{namespace: "test", workflow: "w", stepsPerRun: forEver, claimLimit: 100}, 200)
	d.saturate()
	d.slowRounds(10, f)
	if f.runs == 0 || f.runs > testWindow/2 {
		t.Errorf("%d runs were claimed", f.runs)
	}
}
