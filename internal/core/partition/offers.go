package partition

import (
	"math/rand/v2"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// A consumer of many partitions parks a count at each, and pops when that is answered. Every pop is logged, so a leader tells
// only as many consumers as there are ready jobs. They are drawn by lot. All partitions' lines have much the same order, so in
// that order each would have to pass all the consumers that the others have just made busy.
//
// One that is told may be frozen, full, or busy with a job from elsewhere. So for as long as jobs are ready, the line is on
// offer: whoever declines or is late is replaced, and by ever more others until somebody pops.

const (
	// A consumer is late after offerSlack times as long as pops usually take to be applied, within these bounds.
	offerSlack       = 3
	minOfferPatience = 20 * time.Millisecond
	maxOfferPatience = 250 * time.Millisecond
	// offerMemory is about how many pops that average is over.
	offerMemory = 8
	// One more consumer is told for each that is late, and for every declinesPerExtra that decline, which costs far less time.
	declinesPerExtra = 4
)

// offer belongs to a line whose requests all count the jobs of one queue.
type offer struct {
	// waiting has the line's requests, each at its inOffer.
	waiting []*Request
	told    []notice
	// misses counts in declines, since the last pop.
	misses int
	usual  time.Duration
	// open is set while the line is among reads.onOffer, and lookAt is then its next look.
	open   bool
	lookAt time.Duration
}

// notice is an answer to a count, whose pop has yet to be applied.
type notice struct {
	client clientID
	at     time.Duration
	late   bool
}

// leave is for a request that leaves the line.
func (o *offer) leave(r *Request) {
	last := len(o.waiting) - 1
	o.waiting[r.inOffer], o.waiting[last].inOffer = o.waiting[last], r.inOffer
	o.waiting[last] = nil
	o.waiting = o.waiting[:last]
}

func (o *offer) patience() time.Duration {
	return min(max(offerSlack*o.usual, minOfferPatience), maxOfferPatience)
}

// expected counts the pops that should soon come, and has the line looked at when the first of them is late.
func (o *offer) expected(now time.Duration) (pops int) {
	o.lookAt = now + o.patience()
	for i := range o.told {
		switch n := &o.told[i]; {
		case n.late:
		case now >= n.at+o.patience():
			n.late, o.misses = true, o.misses+declinesPerExtra
		default:
			pops, o.lookAt = pops+1, min(o.lookAt, n.at+o.patience())
		}
	}
	return pops
}

func (o *offer) takeNotice(client clientID) (n notice, found bool) {
	i := slices.IndexFunc(o.told, func(n notice) bool { return n.client == client })
	if i >= 0 {
		n = o.told[i]
		o.told = slices.Delete(o.told, i, i+1)
	}
	return n, i >= 0
}

// offerOn gives nil unless counts, and nothing else, are parked on a topic.
func (rs *reads) offerOn(topic state.Topic) *parkedLine {
	if line := rs.parked.lines[topic]; line != nil && line.offer != nil {
		return line
	}
	return nil
}

// joinOffer follows the parking of a query. Topics can be made to collide, and a line that has become mixed is woken whole.
func (rs *reads) joinOffer(r *Request, foundJobs bool) {
	line := r.parkedIn
	if line == nil { // It was refused.
		return
	}
	if line.len == 1 && r.query.GetDescribeQueue() != nil {
		line.offer = new(offer)
	}
	if o := line.offer; o != nil && !countAlike(line.front.query, r.query) {
		line.offer, foundJobs = nil, o.open
	} else if o != nil {
		r.inOffer, o.waiting = len(o.waiting), append(o.waiting, r)
	}
	if foundJobs {
		rs.wake(r.topic)
	}
}

func countAlike(a, b *api.Query) bool {
	return a.Namespace == b.Namespace && a.GetDescribeQueue().GetQueue() == b.GetDescribeQueue().GetQueue()
}

func (rs *reads) reconsider(line *parkedLine) {
	if line.offer.lookAt = 0; !line.offer.open {
		line.offer.open, rs.onOffer = true, append(rs.onOffer, line)
	}
}

// lineAhead is for a query that has an answer. If it is a count that was not drawn, and others wait, it gives their topic.
func (rs *reads) lineAhead(r *Request) state.Topic {
	if r.query.GetDescribeQueue() == nil || r.told {
		return 0
	}
	if line := rs.offerOn(view.CountTopic(r.query)); line != nil && countAlike(line.front.query, r.query) {
		return line.front.topic
	}
	return 0
}

// noteCount takes any new count as its client's word that it will not pop for an earlier one.
func (rs *reads) noteCount(r *Request) {
	if line := rs.offerOn(view.CountTopic(r.query)); line != nil {
		if n, found := line.offer.takeNotice(r.clientID()); found && !n.late {
			line.offer.misses++
			rs.reconsider(line)
		}
	}
}

// notePop is for a command that has been applied.
func (rs *reads) notePop(r *Request, now time.Duration) {
	if len(rs.onOffer) == 0 || !r.isPop() || r.command.Effects[0].GetPop().Route != "" {
		return
	}
	topic, _ := view.PollTopic(r.command)
	line := rs.offerOn(topic)
	if line == nil {
		return
	}
	o := line.offer
	if n, found := o.takeNotice(r.clientID()); found {
		o.usual += (min(now-n.at, maxOfferPatience) - o.usual) / offerMemory
	}
	o.told, o.misses = slices.DeleteFunc(o.told, func(n notice) bool { return n.late }), 0
	rs.reconsider(line)
}

// makeOffers wakes the counts whose turn has come.
func (p *Partition) makeOffers(now time.Duration) {
	p.reads.onOffer = slices.DeleteFunc(p.reads.onOffer, func(line *parkedLine) bool {
		return line.len == 0 || line.offer == nil || now >= line.offer.lookAt && !p.makeOffer(line, now)
	})
}

// makeOffer tells whether the line stays on offer.
func (p *Partition) makeOffer(line *parkedLine, now time.Duration) bool {
	rs, o := &p.reads, line.offer
	wanted := line.len // Only a leader sees the pops.
	if p.leader != nil && p.Serving() {
		if reply, wait := p.views.Query(line.front.query); wait != 0 {
			o.told, o.misses, o.open = emptied(o.told), 0, false
			return false
		} else if reply.Error == nil {
			expected := o.expected(now)
			wanted = min(int(reply.GetQueue().Ready)+o.misses/declinesPerExtra-expected, line.len)
		}
	}
	othersWait, lots := wanted < line.len, rand.NewPCG(uint64(p.id), uint64(now))
	for range wanted {
		r := o.waiting[lots.Uint64()%uint64(line.len)]
		rs.parked.remove(r)
		r.told, r.busy = true, othersWait
		rs.woken, o.told = append(rs.woken, r), append(o.told, notice{client: r.clientID(), at: now})
	}
	return othersWait
}

// offersPatience is how long the offers can do without another look.
func (rs *reads) offersPatience(now time.Duration) time.Duration {
	wait := api.MaxWait
	for _, line := range rs.onOffer {
		if line.offer != nil {
			wait = min(wait, max(line.offer.lookAt-now, 0))
		}
	}
	return wait
}
