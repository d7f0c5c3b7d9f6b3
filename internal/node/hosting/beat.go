package hosting

import "time"

// A node becomes crowded when its other replicas make crowdedWrites log writes in a beat, on average over crowdingTime.
// It stays so down to uncrowdedWrites, since the beat makes them fewer, and while many replicas are short of cores, which does so too.
const (
	crowdedWrites   = 2.5
	uncrowdedWrites = 1.5
	crowdingTime    = 100 * time.Millisecond
)

type crowding struct {
	crowded bool
	// others is how many log writes the other replicas had begun at a time.
	others uint64
	at     time.Duration
}

func (l *loop) judgeCrowding(now time.Duration) {
	c := &l.crowding
	if now-c.at < crowdingTime {
		return
	}
	others := l.cfg.Waiting.logWrites.Load() - l.logWrites.own
	perBeat := float64(others-c.others) * float64(l.clock.Interval()) / float64(now-c.at)
	tight := c.crowded && l.leading && l.partition.HasCompany() && l.cfg.Need.hasTightCores()
	*c = crowding{crowded: perBeat >= crowdedWrites || c.crowded && perBeat >= uncrowdedWrites || tight, others: others, at: now}
	l.partition.SetCrowded(c.crowded)
	if l.onBeat.Load() {
		l.clock.SetCoresFull(l.cfg.Need.hasTightCores())
	}
	l.partition.SetAmongMany(l.cfg.Mesh.HasManyPartitions())
}

// followBeat joins or leaves the node's clock, as the leader's pacer has decided. It runs at the end of a turn.
func (l *loop) followBeat(wanted bool) {
	if wanted {
		l.committed.Store(l.partition.Committed())
	}
	if wanted == l.onBeat.Load() {
		return
	}
	l.onBeat.Store(wanted)
	l.readers.Admit(wanted)
	if wanted {
		l.clock.Follow(l.cfg.Replica.Group, func() {
			l.struck.Store(true)
			l.nudge()
		})
	} else {
		l.clock.Leave(l.cfg.Replica.Group)
		l.readers.Rouse()
	}
}

// takeBeat reads the links whose readers rest, if the clock has struck, and lets the leader make its entry.
func (l *loop) takeBeat() {
	if l.struck.Swap(false) {
		l.readers.Sweep()
		l.partition.Beat(l.clock.Interval())
	}
}
