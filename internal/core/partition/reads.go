package partition

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// reads are the queries on their way to an answer. A query first waits until the state is new
// enough for its consistency. If the views then have nothing for it yet, it is parked; since the
// state only gets newer, it may be answered whenever it is woken.
//
// A query for one row is answered at once, since a step may be waiting for it. One for many rows
// stands in line (browse.go).
type reads struct {
	arrived []*Request
	// confirming counts those that wait for a majority to confirm the leader.
	confirming int
	// early ones are stale reads of an index that has not been applied here.
	early  []*Request
	woken  []*Request
	parked *parkingLot
	// fetching ones wait for the disk (attempt.go).
	fetching fetching
	// onOffer are the lines of counts that may have ready jobs (offers.go).
	onOffer []*parkedLine
	// These are for watches (watches.go). untold is as of the last look at the settings.
	watches          state.Watches
	forgetAt, untold time.Duration
	// recentPosition was the present one less than untold before recentUntil.
	recentPosition uint64
	recentUntil    time.Duration

	// browsing is that line: a parkingLot with one topic.
	browsing *parkingLot
	// slicedAt is when the line was last served, or found empty.
	slicedAt time.Duration
	// restUntil is set by a busy leader in the middle of a page. A loop that never sleeps keeps a thread
	// from the log and the connections.
	restUntil time.Duration
	// answered counts the bytes of all answers.
	answered int
	// A round answers all that are woken. One that reads a lot is spread over several turns of the loop, so that it holds
	// up no writes, and midRound is then set. roundBegan is answered as it was at the beginning of the round.
	midRound   bool
	roundBegan int
	// lastLarge has, for the namespaces that have lately had a large answer, what answered was after that.
	lastLarge map[string]int
}

// admitReads sends each new query the way that its consistency calls for.
func (p *Partition) admitReads() {
	defer p.failOnBadRead()
	rs, now := &p.reads, p.host.Mono()
	var linearizable []*Request
	waiting := rs.browsing.len() + len(rs.fetching)
	if rs.midRound {
		waiting += len(rs.woken)
	}
	outdated := false
	if l := p.leader; l != nil && len(rs.arrived) > 0 {
		outdated, waiting = l.isOutdated(), waiting+len(l.riders)
	}
	for _, r := range rs.arrived {
		r.since = now
		if p.leader != nil {
			p.leader.turns.end(r.query.Namespace, r.query.EndsTurn)
		}
		switch consistency := r.query.Consistency; {
		case rs.confirming+len(linearizable)+len(rs.early)+waiting >= parkedRequests:
			p.refuse(r, errOverloaded)
		case r.query.Partition != 0 && r.query.Partition != p.id:
			p.refuse(r, api.Errorf(api.Code_CODE_MOVED, "the read is for partition %d, and came to %d", r.query.Partition, p.id))
		case consistency == api.Consistency_CONSISTENCY_STALE:
			rs.early = append(rs.early, r)
		case p.leader == nil:
			p.refuse(r, errNotLeader)
		case r.query.Turn != api.Turn_TURN_UNSPECIFIED && p.leader.turns.join(r):
			// It is answered in its turn.
		case consistency == api.Consistency_CONSISTENCY_HINT && r.query.MinIndex <= p.ShownIndex():
			// A leader that is behind its caller may have been deposed, and must find out.
			rs.admit(r)
		case p.leader.takeRider(r, outdated):
			waiting++ // The next entry confirms the leader for it.
		default:
			linearizable = append(linearizable, r)
		}
	}
	rs.arrived = emptied(rs.arrived)
	if len(linearizable) > 0 {
		p.confirm(linearizable)
	}
}

// confirm admits queries once a majority has said that this replica still leads.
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

// admit is for a query for which the state is new enough.
func (rs *reads) admit(r *Request) {
	r.deadline, r.watchedFrom = r.since+waitOf(r.query.WaitMs), r.query.GetChanges().GetAfter()
	r.waitsUntil, rs.woken = r.deadline, append(rs.woken, r)
	if r.query.GetDescribeQueue() != nil {
		rs.noteCount(r)
	}
}

func (rs *reads) wake(topic state.Topic) {
	if line := rs.offerOn(topic); line != nil {
		rs.reconsider(line)
	} else {
		rs.woken = rs.parked.take(rs.woken, topic, every)
	}
}

func (rs *reads) wakeAll() { rs.woken = append(rs.woken, rs.parked.takeAny(every)...) }

// admitEarly looks again at the stale reads that the state was too old for.
func (p *Partition) admitEarly(now time.Duration) {
	rs := &p.reads
	rs.early = slices.DeleteFunc(rs.early, func(r *Request) bool {
		switch {
		case p.AnswersReads() && r.query.MinIndex <= p.ShownIndex():
			rs.admit(r)
		case now-r.since >= followerPatience, p.Serving() && !p.AnswersReads(): // Catching up would not mend the latter.
			p.out.add(r, &api.Answer{Behind: true})
		default:
			p.ApplyNow()
			return false
		}
		return true
	})
}

