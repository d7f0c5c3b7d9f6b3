package partition

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// deadlineRation decides how many deadlines an entry handles. Each makes work that comes back to the partition
// a little later: a claim and the run's further steps, or a pop and its ack. So a wave of them is kept
// on the agenda, and let out only as fast as leaves new requests about twice their usual time. The same ration
// bounds what claims take of the runs that a wave has woken already: see state.Waves.
//
// It watches how long entries take, from proposed to applied and answered, and so it also feels a slow disk or a
// crowded machine. While deadlines are left over, the ration grows if entries are quicker than the
// goal, and shrinks if they are slower. Nothing can starve a wave:
//
//   - The least ration is so many a second, however few entries there are, and rises with the deadlines' lateness.
//   - One stall cuts the ration only by a part. On a crowded host, most stalls are not the wave's doing.
//   - If entries are slow at the least ration, that is not the wave's doing, and soon counts as usual.
//   - If a wave goes on for long, then what it costs slowly counts as usual too.
//
// What was usual in a stall, as just after a restart, is forgotten as soon as entries are far quicker.
type deadlineRation struct {
	// extra is how far the ration is above the least.
	extra float64
	// gap is a moving average of the time that each entry stands for, and late is how overdue the oldest deadline is.
	gap, late time.Duration
	usual     time.Duration // what an entry takes
	at        time.Duration // when the last was applied
	// Until inLineUntil, a wave's runs count as waiting for claims. Its cost may then cut a ration that it has not used up.
	inLineUntil time.Duration
	// unanswered is how long a claim's reply has waited behind those that read large runs from the disk. A new run's would wait as long.
	unanswered time.Duration
	// saved is what waves had earned at spentAt, and their claims have not been given.
	saved   float64
	spentAt time.Duration
}

func (d *deadlineRation) rows() uint32 { return uint32(d.least() + d.extra) }

// spend gives the rows of an entry in which so many claims find a wave. A distant worker's come only once in a round trip. So the wave
// earns its ration in the time between them too, as if entries had followed each other.
func (d *deadlineRation) spend(claims int, now time.Duration) uint32 {
	earned := float64(d.rows()) * float64(now-d.spentAt) / float64(max(d.gap, quickEntry))
	saved := min(d.saved+earned, maxSavedClaims*claimRows)
	rows := max(d.rows(), uint32(min(saved, float64(claims*claimRows))))
	d.saved, d.spentAt = max(saved-float64(rows), 0), now
	return rows
}

func (d *deadlineRation) least() float64 {
	rate := leastDeadlineRate * (1 + float64(min(d.late, maxLateness))/float64(latenessUnit))
	return min(max(rate*d.gap.Seconds(), minDeadlines), maxDeadlines)
}

// observe takes in an entry that has just been applied, and for how long the deadlines that it has left have been due, or 0. Entries
// overlap, so each is weighted by the time since it was proposed or the last was applied, whichever is less.
func (d *deadlineRation) observe(proposedAt, now, late time.Duration) {
	took, weight := now-proposedAt+d.unanswered, now-max(d.at, proposedAt)
	behind := late > 0
	inWave := behind || now < d.inLineUntil
	d.at, d.late = now, late
	d.gap += (min(weight, rationResponse) - d.gap) / pacerMemory
	share := func(of time.Duration) float64 { return min(float64(weight)/float64(of), 1) }

	learning := learnUsual
	if inWave && d.extra > 0 {
		if learning = learnUsualInWave; waveSlowdown*max(took, quickEntry) < d.usual {
			learning = rationResponse
		}
	}
	d.usual += time.Duration(float64(took-d.usual) * share(learning))

	change := -share(learnUsual)
	if inWave {
		goal := max(waveSlowdown*d.usual, quickEntry)
		if change = max(1-float64(took)/float64(goal), -deepestCut) * share(rationResponse); !behind {
			change = min(change, 0)
		}
	}
	d.extra = min(max(d.extra+change*(d.least()+d.extra), 0), maxDeadlines-d.least())
}

// reviewRation learns from an entry that has just been applied.
func (l *leader) reviewRation(b *batch, applied *view.Applied, now time.Duration) {
	d := &l.ration
	if applied.WaveInLine {
		d.inLineUntil = now + rationResponse
	}
	d.unanswered = 0
	for _, r := range l.unfinished {
		if r.attempts == 0 {
			d.unanswered = max(d.unanswered, now-r.unfinishedAt)
		}
	}
	d.observe(b.proposedAt, now, l.lateness(applied.Behind))
}

// lateness is what observe needs to know of an entry that has just been applied.
func (l *leader) lateness(behind bool) time.Duration {
	if !behind {
		return 0
	}
	late, _ := l.views.Overdue()
	return max(late, time.Millisecond)
}

// workInRation estimates how many jobs or runs the polls like this one would find in the next entry.
func (l *leader) workInRation(poll *api.Command) (work int, findsWave bool) {
	wave, rationed := l.views.CountWave(poll, l.ration.rows())
	return max(l.views.EstimateWork(poll)-wave, 0) + rationed, wave > 0
}

// workAheadOfNew leaves out a wave's runs. New work passes those, so it would begin later if it were held back for them.
func (l *leader) workAheadOfNew(poll *api.Command) int {
	wave, _ := l.views.CountWave(poll, 0)
	return max(l.views.EstimateWork(poll)-wave, 0)
}
