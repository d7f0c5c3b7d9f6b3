package hosting

import (
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

// Rows have a connection of their own, but not a network of their own: where their packets queue or are dropped, so are the log's.
// journal/bugs/rows-under-test.md has the numbers.
const (
	// A path is crowded while its round trip is longer than its best by maxQueueing, and by a quarter.
	maxQueueing = 10 * time.Millisecond
	// It is narrow once crowdedLead more stretches have found it crowded than not. A long queue counts several times, but one look never decides.
	crowdedLead = 6
	// Its lane then rests, for twice as long each time that the next try soon ends the same way.
	minNarrowRest, maxNarrowRest = 10 * time.Second, 320 * time.Second
)

// narrowness judges the path of one lane.
type narrowness struct {
	resent  uint32
	crowded int
	// rest is the length of the last, and restEnds its end.
	rest, restEnds time.Duration
}

// restFor is called before each stretch, and gives 0 if that may be sent.
func (n *narrowness) restFor(now time.Duration, path transport.Path) time.Duration {
	if times := int((path.RoundTrip - path.BestRoundTrip) / max(maxQueueing, path.BestRoundTrip/4)); times > 0 || path.Resent > n.resent {
		n.crowded += min(max(times, 1), crowdedLead/2)
	} else {
		n.crowded = max(n.crowded-1, 0)
	}
	if n.resent = path.Resent; n.crowded < crowdedLead {
		return 0
	}
	if n.rest = min(2*n.rest, maxNarrowRest); n.rest == 0 || now-n.restEnds > 3*minNarrowRest {
		n.rest = minNarrowRest
	}
	n.crowded, n.restEnds = 0, now+n.rest
	return n.rest
}
