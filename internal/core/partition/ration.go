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
//   - If entries are slow at the least ration, that is not the wave's doing, and soon counts as usual.
//   - If a wave goes on for long, then what it costs slowly counts as usual too.
type deadlineRation struct {
	// extra is how far the ration is above the least.
	extra float64
	usual time.Duration // what an entry takes
	at    time.Duration // when the last was applied
}

func (d *deadlineRation) rows() uint32 { return minDeadlines + uint32(d.extra) }

// observe takes in an entry that has just been applied, and whether it left deadlines over. Entries
// overlap, so each is weighted by the time since it was proposed or the last was applied, whichever is less.
func (d *deadlineRation) observe(proposedAt, now time.Duration, behind bool) {
	took, weight := now-proposedAt, now-max(d.at, proposedAt)
	d.at = now
	share := func(of time.Duration) float64 { return min(float64(weight)/float64(of), 1) }

	learning := learnUsual
	if behind && d.extra > 0 {
		learning = learnUsualInWave
	}
	d.usual += time.Duration(float64(took-d.usual) * share(learning))

	change := -share(learnUsual)
	if behind {
		goal := max(waveSlowdown*d.usual, quickEntry)
		change = (1 - float64(took)/float64(goal)) * share(rationResponse)
	}
	d.extra = min(max(d.extra+change*(minDeadlines+d.extra), 0), maxDeadlines-minDeadlines)
}
