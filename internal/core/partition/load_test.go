package partition

import (
	"testing"
	"time"
)

func TestTheRateDoesNotDependOnHowOftenItIsRead(t *testing.T) {
	for _, every := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
		var r rate
		var got []uint64
		// It is first read at second 10. The load is 1,000 a second, and ends at second 100.
		for at := 10 * time.Second; at <= 200*time.Second; at += every {
			if perS := r.update(uint64(min(at.Milliseconds(), 100_000)), at); at%(10*time.Second) == 0 {
				got = append(got, perS)
			}
		}
		if got[0] != 0 || got[1] != 1000 || got[9] != 1000 || got[10] != 368 || got[19] != 0 {
			t.Errorf("read every %v, it was %v", every, got)
		}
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
