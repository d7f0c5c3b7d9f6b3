package simulation

import (
	"fmt"
	"runtime/debug"

	"keelson.dev/keelson/internal/core/replica"
)

// The checks, by the names under which they fail.
const (
	durability   = "promise 1, durability"
	linearity    = "promise 2, keys"
	streamOrder  = "promise 3, streams"
	stepsOnce    = "promise 4, steps"
	oneHolder    = "promise 5, jobs"
	oldDisks     = "promise 6, old disks"
	requestsOnce = "requests apply once"
	signalsOnce  = "signals are read once, or undelivered"
	bulksOnce    = "a bulk action treats each run once"
	updatesOnce  = "an update has one outcome, which commits with its writes"
	timers       = "no early timers"
	retention    = "nothing is removed early"
	oneInstant   = "backups are of one instant"
	replaysAgree = "a replay has the digest of each mark"
	bounds       = "limits hold"
	agreement    = "replicas agree"
	progress     = "progress"
	served       = "whatever waits is served"
	protocol     = "expected answers"
)

// Violation is a check that failed.
type Violation struct{ Check, Detail string }

func (v Violation) Error() string { return v.Check + ": " + v.Detail }

// require ends the run unless ok.
func (c *cluster) require(ok bool, check, format string, args ...any) {
	if !ok {
		panic(Violation{check, fmt.Sprintf("at %v, %s", c.Now(), fmt.Sprintf(format, args...))})
	}
}

// runWhile lets time pass for as long as missing names something that is still to come.
func (c *cluster) runWhile(missing func() string) {
	for deadline := c.Now() + patience; missing() != ""; c.Run(replica.TickInterval) {
		c.require(c.Now() < deadline, progress, "still waiting for %s after %v", missing(), patience)
	}
}

// play runs a scenario, and returns the first check that fails.
func (c *cluster) play(scenario func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case Violation:
			err = cause
		default:
			err = Violation{"no panics", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		if err != nil {
			c.describe()
		}
		c.stopAll()
		c.replays.close()
	}()
	scenario()
	return nil
}

// describe ends the story of a failed run with the status of each replica.
func (c *cluster) describe() {
	for _, p := range c.layout.DataPartitions() {
		c.note("partition %v", p)
		for _, id := range idsFrom(1, maxServers) {
			if h := c.replica(id, p.Id); h != nil {
				h.note("%+v", h.partition.Status())
			}
		}
	}
}
