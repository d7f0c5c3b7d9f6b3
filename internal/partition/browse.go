package partition

import (
	"time"
)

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
	for more := true; more; more = rs.browsing.len() > 0 && !late() {
		r := rs.browsing.first(0)
		if !p.mayAnswer(r, r.answeredBefore) {
			continue
		}
		reply, topic, draft := p.views.Browse(r.query, r.draft, late)
		r.draft = nil
		if draft == nil || rs.browsing.len() >= maxDrafts && !draft.Empty() {
			p.answerOrPark(r, reply, topic, now)
		} else {
			r.draft, r.answeredBefore = draft, rs.answered
			rs.browsing.park(r)
			if p.leader != nil && now-p.leader.proposedAt < busyLeader {
				rs.restUntil = p.host.Mono() + browseSlice
			}
		}
	}
	p.out.flush()
	rs.slicedAt = p.host.Mono()
	return 0
}
