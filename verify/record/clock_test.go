package record

import (
	"slices"
	"testing"
	"time"
)

// process is a Log whose clocks the test reads out. All times are in seconds.
type process struct{ *Log }

func newProcess(t *testing.T, dir string) process {
	log, err := Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	log.clock = new(clockNotes)
	return process{log}
}

func (p process) read(monotonic, wall time.Duration) time.Duration {
	p.clock.see(monotonic*time.Second, int64(wall*time.Second))
	return monotonic * time.Second
}

func (p process) note(monotonic, wall time.Duration) {
	at := p.read(monotonic, wall)
	p.Add(Op{Kind: Executed, Start: at, End: at})
}

func expectTimes(t *testing.T, dir string, kind Kind, want ...time.Duration) {
	t.Helper()
	ops, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	var got []time.Duration
	for _, op := range ops {
		if op.Kind == kind {
			got = append(got, op.Start/time.Second, op.End/time.Second)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the starts and ends of %s are %d, want %d", kind, got, want)
	}
}

func TestASuspensionIsCountedOnceAndByEveryProcess(t *testing.T) {
	dir := t.TempDir()
	old, young := newProcess(t, dir), newProcess(t, dir)
	old.note(1, 101)
	start := old.read(2, 102)
	young.note(3, 108) // it has seen no time before the jump
	old.Add(Op{Kind: Get, Start: start, End: old.read(4, 109)})
	old.note(5, 112)
	expectTimes(t, dir, Executed, 1, 1, 8, 8, 12, 12)
	expectTimes(t, dir, Get, 2, 9)
	expectTimes(t, dir, Suspended, 3, 8, 10, 12)
}

func TestAReadingThatIsHandedInLateFallsOnItsOwnSideOfAJump(t *testing.T) {
	dir := t.TempDir()
	p := newProcess(t, dir)
	p.note(1, 101)
	p.note(4, 109)
	p.note(3, 108)
	p.note(2, 102)
	expectTimes(t, dir, Executed, 1, 1, 2, 2, 8, 8, 9, 9)
}

func TestAWallClockThatIsSetBackAndRightAgainAddsNoTime(t *testing.T) {
	dir := t.TempDir()
	old, young := newProcess(t, dir), newProcess(t, dir)
	old.note(1, 101)
	old.note(2, 52)
	young.note(3, 53)
	young.note(4, 104)
	expectTimes(t, dir, Executed, 1, 1, 2, 2, 3, 3, 4, 4)
	expectTimes(t, dir, Suspended)
}
