package view_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/directory/placement"
)

// awaitLeap is an operator's command, which is repeated until it is obeyed. The operator's clock is right. Only after a refusal
// does the operator set the node's right, or else let a minute pass. It gives what the node's clock then shows.
func (p *partition) awaitLeap(layout *api.Layout, skewMs int64) int64 {
	for {
		clock := placement.ClockReading{ShownMs: p.at.Now + skewMs, AskedMs: p.at.Now, AnsweredMs: p.at.Now}
		holding := &api.Holding{TimeMs: p.Now(), Counter: p.Counter(), ClockMs: clock.ShownMs}
		wait, refusal := clock.WaitToLeap(p.at.Now, placement.ReachedMs(layout, 1, holding))
		switch {
		case refusal == nil:
			p.pass(wait.Milliseconds())
			return p.at.Now + skewMs
		case skewMs != 0:
			skewMs = 0
		default:
			p.pass(time.Minute.Milliseconds())
		}
	}
}

// losses takes a partition through steps at a real date, and checks that versions and shown indexes only rise.
//
//	r  a recovery             v  a vouch
//	2  a recovery whose heir has missed an earlier one
//	s  the disk is saved      b  the saved disk is put back
//	+  the next clock is an hour fast
//	-  the next clock is an hour slow
//	F  the next clock is thirty days fast
//	!  nothing checks the next clock, as when the operator's is just as wrong
func losses(t *testing.T, steps string, restoredAgo time.Duration) {
	t.Helper()
	p := newPartition(t)
	p.pass(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	config := p.config()
	if restoredAgo != 0 {
		config.ClusterId, config.RestoredMs = "restored", p.at.Now-restoredAgo.Milliseconds()
	}
	p.apply(&viewpb.Entry{Config: config})
	p.flush()
	var version, shown, index, savedIndex uint64
	var skew int64
	layout := &api.Layout{RestoredMs: config.RestoredMs, Partitions: []*api.Partition{{Id: 1}}}
	savedTerm, unchecked := p.term, false
	for i, step := range steps {
		p.pass(2000)
		switch step {
		case 's':
			p.flush()
			savedIndex, savedTerm = index, p.term
			continue
		case 'b':
			p.crash()
			index, p.term = savedIndex, savedTerm
			continue
		case '+':
			skew = time.Hour.Milliseconds()
			continue
		case 'F':
			skew = 30 * 24 * time.Hour.Milliseconds()
			continue
		case '-':
			skew = -time.Hour.Milliseconds()
			continue
		case '!':
			unchecked = true
			continue
		case 'v':
			p.awaitLeap(new(api.Layout), 0)
			p.term = uint64(i+1) << format.EraBits
		default:
			by := map[rune]uint64{'r': 1, '2': 2}[step] * replica.LeapSize
			known, clock := new(api.Layout), p.at.Now+skew
			if step == '2' { // In the others, the layout may have been put back with the disk.
				known = layout
			}
			if !unchecked {
				clock = p.awaitLeap(known, skew)
			}
			p.Leap(by, config.RestoredMs, clock)
			layout.Partitions[0].LeaptMs = max(layout.Partitions[0].LeaptMs, clock)
			index, skew, unchecked = index+by, 0, false
		}
		for range 10 {
			index++
			next := p.do(effect(&api.Put{Key: "k"})).GetPut().Version
			if next <= version || index+p.IndexLeap() <= shown {
				t.Fatalf("after %s, version %d follows %d, and index %d follows %d", steps[:i+1], next, version, index+p.IndexLeap(), shown)
			}
			version, shown = next, index+p.IndexLeap()
		}
	}
	p.pass(1) // The last writes took no time.
	if version > uint64(p.at.Now)*1000 {
		t.Errorf("after %s the counter is at %d, and so ahead of the time, on which a restore relies", steps, version)
	}
}

func TestADiskFromBeforeARecoveryGivesOutNoNumberAgain(t *testing.T) {
	for _, restoredAgo := range []time.Duration{0, time.Hour, 1000 * time.Hour} {
		for _, steps := range []string{"rbr", "rbv", "vbr", "vbv", "rrbv", "rsrbr", "rsrbv", "vsrbv", "rb2", "2svbv"} {
			losses(t, steps, restoredAgo)
		}
	}
}

func TestARecoveryThatTheLayoutCountsNeedsNoRightClock(t *testing.T) {
	for _, steps := range []string{"+r", "+rr", "+rb2", "rb-2", "-rb2", "vb-r", "rsrb-2", "+rsvbv", "-rsvbv", "!+r", "!+rr", "!+rb2", "!+rsvbv"} {
		losses(t, steps, 0)
	}
}

func TestADiskFromBeforeTwoRecoveriesInOneGivesOutNoNumberAgain(t *testing.T) {
	for _, steps := range []string{"2bv", "2br", "rb2bv", "rb2br", "2srbr", "2srbv"} {
		losses(t, steps, 0)
	}
}

func TestADiskFromAfterALeapByAWrongClockGivesOutNoNumberAgain(t *testing.T) {
	for _, steps := range []string{"+rsrbr", "-rsrbr", "+rsrbv", "-rsrbv", "+rsvbr", "Frb2", "Frsrb2", "-rb2b2", "!+rsrbr", "!+rsrbv", "!+rsvbr", "!Frb2", "!Frsrb2"} {
		losses(t, steps, 0)
	}
}

func TestADiskFromBeforeALeapByAFastClockGivesOutNoNumberAgain(t *testing.T) {
	for _, steps := range []string{"+rbv", "+rbr", "Frbv", "-rbv"} {
		losses(t, steps, 0)
	}
}

// Both disks know of a leap by a fast clock that nothing has checked.
func TestANewerDiskFromAfterALeapByAFastClockGivesOutNoLowerNumber(t *testing.T) {
	put := func(p *partition) uint64 { return p.do(effect(&api.Put{Key: "k"})).GetPut().Version }
	f := newFork(t)
	f.both(func(p *partition) {
		p.Leap(replica.LeapSize, 0, p.at.Now+time.Hour.Milliseconds())
		put(p)
		p.pass(10 * time.Minute.Milliseconds())
	})
	older, newer := f.heir, f.majority
	last := put(newer)
	for _, p := range []*partition{older, newer} {
		p.pass(older.at.Now - p.at.Now + time.Minute.Milliseconds())
		p.Leap(replica.LeapSize, 0, p.awaitLeap(new(api.Layout), 0))
		version := put(p)
		if version <= last {
			t.Errorf("version %d follows %d", version, last)
		}
		last = version
	}
}
