package partition

import "time"

// A host may have a clock that beats once in EntryInterval, or less often, for all of its partitions. A leader whose entries keep
// waiting for the budget then makes them at the beats, and at no other time. So the host need not bring it commands in between.

// OfferBeat says that the host has such a clock.
func (p *Partition) OfferBeat() { p.hasBeat = true }

// SetCrowded says whether the node's other partitions make many entries. The budget is then worth keeping even for small ones.
func (p *Partition) SetCrowded(crowded bool) {
	if p.leader != nil {
		p.leader.pacer.nodeCrowded = crowded
	}
}

// WantsBeat tells whether Beat must be called. Ask again after each Advance.
func (p *Partition) WantsBeat() bool { return p.leader != nil && p.leader.isOnBeat() }

// Beat says that the clock has struck, and that all which had arrived has been submitted. It tells when the next beat is due.
func (p *Partition) Beat(interval time.Duration) {
	if p.leader != nil {
		p.leader.pacer.slowerBeat = interval - EntryInterval
		p.leader.pacer.beat()
	}
}

func (l *leader) isOnBeat() bool { return l.hasBeat && l.pacer.steady && !l.contended }

func (p *pacer) beat() {
	if p.beats++; p.beats > idleBeats && (!p.nodeCrowded || p.beats > crowdedIdleBeats) {
		p.steadiness, p.steady = 0, false
	}
}

// suitsBeat tells whether an entry that has gathered for so long would have lost little by waiting for a beat.
//
// When cores are short, entries are late and large, and ever more requests are unanswered. That must not pass for
// ripeness: to leave the beat would cost CPU just when there is none to spare.
func (p *pacer) suitsBeat(d demand, gathered time.Duration) bool {
	beats := max(float64(gathered)/float64(EntryInterval), 1)
	switch {
	case float64(d.queued) >= beats*beatRequests || float64(d.bytes) >= beats*payingBytes:
		return false
	case d.queued < int(EntryInterval/gatherPerRequest):
		return p.nodeCrowded && !p.hasAllCallers(d)
	}
	return !p.hasAllCallers(d) || p.queueing >= EntryInterval/2
}

// noteSteadiness counts an entry that suits the beat in its favor, and any other twice against it.
func (p *pacer) noteSteadiness(suits bool) {
	if suits {
		p.steadiness = min(p.steadiness+1, 2*steadyEntries)
	} else {
		p.steadiness = max(p.steadiness-2, 0)
	}
	p.steady = p.steadiness >= steadyEntries || p.steady && p.steadiness > 0
}
