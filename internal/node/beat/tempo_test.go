package beat

import (
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

// settle has so many leaders make an entry at each beat, whose turns wait so long for a core. It tells the time between beats.
func (t *tempo) settle(leaders int, waited time.Duration) (interval time.Duration) {
	for range 8 * intervalMemory {
		for range leaders {
			t.NoteEntry()
			t.NoteWait(waited)
		}
		interval = t.next(leaders)
	}
	return interval
}

func TestBeatsSlowDownWhileManyLeadersWaitForFullCores(t *testing.T) {
	for name, c := range map[string]struct {
		leaders      int
		full         bool
		waited, want time.Duration
	}{
		"cores to spare":   {30, false, time.Second, budgetInterval},
		"short waits":      {30, true, time.Millisecond, budgetInterval},
		"longer waits":     {30, true, 4 * time.Millisecond, waitFactor * 4 * time.Millisecond},
		"endless waits":    {30, true, time.Hour, maxInterval},
		"several leaders":  {6, true, time.Hour, 6 * leaderTime},
		"only two leaders": {2, true, time.Hour, Interval},
	} {
		var tempo tempo
		tempo.SetCoresFull(c.full)
		if got := tempo.settle(c.leaders, c.waited); (got - c.want).Abs() > c.want/100 {
			t.Errorf("with %s, beats are %v apart, and not %v", name, got, c.want)
		}
		if got := tempo.settle(c.leaders, 0); got > budgetInterval {
			t.Errorf("after %s, beats stay %v apart", name, got)
		}
	}
}

func TestRoundsGatherForLongerOnlyWhileBeatsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		conn, batches := listen(t)
		writes := func() int {
			var seats [2]Seat
			clock.Rounds.Join(&seats[0])
			for i := range 14 {
				clock.Rounds.Join(&seats[(i+1)%2])
				if err := clock.Rounds.Send(conn, &api.Call{Tag: 1}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(flushEvery)
				clock.Rounds.Leave(&seats[i%2])
				synctest.Wait()
			}
			clock.Rounds.Leave(&seats[0])
			return len(batches())
		}
		clock.SetCoresFull(true)
		const leaders = uint32(30)
		for partition := range leaders {
			clock.Follow(partition, func() {
				clock.NoteEntry()
				clock.NoteWait(time.Second)
			})
		}
		time.Sleep(intervalMemory * maxInterval)
		slow := writes()
		for partition := range leaders {
			clock.Leave(partition)
		}
		time.Sleep(2 * maxInterval)
		if usual := writes(); usual < 4*slow || clock.Interval() != Interval {
			t.Errorf("there were %d writes with slow beats, and %d once they had stopped at %v apart", slow, usual, clock.Interval())
		}
	})
}
