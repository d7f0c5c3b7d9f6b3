package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/internal/core/view/state"
)

// A worker in the leader's zone saves a round trip between zones on each step. So before a line of polls is given work,
// the near ones are moved to its front. That is only an order: no work is ever kept back for a poll that is not
// there, so whatever the near polls leave goes to the far ones in the same entry.
//
// A pop that waits is a consumer with nothing to do. A claim is not, since a worker parks several and keeps them parked
// however slow it is. But it follows each answer with a new claim, and the time that this takes shows whether it is
// overloaded, paused, out of credit or behind a bad link.
//
// While the window holds claims back, those in front would take all of its room. So each other worker then goes first once in farTurn.
// A window that has room is no reason for that: a few dozen far workers would then take nearly all runs, and share every busy key.

// pollRank orders a line of polls, from the first to be served to the last.
type pollRank int

const (
	// rankPassedOver is that of a worker of rankFar or rankBehind whose turn has come.
	rankPassedOver pollRank = iota
	// rankNear is also that of a poll if it, or the leader, names no zone.
	rankNear
	// rankFar is also that of a near worker that says it is busy, which so takes turns with the far ones.
	rankFar
	// rankBehind is that of a near worker that is late with a claim, or has just been.
	rankBehind
)

// claimant is what the leader knows about the holder of a lease.
type claimant struct {
	// zoned says that both it and the leader name their zones.
	zoned, busy bool
	warmth
	// servedAt is when it was first heard of, or one of its claims last went into an entry.
	servedAt time.Duration
	// answered has the times of the answers that no new claim has followed yet, oldest first.
	answered []time.Duration
	// behindUntil ends the time for which it counts as behind because a claim came late.
	behindUntil time.Duration
}

type leaseOnTopic struct {
	topic state.Topic
	lease uint64
}

// locate is for a poll that has just arrived.
func (l *leader) locate(r *Request) {
	zoned := l.zone != "" && r.command.Zone != ""
	r.far = zoned && r.command.Zone != l.zone
	claim := r.command.Effects[0].GetClaim()
	if claim == nil {
		return
	}
	key, now := leaseOnTopic{r.topic, claim.Lease}, l.host.Mono()
	w := l.claimants[key]
	if w == nil {
		if len(l.claimants) == maxClaimants {
			clear(l.claimants) // Most are of leases that have ended, and the others come back with their next claims.
		}
		w = &claimant{servedAt: now}
		l.claimants[key] = w
	}
	r.worker, w.zoned, w.busy = w, zoned, zoned && claim.Busy
	w.noteClaim(now, l.claimPatience())
	l.noteWarmth(w, claim, now)
}

// claimPatience is how long a near worker may take over its next claim: as long as a commit takes. With replicas in
// several zones that is a little over one round trip between them, which is about what a far worker would add to a step.
// On the beat, a claim may also have lain unread since the last one.
func (l *leader) claimPatience() time.Duration {
	patience := max(l.ration.usual, leastClaimPatience)
	if l.isOnBeat() {
		patience += EntryInterval + l.pacer.slowerBeat
	}
	return patience
}

// noteClaim keeps a worker behind for a while if it was late. One that is short of CPU runs in bursts, and sends all
// of its claims in each. If that made it near again, it would get work just before every stall. The time grows with
// the square of the lateness, because a healthy worker is often late by a little.
func (w *claimant) noteClaim(now, patience time.Duration) {
	if late := w.lateness(now, patience); late > 0 {
		behind := time.Duration(lateFactor * float64(late) * float64(late) / float64(patience))
		w.behindUntil = max(w.behindUntil, now+min(behind, longestBehind))
	}
	w.dropOldest()
}

func (w *claimant) noteAnswer(now time.Duration) {
	if len(w.answered) < maxUnfollowed {
		w.answered = append(w.answered, now)
	}
}

func (w *claimant) dropOldest() {
	if len(w.answered) > 0 {
		w.answered = w.answered[:copy(w.answered, w.answered[1:])]
	}
}

// lateness is by how much an answer has gone without a new claim for longer than patience. An old one is
// forgotten, since both copies of a claim that was sent twice are answered, and only one claim follows.
func (w *claimant) lateness(now, patience time.Duration) time.Duration {
	for len(w.answered) > 0 && now-w.answered[0] > forgetUnfollowed {
		w.dropOldest()
	}
	if len(w.answered) == 0 {
		return 0
	}
	return max(now-w.answered[0]-patience, 0)
}

// isBehind is only ever true of a worker that would otherwise be preferred.
func (w *claimant) isBehind(now, patience time.Duration) bool {
	return (w.zoned || w.isWarm(now)) && (now < w.behindUntil || w.lateness(now, patience) > 0)
}

// sortPolls puts a line in the order of its ranks, and each rank in that of warm.go. Equals keep their order.
func (l *leader) sortPolls(topic state.Topic) {
	now := l.host.Mono()
	someAreWarm := now < l.warmUntil
	if l.zone == "" && !someAreWarm || !l.polls.mayOrder(topic, now) {
		return
	}
	patience, crowded := l.claimPatience(), slices.Contains(l.held, topic)
	rank := func(r *Request) pollRank {
		w := r.worker
		behind := w != nil && !r.far && w.zoned && w.isBehind(now, patience)
		switch {
		case !behind && !r.far && (w == nil || !w.busy):
			return rankNear
		case w != nil && crowded && now-w.servedAt >= farTurn:
			return rankPassedOver
		case behind:
			return rankBehind
		}
		return rankFar
	}
	l.polls.sort(topic, func(r *Request) uint64 {
		place := uint64(rank(r)) << 32
		if someAreWarm && r.worker != nil {
			place |= uint64(r.worker.placeByWarmth(now, patience))
		}
		return place
	})
}