func (p *Partition) answerReads() {
	rs, now := &p.reads, p.host.Mono()
	p.admitEarly(now)
	p.tendWatches(now)
	p.makeOffers(now)
	rs.woken = rs.fetching.takeFetched(rs.woken)
	if len(rs.fetching) > 0 && !p.Serving() { // They are sent elsewhere.
		rs.woken, rs.fetching = append(rs.woken, rs.fetching...), nil
	}
	for r := rs.parked.takeOverdue(now); r != nil; r = rs.parked.takeOverdue(now) {
		rs.woken = append(rs.woken, r)
	}
	if rs.browsing.len() == 0 {
		rs.slicedAt = now
	}
	if !rs.midRound {
		rs.roundBegan = rs.answered
	}
	answeredBefore, workBefore := rs.roundBegan, p.views.Work()
	for i := 0; i < len(rs.woken); i++ { // To park one may wake others.
		r := rs.woken[i]
		if p.views.Work()-workBefore > state.PhaseWork {
			rs.woken = slices.Delete(rs.woken, 0, i)
			rs.midRound = true
			return
		}
		switch {
		case view.Browses(r.query):
			r.topic, r.answeredBefore = browsingTopic, answeredBefore
			rs.browsing.park(r)
		case p.mayAnswer(r, answeredBefore):
			p.answerQuery(r, now)
		}
	}
	rs.woken, rs.midRound = emptied(rs.woken), false
}

func (p *Partition) answerQuery(r *Request, now time.Duration) {
	var reply *api.Reply
	var topic state.Topic
	if p.attempt(r, func() { reply, topic = p.views.Query(r.query) }) {
		p.answerOrPark(r, &outcome{reply: reply, topic: topic}, now)
	} else {
		p.reads.fetching = append(p.reads.fetching, r)
	}
}

// patience is how long the reads can do without another look.
func (rs *reads) patience(now time.Duration) time.Duration {
	if len(rs.early) > 0 {
		return min(replica.TickInterval, rs.offersPatience(now))
	}
	return min(rs.parked.patience(now), rs.offersPatience(now))
}

// mayAnswer turns a query away if the replica cannot serve, or if too many bytes have been answered
// since reads.answered stood at answeredBefore. A namespace that has had no large answer since then may go on
// to twice as many, so that one namespace's large reads do not keep out all others.
func (p *Partition) mayAnswer(r *Request, answeredBefore int) bool {
	switch answered := p.reads.answered - answeredBefore; {
	case !p.Serving():
		p.out.add(r, &api.Answer{Behind: true})
	case answered >= 2*readBytesPerRound, answered >= readBytesPerRound && p.reads.lastLarge[r.query.Namespace] > answeredBefore:
		p.refuse(r, errOverloaded)
	default:
		return true
	}
	return false
}

func (p *Partition) answerOrPark(r *Request, o *outcome, now time.Duration) {
	if r.topic = o.topic; r.topic == 0 && o.reply.Error == nil && !r.surplus {
		r.topic = p.reads.lineAhead(r)
	}
	if r.query.GetChanges() != nil {
		r.deadline = r.nextLook(now, p.reads.untold)
	}
	if r.topic != 0 && now < r.deadline && !p.reads.owesPosition(r, o.reply.GetChanges(), now) {
		if r.surplus {
			p.refuse(r, errTooManyWaiting)
			return
		}
		r.told, r.busy = false, false
		p.parkWithinLimit(p.reads.parked, r)
		p.reads.joinOffer(r, o.topic == 0)
		return
	}
	if o.encoded == nil {
		o.reply.Busy = r.busy
		if run := o.reply.GetRun(); run != nil && p.leader != nil {
			p.leader.describeRoom(r.query.Namespace, run)
		}
		if r.hidesLeases {
			o.reply.HideLeases()
		}
		size := o.reply.SizeVT()
		if size > keptReplyBytes && p.replyRoom != nil {
			if !p.replyRoom.Take(size) {
				p.refuse(r, errNoRoomForRead)
				p.letGo(size)
				*o = outcome{} // No other query may share what was let go.
				return
			}
			// The room is held only while the reply is made and handed over, so a disk that hangs keeps none.
			defer p.replyRoom.Give(size)
			defer p.out.flush()
		}
		o.encoded = api.EncodeSized(o.reply, size)
	}
	p.out.add(r, &api.Answer{Reply: o.encoded, Index: p.ShownIndex()})
	p.reads.countAnswer(r.query.Namespace, len(o.encoded))
	p.letGo(len(o.encoded))
}

// letGo frees the rows of the last reply, if that was large.
func (p *Partition) letGo(replyBytes int) {
	if views, ok := p.views.(*view.Machine); ok && replyBytes > keptReplyBytes {
		views.LetGo(replyBytes)
	}
}

// keptReplyBytes is the size up to which the rows of a partition's last reply may stay in memory.
const keptReplyBytes = 32 << 10

func (rs *reads) countAnswer(namespace string, bytes int) {
	if rs.answered += bytes; bytes <= lightBytes {
		return
	}
	if rs.lastLarge == nil || len(rs.lastLarge) >= largeReaders {
		rs.lastLarge = map[string]int{}
	}
	rs.lastLarge[strings.Clone(namespace)] = rs.answered
}

// emptied keeps a slice's room, and lets go of what it held.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
