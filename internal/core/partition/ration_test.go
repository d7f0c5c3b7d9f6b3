package partition

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/view"
)

// model is a partition whose entries take a fixed time, and more for each deadline. Half of what a
// deadline costs comes 100 entries later.
type model struct {
	deadlineRation
	now, fixed time.Duration
	late       [100]int
	entries    int
	// One entry in stallEvery takes stall longer.
	stall      time.Duration
	stallEvery int
}

const perDeadline = 50 * time.Microsecond

// play gives the deadlines that were handled, and the longest entry.
func (m *model) play(span time.Duration, behind bool) (handled int, longest time.Duration) {
	for began := m.now; m.now < began+span; m.entries++ {
		var due int
		if behind {
			due = int(m.rows())
		}
		late := &m.late[m.entries%len(m.late)]
		took := m.fixed + time.Duration(due+*late)*perDeadline/2
		if m.stallEvery != 0 && m.entries%m.stallEvery == 0 {
			took += m.stall
		}
		*late = due
		m.now += took
		handled += due
		longest = max(longest, took)
		m.observe(m.now-took, m.now, time.Duration(min(due, 1))*(m.now-began))
	}
	return handled, longest
}

func TestAWaveGetsAboutHalfOfThePartitionWhateverItsUsualSpeed(t *testing.T) {
	for _, fixed := range []time.Duration{2 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
		m := &model{fixed: fixed}
		for range 2 { // The second wave must not begin at the pace at which the first ended.
			m.play(10*time.Second, false)
			first := m.rows()
			handled, longest := m.play(10*time.Second, true)
			if share := float64(handled) * perDeadline.Seconds() / 10; first > max(minDeadlines, uint32(leastDeadlineRate*fixed/time.Second)) || share < 0.4 || longest > 3*fixed {
				t.Errorf("with entries of %s, a wave began at %d, got a share of %.2f, and made an entry take %s", fixed, first, share, longest)
			}
		}
	}
}

func TestAWaveIsNotStarvedByLoadThatComesWithIt(t *testing.T) {
	m := &model{fixed: time.Millisecond}
	m.play(10*time.Second, false)
	m.fixed = 30 * time.Millisecond
	m.play(10*time.Second, true)
	if m.rows() < 4*minDeadlines {
		t.Fatalf("after 10 s, the ration is %d", m.rows())
	}
}

func TestAWaveThatNeverEndsGetsNearlyAllOfThePartition(t *testing.T) {
	m := &model{fixed: 2 * time.Millisecond}
	m.play(5*time.Minute, true)
	if handled, _ := m.play(time.Second, true); float64(handled)*perDeadline.Seconds() < 0.9 {
		t.Fatalf("after 5 minutes, %d deadlines a second", handled)
	}
}

func TestAWaveGoesByTheSecondWhenEntriesAreRare(t *testing.T) {
	m := &model{fixed: 100 * time.Millisecond}
	m.play(10*time.Second, false)
	if handled, _ := m.play(time.Second, true); handled < leastDeadlineRate {
		t.Fatalf("%d deadlines in the first second", handled)
	}
}

func TestAWaveEarnsItsRationBetweenTheClaimsOfADistantWorker(t *testing.T) {
	for _, between := range []time.Duration{5 * time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond} {
		m := &model{fixed: 5 * time.Millisecond}
		m.play(10*time.Second, false)
		const seconds = 6
		var rows uint32
		for began := m.now; m.now < began+seconds*time.Second; m.play(between, false) {
			rows += m.spend(1, m.now) + m.spend(1, m.now) - minDeadlines // Its two claims come together.
		}
		if most := uint32(seconds*time.Second/m.fixed)*m.rows() + maxSavedClaims*claimRows; rows < seconds*leastDeadlineRate || rows > most {
			t.Errorf("with %s between claims, a wave got %d rows in %d s, and entries in a row give %d", between, rows, seconds, most)
		}
	}
}

func TestStallsThatBeginWithAWaveDoNotStarveIt(t *testing.T) {
	m := &model{fixed: 5 * time.Millisecond}
	m.play(10*time.Second, false)
	m.stall, m.stallEvery = 80*time.Millisecond, 50
	handled, _ := m.play(5*time.Second, true)
	if share := float64(handled) * perDeadline.Seconds() / 5; share < 0.4 {
		t.Fatalf("the wave got a share of %.2f", share)
	}
}

func TestWhatWasUsualJustAfterARestartIsSoonForgotten(t *testing.T) {
	m := &model{fixed: 200 * time.Millisecond}
	m.play(3*time.Second, false)
	m.fixed = 5 * time.Millisecond
	m.play(3*time.Second, true)
	if _, longest := m.play(time.Second, true); longest > 50*time.Millisecond {
		t.Fatalf("the wave made an entry take %s", longest)
	}
}

func TestClaimsThatWaitBehindAWavesReadsCutItsRation(t *testing.T) {
	for attempts, cut := range []bool{true, false} { // A claim's own reads are not the fault of others.
		l := &leader{ration: deadlineRation{extra: 1000, usual: 5 * time.Millisecond}}
		for now := time.Second; now < 3*time.Second; now += 5 * time.Millisecond {
			l.unfinished = fetching{{attempts: attempts, unfinishedAt: now - 100*time.Millisecond}}
			l.reviewRation(&batch{proposedAt: now - 5*time.Millisecond}, &view.Applied{WaveInLine: true}, now)
		}
		if rows := l.ration.rows(); cut && rows > 2*minDeadlines || !cut && rows != 1000+minDeadlines {
			t.Errorf("beside a claim with %d attempts, the ration has become %d", attempts, rows)
		}
	}
}
