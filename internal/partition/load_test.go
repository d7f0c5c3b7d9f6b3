package partition

import (
	"testing"
	"time"
)

func TestTheRateDoesNotDependOnHowOftenItIsRead(t *testing.T) {
	var often, seldom rate
	for at := 100 * time.Millisecond; at <= 10*time.Second; at += 100 * time.Millisecond {
		often.update(uint64(at.Milliseconds()), at)
	}
	if a, b := often.update(10_000, 10*time.Second), seldom.update(10_000, 10*time.Second); a != 632 || b != 632 {
		t.Errorf("after 10 s at 1,000 a second: %d and %d", a, b)
	}
	if idle := often.update(10_000, 2*time.Minute); idle != 0 {
		t.Errorf("long after: %d", idle)
	}
}

func TestTheSampleFindsTheMiddleOfTheLoad(t *testing.T) {
	for _, c := range []struct {
		name                  string
		slot                  func(i uint32) uint32
		to, middle, inPercent uint32
	}{
		{"even", func(i uint32) uint32 { return 1000 + 10*i }, 16384, 3555, 50},
		{"one slot", func(uint32) uint32 { return 7 }, 16384, 0, 0},
		{"a hot slot at the edge", func(i uint32) uint32 { return max(i, 383) }, 16384, 384, 25},
		{"after a split", func(i uint32) uint32 { return i }, 200, 100, 50},
		{"too few to tell", func(i uint32) uint32 { return i }, 20, 0, 0},
	} {
		var s slotSample
		for i := range uint32(sampleSize * sampleEvery) {
			s.add(c.slot(i / sampleEvery))
		}
		if middle, percent := s.middle(0, c.to); middle != c.middle || percent != c.inPercent {
			t.Errorf("%s: slot %d, with %d%% on the smaller side", c.name, middle, percent)
		}
	}
}
