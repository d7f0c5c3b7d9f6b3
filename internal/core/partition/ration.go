package partition

import "time"

// deadlineRation decides how many deadlines an entry handles. Each makes work that comes back to the partition
// a little later: a claim and the run's further steps, or a pop and its ack. So a wave of them is kept
// on the agenda, and let out only as fast as leaves new requests about twice their usual time.
//
// It watches how long entries take, from proposed to applied, and so it also feels a slow disk or a
// crowded machine. While deadlines are left over, the ration grows if entries are quicker than the
// goal, and shrinks if they are slower. Nothing can starve a wave:
//
//   - The least ration is so many a second, however few entries there are, and rises with the deadlines' lateness.
//   - One stall cuts the ration only by a part. On a crowded host, most stalls are not the wave's doing.
//   - If entries are slow at the least ration, that is not the wave's doing, and soon counts as usual.
//   - If a wave goes on for long, then what it costs slowly counts as usual too.
type deadlineRation struct {
	// extra is how far the ration is above the least.
	extra float64
	// gap is a moving average of the time that each entry stands for, and late is how overdue the oldest deadline is.
	gap, late time.Duration
	usual     time.Duration // what an entry takes
	at        time.Duration // when the last was applied
}

func (d *deadlineRation) rows() uint32 { return uint32(d.least() + d.extra) }

func (d *deadlineRation) least() float64 {
	rate := leastDeadlineRate * (1 + float64(min(d.late, maxLateness))/float64(latenessUnit))
	return min(max(rate*d.gap.Seconds(), minDeadlines), maxDeadlines)
}

// observe takes in an entry that has just been applied, and for how long the deadlines that it has left have been due, or 0. Entries
// overlap, so each is weighted by the time since it was proposed or the last was applied, whichever is less.
func (d *deadlineRation) observe(proposedAt, now, late time.Duration) {
	took, weight := now-proposedAt, now-max(d.at, proposedAt)
	behind := late > 0
	d.at, d.late = now, late
	d.gap += (min(weight, rationResponse) - d.gap) / pacerMemory
	share := func(of time.Duration) float64 { return min(float64(weight)/float64(of), 1) }

	learning := learnUsual
	if behind && d.extra > 0 {
		learning = learnUsualInWave
	}
	d.usual += time.Duration(float64(took-d.usual) * share(learning))

	change := -share(learnUsual)
	if behind {
		goal := max(waveSlowdown*d.usual, quickEntry)
		change = max(1-float64(took)/float64(goal), -deepestCut) * share(rationResponse)
	}
	d.extra = min(max(d.extra+change*(d.least()+d.extra), 0), maxDeadlines-d.least())
}

// lateness is what observe needs to know of an entry that has just been applied.
func (l *leader) lateness(behind bool) time.Duration {
	if !behind {
		return 0
	}
	late, _ := l.views.Overdue()
	return max(late, time.Millisecond)
}
