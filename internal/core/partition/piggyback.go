package partition

import "keelson.dev/keelson/api"

// A message wakes a thread on another node, which costs more than applying a command. So a busy
// leader saves on those that nobody is in a hurry for. An idle one holds nothing back.

// takeRider has the next entry confirm the leader for a read that is willing to wait, in place of a
// round of heartbeats. That entry is made after the read came, and only a leader can commit it.
//
// While the state is outdated, every read rides, since only an entry can bring it the present time.
func (l *leader) takeRider(r *Request, outdated bool) bool {
	rides := outdated || r.query.WaitMs > 0 && l.queue.len > 0 && len(l.riders) < entryRequests
	if rides {
		l.riders = append(l.riders, r)
	}
	return rides
}

// isOutdated tells whether something may have expired since the last applied entry, by whose time queries are judged.
// The leader's own time will not do for them: the next leader's may be earlier, and a key would then come back.
func (l *leader) isOutdated() bool {
	return !l.termBegun || l.untilAgendaDue() <= 0 || l.hasUnloggedSleep()
}

// holdReceipt answers a relay batch. A refusal leaves at once, since it stops the sender's channel. A
// success, the receipt, only lets the sender tidy its outbox, and can wait for others.
func (l *leader) holdReceipt(r *Request, reply []byte) {
	if len(reply) > 0 {
		l.out.add(r, &api.Answer{Reply: reply, Index: l.ShownIndex()})
		return
	}
	r.body, r.arrivals = nil, nil
	r.deadline = l.host.Mono() + receiptDelay
	l.receipts = append(l.receipts, r)
}

// sendReceipts needs no alarm: it holds them only while another entry is on its way.
func (l *leader) sendReceipts() {
	busy := l.queue.len+len(l.inFlight) > 0
	if len(l.receipts) == 0 || busy && l.host.Mono() < l.receipts[0].deadline {
		return
	}
	for _, r := range l.receipts {
		l.out.add(r, &api.Answer{Index: l.ShownIndex()})
	}
	l.receipts = emptied(l.receipts)
}
