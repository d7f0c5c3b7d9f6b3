package witness

import (
	"math"
	"testing"
)

func TestOnlyDeathsInARowOnOneEntryAddUp(t *testing.T) {
	p := new(Progress)
	dieOn := func(index, want uint64) {
		t.Helper()
		p.Begin(1, index)
		if at, _, deaths := p.CountDeath(); deaths != want || at.Index != index {
			t.Fatalf("a death on entry %d counts as number %d on entry %d, want number %d", index, deaths, at.Index, want)
		}
	}
	dieOn(7, 1)
	dieOn(8, 1)

	p.Begin(1, 8)
	p.End()
	dieOn(8, 1)

	// The replay of earlier entries, and a stop that is no death, leave the count alone.
	p.Begin(1, 7)
	p.End()
	p.Begin(1, 8)
	p.Abandon()
	if _, _, deaths := p.CountDeath(); deaths != 0 {
		t.Fatalf("an abandoned entry counts as death number %d", deaths)
	}
	dieOn(8, 2)
}

func TestWhatWasEverAppliedOutlastsAReplay(t *testing.T) {
	p := new(Progress)
	want := func(atLeast, atMost uint64) {
		t.Helper()
		if least, most := p.EverApplied(); least != atLeast || most != atMost {
			t.Fatalf("the bounds are %d and %d, want %d and %d", least, most, atLeast, atMost)
		}
	}
	want(0, math.MaxUint64)
	p.NoteBoot(5)
	want(0, 5)
	for _, index := range []uint64{9, 3} {
		p.Begin(1, index)
		p.End()
	}
	p.Begin(1, 10)
	want(9, 9)
}
