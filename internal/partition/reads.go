package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/replica"
)

// reads are the queries on their way to an answer. A query first waits until the state is new
// enough for its consistency. If the views then have nothing for it yet, it is parked; since the
// state only gets newer, it may be answered whenever it is woken.
type reads struct {
	arrived []*Request
	// confirming counts those that wait for a majority to confirm the leader.
	confirming int
	// early ones are stale reads of an index that has not been applied here.
	early  []*Request
	woken  []*Request
	parked *lot
}

func (p *Partition) admitReads() {
	rs, now := &p.reads, p.host.Mono()
	var linearizable []*Request
	for _, r := range rs.arrived {
		r.deadline = now
		if p.leader != nil {
			p.leader.turns.end(r.query.EndsTurn)
		}
		switch consistency := r.query.Consistency; {
		case rs.confirming+len(linearizable)+len(rs.early) >= parkedRequests,
			r.query.WaitMs > 0 && rs.parked.len() >= parkedRequests:
			p.refuse(r, errOverloaded)
		case r.query.Partition != 0 && r.query.Partition != p.id:
			p.refuse(r, api.Errorf(api.Code_CODE_MOVED, "the read is for partition %d, and came to %d", r.query.Partition, p.id))
		case consistency == api.Consistency_CONSISTENCY_STALE:
			rs.early = append(rs.early, r)
		case p.leader == nil:
			p.refuse(r, errNotLeader)
		case r.query.Turn != api.Turn_TURN_UNSPECIFIED && p.leader.turns.join(r):
		case consistency == api.Consistency_CONSISTENCY_HINT && r.query.MinIndex <= p.Applied():
			// A leader that is behind its caller may have been deposed, and must find out.
			rs.admit(r)
		case p.leader.takeRider(r):
		default:
			linearizable = append(linearizable, r)
		}
	}
	rs.arrived = emptied(rs.arrived)
	if len(linearizable) > 0 {
		p.confirm(linearizable)
	}
}

func (p *Partition) confirm(batch []*Request) {
	p.reads.confirming += len(batch)
	p.Barrier(func(err error) {
		p.reads.confirming -= len(batch)
		for _, r := range batch {
			if err != nil {
				p.refuse(r, errNotLeader)
			} else {
				p.reads.admit(r)
			}
		}
	})
}

// admit moves a query's deadline from its arrival to the end of its wait.
func (rs *reads) admit(r *Request) {
	r.deadline += waitOf(r.query.WaitMs)
	rs.woken = append(rs.woken, r)
}

func (rs *reads) wakeAll() { rs.woken = append(rs.woken, rs.parked.takeAny(every)...) }

func (p *Partition) answerReads() {
	rs, now := &p.reads, p.host.Mono()
	rs.early = slices.DeleteFunc(rs.early, func(r *Request) bool {
		switch {
		case p.Serving() && r.query.MinIndex <= p.Applied():
			rs.admit(r)
		case now-r.deadline >= followerPatience:
			p.out.add(r, &api.Answer{Behind: true})
		default:
			p.ApplyNow()
			return false
		}
		return true
	})
	for r := rs.parked.overdue(now); r != nil; r = rs.parked.overdue(now) {
		rs.woken = append(rs.woken, r)
	}
	room := readBytesPerRound
	for _, r := range rs.woken {
		switch {
		case !p.Serving():
			p.out.add(r, &api.Answer{Behind: true})
		case room <= 0:
			p.refuse(r, errOverloaded)
		default:
			room -= p.answerOrPark(r, now)
		}
	}
	rs.woken = emptied(rs.woken)
}

// patience is how long the reads can do without another look.
func (rs *reads) patience(now time.Duration) time.Duration {
	if len(rs.early) > 0 {
		return replica.TickInterval
	}
	return rs.parked.patience(now)
}

// answerOrPark returns the size of the answer.
func (p *Partition) answerOrPark(r *Request, now time.Duration) int {
	reply, topic := p.views.Query(r.query)
	if r.topic = topic; topic != 0 && now < r.deadline {
		p.reads.parked.park(r)
		return 0
	}
	reply.Busy = r.busy
	encoded := api.Encode(reply)
	p.out.add(r, &api.Answer{Reply: encoded, Index: p.Applied()})
	return len(encoded)
}

// emptied keeps a slice's room, and lets go of what it held.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
