package hosting

import (
	"testing"
	"time"
)

// play gives a latch a reading five times a second, and counts how often it changes and for how long it is on.
func play(l *latch, from, to time.Duration, pressure func(on bool) pressure) (changes int, on time.Duration) {
	for now := from; now < to; now += needInterval {
		before := l.on
		if l.follow(now, pressure(before)); l.on != before {
			changes++
		}
		if l.on {
			on += needInterval
		}
	}
	return changes, on
}

func steady(p pressure) func(bool) pressure { return func(bool) pressure { return p } }

func TestALatchFollowsLastingPressureAtOnceAndNoBlip(t *testing.T) {
	var l latch
	play(&l, time.Hour, time.Hour+needInterval, steady(high))
	if changes, _ := play(&l, time.Hour+needInterval, 2*time.Hour, steady(middling)); changes != 0 || l.on {
		t.Fatal("one reading has turned it on")
	}
	if play(&l, 2*time.Hour, 2*time.Hour+2*needInterval, steady(high)); !l.on {
		t.Fatal("two readings have not turned it on")
	}
	if changes, _ := play(&l, 2*time.Hour+time.Second, 3*time.Hour, steady(middling)); changes != 0 {
		t.Fatal("it went off before the pressure was low")
	}
	if _, on := play(&l, 3*time.Hour, 4*time.Hour, steady(low)); on < minCalm-time.Second || on > minCalm+time.Second {
		t.Fatalf("it stayed on for %v of low pressure", on)
	}
}

// So it is for a node that leads nothing: with rows it has next to no work.
func TestALatchWhoseCureHidesTheNeedSeldomLetsGo(t *testing.T) {
	var l latch
	changes, on := play(&l, 0, time.Hour, func(on bool) pressure {
		if on {
			return low
		}
		return high
	})
	if changes > 2*(6+int(time.Hour/maxCalm)) || on < time.Hour-10*time.Second {
		t.Fatalf("in an hour it has changed %d times, and was on for %v", changes, on)
	}
	play(&l, time.Hour, 2*time.Hour, steady(low))
	play(&l, 2*time.Hour, 2*time.Hour+time.Second, steady(high))
	if _, on := play(&l, 2*time.Hour+time.Second, 3*time.Hour, steady(low)); on > minCalm+time.Second {
		t.Fatalf("after a quiet hour, a burst kept it on for %v", on)
	}
}

func TestRowsModeReadsOnlyItsWords(t *testing.T) {
	var mode RowsMode
	if mode.String() != "auto" || mode.Set("never") != nil || mode != RowsNever || mode.Set("on") == nil || mode != RowsNever {
		t.Errorf("the mode is %v", mode)
	}
}
