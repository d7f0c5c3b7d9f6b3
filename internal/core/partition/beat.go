package partition

// A host may have a clock that beats once in EntryInterval for all of its partitions. A leader whose entries keep waiting for
// the budget then makes them at the beats, and at no other time. So the host need not bring it commands in between.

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

// Beat says that the clock has struck, and that all which had arrived has been submitted.
func (p *Partition) Beat() {
	if p.leader != nil {
		p.leader.pacer.beat()
	}
}

func (l *leader) isOnBeat() bool { return l.hasBeat && l.pacer.steady && !l.contended }

func (p *pacer) beat() {
	if p.beats++; p.beats > idleBeats {
		p.steadiness, p.steady = 0, false
	}
}

// noteSteadiness counts an entry that had to wait for the budget in favor of the beat, and any other twice against it.
func (p *pacer) noteSteadiness(d demand) {
	if p.isRipe(d) || !p.nodeCrowded && d.queued < int(EntryInterval/gatherPerRequest) {
		p.steadiness = max(p.steadiness-2, 0)
	} else {
		p.steadiness = min(p.steadiness+1, 2*steadyEntries)
	}
	p.steady = p.steadiness >= steadyEntries || p.steady && p.steadiness > 0
}
