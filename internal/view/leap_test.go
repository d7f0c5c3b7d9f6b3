package view_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/view/viewpb"
)

// losses takes a partition through steps at a real date, and checks that versions and shown indexes only rise.
//
//	r  a recovery             v  a vouch
//	2  a recovery whose heir has missed an earlier one
//	s  the disk is saved      b  the saved disk is put back
//	+  the next clock is an hour fast
//	-  the next clock is an hour slow
//	F  the next clock is thirty days fast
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
	var skew, leaptMs int64 // The layout has the latter.
	savedTerm, stateMs, savedMs := p.term, p.at.Now, p.at.Now
	for i, step := range steps {
		p.pass(2000)
		switch step {
		case 's':
			p.flush()
			savedIndex, savedTerm, savedMs = index, p.term, stateMs
			continue
		case 'b':
			p.crash()
			index, p.term, stateMs = savedIndex, savedTerm, savedMs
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
		case 'v':
			p.term = uint64(i+1) << format.EraBits
		default:
			by := map[rune]uint64{'r': 1, '2': 2}[step] * replica.LeapSize
			clock, past := p.at.Now+skew, max(leaptMs, stateMs)
			p.Leap(by, config.RestoredMs, leaptMs, clock)
			if leaptMs = clock; clock <= past {
				leaptMs = past + int64(by/1000)
			}
			index, skew = index+by, 0
		}
		for range 10 {
			index++
			next := p.do(effect(&api.Put{Key: "k"})).GetPut().Version
			if next <= version || index+p.IndexLeap() <= shown {
				t.Fatalf("after %s, version %d follows %d, and index %d follows %d", steps[:i+1], next, version, index+p.IndexLeap(), shown)
			}
			version, shown, stateMs = next, index+p.IndexLeap(), p.at.Now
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
	for _, steps := range []string{"+r", "+rr", "+rb2", "rb-2", "-rb2", "vb-r", "rsrb-2", "+rsvbv", "-rsvbv"} {
		losses(t, steps, 0)
	}
}

func TestADiskFromBeforeTwoRecoveriesInOneGivesOutNoNumberAgain(t *testing.T) {
	for _, steps := range []string{"2bv", "2br", "rb2bv", "rb2br", "2srbr", "2srbv"} {
		losses(t, steps, 0)
	}
}

func TestADiskFromAfterALeapByAWrongClockGivesOutNoNumberAgain(t *testing.T) {
	for _, steps := range []string{"+rsrbr", "-rsrbr", "+rsrbv", "-rsrbv", "+rsvbr", "Frb2", "Frsrb2", "-rb2b2"} {
		losses(t, steps, 0)
	}
}
