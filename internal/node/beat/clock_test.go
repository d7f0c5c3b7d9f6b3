package beat

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// rest starts a reader, and gives what tells whether it has got up.
func rest(r *Readers, interrupt chan struct{}, poll func() bool) (isUp func() bool) {
	var up atomic.Bool
	go func() {
		r.Rest(interrupt, poll)
		up.Store(true)
	}()
	synctest.Wait()
	return func() bool {
		synctest.Wait()
		return up.Load()
	}
}

func TestAReaderIsPolledOnlyWhileItRests(t *testing.T) {
	for _, end := range []string{"its poll", "an interrupt", "rousing"} {
		synctest.Test(t, func(t *testing.T) {
			var readers Readers
			polls, stay, interrupt := 0, true, make(chan struct{})
			poll := func() bool { polls++; return stay }
			if !rest(&readers, nil, poll)() {
				t.Fatal("a reader rests without being admitted")
			}
			readers.Admit(true)
			isUp := rest(&readers, interrupt, poll)
			if readers.Sweep(); polls != 1 || isUp() {
				t.Fatalf("after a sweep there were %d polls", polls)
			}
			switch end {
			case "its poll":
				stay = false
				readers.Sweep()
			case "an interrupt":
				close(interrupt)
			default:
				readers.Rouse()
			}
			up, before := isUp(), polls
			if readers.Sweep(); !up || polls != before {
				t.Errorf("%s has not ended the rest", end)
			}
		})
	}
}

// The bubble would not end if the clock went on.
func TestTheClockSweepsBeforeItStrikesAndStopsWithItsLastFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		events := make(chan string, 16)
		clock.Clients.Admit(true)
		isUp := rest(&clock.Clients, nil, func() bool { events <- "poll"; return true })
		clock.Follow(7, func() { events <- "strike" })
		if got := []string{<-events, <-events, <-events, <-events}; !slices.Equal(got, []string{"poll", "strike", "poll", "strike"}) {
			t.Errorf("two beats were %q", got)
		}
		if !clock.IsFollowedBy(7) || clock.IsFollowedBy(8) {
			t.Error("it does not know who follows it")
		}
		if clock.Leave(7); !isUp() || clock.Clients.IsAdmitting() {
			t.Error("readers may rest, and nobody sweeps")
		}
		time.Sleep(2 * Interval)
	})
}

func TestAlarmsThatAreNearEachOtherRingTogetherAndNeverEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const grains, perGrain = 3, 10
		var clock Clock
		rung := make(chan time.Time, grains*perGrain)
		for i := range time.Duration(cap(rung)) {
			at := time.Now().Add(i * AlarmGrain / perGrain)
			clock.WakeAt(at, func() {
				if late := time.Since(at); late < 0 || late > AlarmGrain {
					t.Errorf("an alarm is %v late", late)
				}
				rung <- time.Now()
			})
		}
		times := map[time.Time]bool{}
		for range cap(rung) {
			times[<-rung] = true
		}
		if len(times) != grains {
			t.Errorf("they rang at %d times", len(times))
		}
	})
}

func TestBeatsSlowDownToKeepToTheNodesBudgetOfEntries(t *testing.T) {
	for entries, want := range map[int]time.Duration{6: Interval, 16: 16 * entryTime, 100: budgetInterval} {
		synctest.Test(t, func(t *testing.T) {
			var clock Clock
			beats := make(chan time.Time, 2)
			clock.Follow(1, func() {
				for range entries {
					clock.NoteEntry()
				}
				beats <- time.Now()
			})
			for range 8 * intervalMemory {
				<-beats
			}
			if first := <-beats; ((<-beats).Sub(first) - want).Abs() > want/100 {
				t.Errorf("with %d entries, beats are %v apart, and not %v", entries, time.Since(first), want)
			}
			clock.Leave(1)
			time.Sleep(2 * maxInterval)
		})
	}
}
