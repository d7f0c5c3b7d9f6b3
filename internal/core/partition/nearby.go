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

// zonedWorker is what the leader knows about the holder of a lease who names its zone.
type zonedWorker struct {
	busy bool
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
	if l.zone == "" || r.command.Zone == "" {
		return
	}
	r.far = r.command.Zone != l.zone
	claim := r.command.Effects[0].GetClaim()
	if claim == nil {
		return
	}
	key := leaseOnTopic{r.topic, claim.Lease}
	w := l.zonedWorkers[key]
	if w == nil {
		if len(l.zonedWorkers) == maxZonedWorkers {
			clear(l.zonedWorkers) // Most are of leases that have ended, and the others come back with their next claims.
		}
		w = &zonedWorker{servedAt: l.host.Mono()}
		l.zonedWorkers[key] = w
	}
	r.worker, w.busy = w, claim.Busy
	w.noteClaim(l.host.Mono(), l.claimPatience())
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
func (w *zonedWorker) noteClaim(now, patience time.Duration) {
	if late := w.lateness(now, patience); late > 0 {
		behind := time.Duration(lateFactor * float64(late) * float64(late) / float64(patience))
		w.behindUntil = max(w.behindUntil, now+min(behind, longestBehind))
	}
	w.dropOldest()
}

func (w *zonedWorker) noteAnswer(now time.Duration) {
	if len(w.answered) < maxUnfollowed {
		w.answered = append(w.answered, now)
	}
}

func (w *zonedWorker) dropOldest() {
	if len(w.answered) > 0 {
		w.answered = w.answered[:copy(w.answered, w.answered[1:])]
	}
}

// lateness is by how much an answer has gone without a new claim for longer than patience. An old one is
// forgotten, since both copies of a claim that was sent twice are answered, and only one claim follows.
func (w *zonedWorker) lateness(now, patience time.Duration) time.Duration {
	for len(w.answered) > 0 && now-w.answered[0] > forgetUnfollowed {
		w.dropOldest()
	}
	if len(w.answered) == 0 {
		return 0
	}
	return max(now-w.answered[0]-patience, 0)
}

// sortPolls puts a line in the order of its ranks, and keeps the order within each.
func (l *leader) sortPolls(topic state.Topic) {
	if l.zone == "" || !l.polls.mayOrder(topic, l.host.Mono()) {
		return
	}
	now, patience, crowded := l.host.Mono(), l.claimPatience(), slices.Contains(l.held, topic)
	rank := func(r *Request) pollRank {
		w := r.worker
		behind := w != nil && !r.far && (now < w.behindUntil || w.lateness(now, patience) > 0)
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
	l.polls.moveToFront(topic, func(r *Request) bool { return rank(r) <= rankFar })
	l.polls.moveToFront(topic, func(r *Request) bool { return rank(r) <= rankNear })
	if crowded {
		l.polls.moveToFront(topic, func(r *Request) bool { return rank(r) == rankPassedOver })
	}
}
