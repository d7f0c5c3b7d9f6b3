package partition

import (
	"time"

	"keelson.dev/keelson/internal/core/view/state"
)

// Thousands of polls may stand in one line, of which an entry takes a few. What is here lets the leader look at only those.

const (
	// A line of up to shortLine polls is put in order for every entry. A longer one waits orderPause for each of its polls.
	shortLine  = 128
	orderPause = 40 * time.Microsecond
)

// supply names the work that a poll is after. Hashes can be made to collide, and one namespace's lack of work must not be taken for another's.
type supply struct {
	topic      state.Topic
	namespace  string
	sourceHash uint64
}

// takers stands for the parked polls of one supply.
type takers struct {
	parked int
	// heldSince is when the window began to hold them all back, or 0. admittedIn is the look at which it last let one through.
	heldSince  time.Duration
	admittedIn uint64
	// The rest is what the look with this number has found.
	look uint64
	// work is what the polls taken so far would not use up.
	work      int
	findsWave bool
	// blocked says that there may be blocked runs, which each worker must see for itself.
	blocked bool
}

func (t *takers) haveNothingLeft() bool { return t.work <= 0 && !t.blocked }

// crowd counts the polls in a parkingLot. The zero value is ready.
type crowd struct {
	bySupply map[supply]*takers
	byBody   map[uint64]int
	// looks numbers the times that a line was searched for polls with work.
	looks uint64
}

func (r *Request) isPoll() bool { return r.limit > 0 }

func (r *Request) supply() supply { return supply{r.topic, r.command.Namespace, r.sourceHash} }

func (c *crowd) add(r *Request) {
	if c.byBody == nil {
		c.bySupply, c.byBody = map[supply]*takers{}, map[uint64]int{}
	}
	c.byBody[r.bodyHash]++
	if r.takers = c.bySupply[r.supply()]; r.takers == nil {
		r.takers = new(takers)
		c.bySupply[r.supply()] = r.takers
		r.parkedIn.supplies++
	}
	r.takers.parked++
}

func (c *crowd) remove(r *Request) {
	if c.byBody[r.bodyHash]--; c.byBody[r.bodyHash] == 0 {
		delete(c.byBody, r.bodyHash)
	}
	if r.takers.parked--; r.takers.parked == 0 {
		delete(c.bySupply, r.supply())
		r.parkedIn.supplies--
	}
}

// mayOrder tells whether a line may be walked to put it in order, and takes it that it then is.
func (l *parkingLot) mayOrder(topic state.Topic, now time.Duration) bool {
	line := l.lines[topic]
	if line == nil || line.len > shortLine && now < line.orderedAt+time.Duration(line.len)*orderPause {
		return false
	}
	line.orderedAt = now
	return true
}
