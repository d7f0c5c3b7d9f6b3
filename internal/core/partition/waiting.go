package partition

import "keelson.dev/keelson/api"

// Requests that wait can stay for half a minute, so whoever came first could keep everybody else out for as long.
// Instead, when there is no room for another, a client with more than an equal share loses its newest one.

// clientID names one client's connection to one gateway.
type clientID struct {
	gateway Caller
	number  uint64
}

// shares counts what each client has in a parkingLot.
type shares struct {
	bytes    int
	byClient map[clientID]share
	// clients are those of byClient, in an order that a simulation can repeat.
	clients []clientID
	// heavy is the place of the last one that was found to have more than its share, and probably still has.
	heavy int
}

// share is a list of one client's requests, which is linked through their fields older and newer.
type share struct {
	bytes  int
	newest *Request
	place  int // in clients
}

func (r *Request) clientID() clientID { return clientID{r.caller, r.client} }

// waitingWeight is what a request counts for while it waits. Its bytes count many times, since they also
// take up room in a gateway's route, which must be left for the writes that it is waiting for.
func waitingWeight(bytes, fields int) int {
	return max(waitingRequestBytes, 8*bytes, 2*fields*api.FieldBytes)
}

func (s *shares) add(r *Request) {
	own := s.byClient[r.clientID()]
	if r.older = own.newest; r.older != nil {
		r.older.newer = r
	} else {
		own.place, s.clients = len(s.clients), append(s.clients, r.clientID())
	}
	s.byClient[r.clientID()] = share{own.bytes + r.waitingWeight, r, own.place}
	s.bytes += r.waitingWeight
}

func (s *shares) remove(r *Request) {
	own := s.byClient[r.clientID()]
	if r.older != nil {
		r.older.newer = r.newer
	}
	if r.newer != nil {
		r.newer.older = r.older
	} else {
		own.newest = r.older
	}
	r.older, r.newer = nil, nil
	own.bytes -= r.waitingWeight
	s.bytes -= r.waitingWeight
	if own.newest == nil {
		delete(s.byClient, r.clientID())
		s.vacate(own.place)
	} else {
		s.byClient[r.clientID()] = own
	}
}

func (s *shares) vacate(place int) {
	last := len(s.clients) - 1
	if client := s.clients[last]; place < last {
		moved := s.byClient[client]
		moved.place = place
		s.clients[place], s.byClient[client] = client, moved
	}
	s.clients[last], s.clients = clientID{}, s.clients[:last]
}

// loser is the request that must go to make room for r. That is r itself, unless its client would stay below an equal share.
func (s *shares) loser(r *Request) *Request {
	own, known := s.byClient[r.clientID()]
	clients := len(s.byClient)
	if !known {
		clients++
	}
	equal := s.bytes / clients
	if own.bytes+r.waitingWeight > equal {
		return r
	}
	for ; ; s.heavy++ { // Since r's client has less than an equal share, another has more.
		s.heavy %= len(s.clients)
		if theirs := s.byClient[s.clients[s.heavy]]; theirs.bytes > equal {
			return theirs.newest
		}
	}
}

var errTooManyWaiting = api.Errorf(api.Code_CODE_OVERLOADED,
	"the partition has no room for more requests that wait, and this client has its share of them: try again")

// parkWithinLimit parks a read or a poll, and refuses whatever there is then no room for.
func (p *Partition) parkWithinLimit(lot *parkingLot, r *Request) {
	others := p.WaitingBytes() - lot.shares.bytes
	limit := min(max(p.waitingLimit-others, minWaitingBytes), maxWaitingBytes)
	for lot.shares.bytes+r.waitingWeight > limit {
		loser := lot.shares.loser(r)
		p.refuse(loser, errTooManyWaiting)
		if loser == r {
			return
		}
		lot.remove(loser)
	}
	lot.park(r)
}

// WaitingBytes is what the parked reads and polls count for.
func (p *Partition) WaitingBytes() int {
	if p.leader == nil {
		return p.reads.parked.shares.bytes
	}
	return p.reads.parked.shares.bytes + p.leader.polls.shares.bytes
}

// LimitWaiting bounds WaitingBytes from now on, so that all of a node's partitions can keep to one budget.
func (p *Partition) LimitWaiting(bytes int) { p.waitingLimit = bytes }

// QueuedBytes is about what the commands take that wait for an entry.
func (p *Partition) QueuedBytes() int {
	if p.leader == nil {
		return 0
	}
	return p.leader.queue.memory() + p.leader.intake.memory()
}

// LimitQueue is LimitWaiting for QueuedBytes.
func (p *Partition) LimitQueue(bytes int) { p.queueLimit = bytes }
