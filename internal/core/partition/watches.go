package partition

import (
	"math/rand/v2"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/state"
)

// A watch is woken only by the changes that it is for: see state.Watches.

const (
	// What no watch here is for is forgotten every forgetUnwatched, and once there is spareWatched more of it than of reads that wait.
	forgetUnwatched = api.MaxWait
	spareWatched    = 1024
)

// tendWatches keeps what is known of watched keys within the bounds of the requests that wait.
func (p *Partition) tendWatches(now time.Duration) {
	rs := &p.reads
	if now >= rs.forgetAt || rs.watches.Len() > 2*(rs.parked.len()+rs.browsing.len()+len(rs.woken))+spareWatched {
		rs.watches.KeepOnly(rs.awaited())
		rs.forgetAt = now + forgetUnwatched
	}
	if untold := p.untold(); untold != rs.untold {
		rs.untold = untold
		rs.woken = append(rs.woken, rs.parked.takeAny(func(r *Request) bool { return r.query.GetChanges() != nil })...)
	}
}

// awaited tells whether a watch is parked on a topic, or stands in line and will be.
func (rs *reads) awaited() func(state.Topic) bool {
	inLine := map[state.Topic]bool{}
	for _, r := range slices.Concat(rs.woken, rs.browsing.byDeadline) {
		if changes := r.query.GetChanges(); changes != nil {
			inLine[kv.WatchTopic(r.query.Namespace, changes)] = true
		}
	}
	return func(topic state.Topic) bool { return inLine[topic] || rs.parked.has(topic) }
}

func (p *Partition) untold() time.Duration {
	return time.Duration(kv.UntoldMs(p.views.Config().GetSettings())) * time.Millisecond
}

// wakeWatches follows an entry, or a stretch of them.
func (rs *reads) wakeWatches() {
	for _, topic := range rs.watches.TakeWoken() {
		rs.wake(topic)
	}
}

// nextLook is when a watch that has found nothing looks again. Its client would resume from the position that it came with, so once
// that is not the present one, it must be told within kv.UntoldMs of the last look at which it still was.
// The times are scattered, or watches that began together would all come back together for ever.
func (r *Request) nextLook(now, untold time.Duration) time.Duration {
	if r.query.GetChanges().GetAfter() != r.watchedFrom {
		r.waitsUntil = min(r.waitsUntil, r.deadline)
	}
	scatter := rand.NewPCG(r.tag, uint64(r.topic)).Uint64() % uint64(untold/2+1)
	return min(r.waitsUntil, now+untold-time.Duration(scatter))
}

// owesPosition is nextLook for a watch that may not be parked. A refusal tells no position, so once in each untold it is answered instead.
func (rs *reads) owesPosition(r *Request, found *api.ChangesResult, now time.Duration) bool {
	if !r.surplus || found == nil {
		return false
	}
	if now >= rs.recentUntil {
		rs.recentPosition, rs.recentUntil = found.Position, now+rs.untold
	}
	return r.watchedFrom < min(rs.recentPosition, found.Position)
}
