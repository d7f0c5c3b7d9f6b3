package partition

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// A query for many rows, such as a list or a scan, could hold up every write for tens of milliseconds.
// So those stand in line, and between two looks at all its other work the loop gives them one short
// slice of time. Whoever is not done by then keeps a draft of its answer, and goes to the back.

// browsingTopic is the only one of reads.browsing.
const browsingTopic state.Topic = 0

// browse gives the line a slice, if its time has come. It is told how long all other work can wait, and
// returns that for the line too. While that work is urgent, the line gets only its share of the time.
func (p *Partition) browse(wait time.Duration) time.Duration {
	rs, now := &p.reads, p.host.Mono()
	share := (now - rs.slicedAt) / otherWorkPerSlice
	if now < rs.restUntil || wait == 0 && share < browseSlice {
		return min(wait, max(rs.restUntil-now, 0))
	}
	defer p.failOnBadRead()
	end := now + min(max(browseSlice, share), maxBrowseSlice)
	late := func() bool { return p.host.Mono() >= end }
	var last outcome
	p.browseFirst(now, late, &last)
	for rs.browsing.len() > 0 && !late() {
		p.browseFirst(now, late, &last)
	}
	p.out.flush()
	rs.slicedAt = p.host.Mono()
	return 0
}

// browseFirst works on the first query in line, until it is done or late says so. last is the outcome of the one before it.
func (p *Partition) browseFirst(now time.Duration, late func() bool, last *outcome) {
	rs := &p.reads
	r := rs.browsing.takeFirst(browsingTopic)
	if !p.mayAnswer(r, r.answeredBefore) {
		return
	}
	if r.draft == nil && last.suits(r.query) {
		p.answerOrPark(r, last, now)
		return
	}
	if refusal := r.query.CheckFormat(p.viewsFormat); refusal != nil {
		p.refuse(r, refusal)
		return
	}
	var reply *api.Reply
	var topic state.Topic
	var draft view.Draft
	slice := func() { reply, topic, draft = p.views.Browse(r.query, r.draft, late) }
	if r.query.GetRead() == nil && r.query.GetHistory() == nil {
		slice() // A list learns of its rows one by one, so it would begin again for each.
	} else if !p.attempt(r, slice) {
		rs.fetching = append(rs.fetching, r)
		return
	}
	if draft == nil || rs.browsing.len() >= maxDrafts && !draft.Empty() {
		*last = outcome{reply: reply, topic: topic}
		if r.draft == nil && draft == nil { // A draft moves its query on.
			last.query = r.query
		}
		r.draft = nil
		p.answerOrPark(r, last, now)
		return
	}
	r.draft, r.answeredBefore = draft, rs.answered
	rs.browsing.park(r)
	if p.leader != nil && now-p.leader.pacer.lastAt < busyLeader {
		rs.restUntil = p.host.Mono() + browseSlice
	}
}
