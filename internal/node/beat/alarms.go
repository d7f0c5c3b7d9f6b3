package beat

import (
	"sync"
	"time"
)

// AlarmGrain is how late WakeAt may be. It divides a tick, so that a node's groups tick in a few bunches, and not all at once.
const AlarmGrain = 5 * time.Millisecond

// alarms has who is to be woken at the end of each grain since epoch.
type alarms struct {
	mu      sync.Mutex
	epoch   time.Time
	byGrain map[time.Duration][]func()
}

// WakeAt calls wake once, in one round with all others whose time is near. That must not block.
func (c *Clock) WakeAt(at time.Time, wake func()) {
	a := &c.alarms
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byGrain == nil {
		a.epoch, a.byGrain = time.Now(), map[time.Duration][]func(){}
	}
	grain := at.Sub(a.epoch).Truncate(AlarmGrain) + AlarmGrain
	if a.byGrain[grain] == nil {
		time.AfterFunc(grain-time.Since(a.epoch), func() {
			a.mu.Lock()
			due := a.byGrain[grain]
			delete(a.byGrain, grain)
			a.mu.Unlock()
			c.wakeTogether(due)
		})
	}
	a.byGrain[grain] = append(a.byGrain[grain], wake)
}

func (c *Clock) wakeTogether(all []func()) {
	var seat Seat
	c.Rounds.Join(&seat)
	for _, wake := range all {
		wake()
	}
	c.Rounds.Leave(&seat)
}
