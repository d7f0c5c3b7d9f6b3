// Package beat gives a busy node one clock, by which it reads its connections and its leaders make their entries.
//
// A command waits for its leader's next entry anyway, so to wake a thread when it arrives is waste. While leaders follow
// the Clock, the goroutines that read for them rest among Readers, and their connections are read once in a beat.
// journal/design/beat.md has the measurements.
package beat

import (
	"maps"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/base/nap"
)

// Clock runs only while some partition follows it. The zero value is ready.
type Clock struct {
	// Clients are swept at each beat, before any partition hears of it. Their polls must never wait.
	Clients Readers
	// Rounds works whether or not the clock runs.
	Rounds Rounds
	alarms alarms
	tempo

	mu        sync.RWMutex
	followers map[uint32]func()
	running   bool
}

// Follow has strike called at each beat. That must not block, and may be called once more after Leave.
func (c *Clock) Follow(partition uint32, strike func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.followers == nil {
		c.followers = map[uint32]func(){}
	}
	c.followers[partition] = strike
	c.Clients.Admit(true)
	if !c.running {
		c.running = true
		go c.run()
	}
}

// Leave undoes Follow. It rouses all clients' readers, since any of them may have calls for the partition.
func (c *Clock) Leave(partition uint32) {
	c.mu.Lock()
	delete(c.followers, partition)
	c.Clients.Admit(len(c.followers) > 0)
	c.mu.Unlock()
	c.Clients.Rouse()
}

// IsFollowedBy tells whether a partition is led here, and makes its entries only at beats.
func (c *Clock) IsFollowedBy(partition uint32) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.followers[partition] != nil
}

// Interval is the present time between beats, and the usual one while the clock stands still.
func (c *Clock) Interval() time.Duration { return Interval + time.Duration(c.Rounds.slower.Load()) }

func (c *Clock) run() {
	var strikes []func()
	c.restart()
	for at := time.Now(); ; {
		interval := c.next(len(strikes))
		c.Rounds.slower.Store(int64(interval - Interval))
		at = at.Add(time.Since(at).Truncate(interval) + interval)
		nap.Sleep(time.Until(at))
		time.Sleep(time.Until(at)) // if the nap was cut short
		c.Clients.Sweep()

		c.mu.Lock()
		strikes = slices.AppendSeq(strikes[:0], maps.Values(c.followers))
		if c.running = len(strikes) > 0; !c.running {
			c.Rounds.slower.Store(0)
		}
		c.mu.Unlock()
		if len(strikes) == 0 {
			return
		}
		c.wakeTogether(strikes)
	}
}
