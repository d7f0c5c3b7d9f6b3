package hosting

// followBeat joins or leaves the node's clock, as the leader's pacer has decided. It runs at the end of a turn.
func (l *loop) followBeat(wanted bool) {
	if wanted == l.onBeat.Load() {
		return
	}
	l.onBeat.Store(wanted)
	l.readers.Admit(wanted)
	if clock := &l.cfg.Gateway.Clock; wanted {
		clock.Follow(l.cfg.Replica.Group, func() {
			l.struck.Store(true)
			l.nudge()
		})
	} else {
		clock.Leave(l.cfg.Replica.Group)
		l.readers.Rouse()
	}
}

// takeBeat reads the links whose readers rest, if the clock has struck, and lets the leader make its entry.
func (l *loop) takeBeat() {
	if l.struck.Swap(false) {
		l.readers.Sweep()
		l.partition.Beat()
	}
}
