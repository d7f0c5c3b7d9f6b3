package partition

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// A run's first step usually begins by reading a key of the run's own route, which lies in this partition. A claim can
// name such keys by patterns, and the leader then sends their values with the runs. That spares the step a round trip.
// Nothing here is needed for a right answer: the values are hints like all of a step's reads, and the log judges them.
// The right to claim in a namespace includes the right to read its keys, and to take turns on them.

// prefetch adds to the result of a claim the keys that it asks for. The entry at index has just been applied.
func (l *leader) prefetch(claim *Request, claimed *api.ClaimResult, keys view.KeyReader, index uint64) {
	patterns := claim.command.Effects[0].GetClaim().GetPrefetch()
	if len(patterns) == 0 || claim.withdrawn {
		return
	}
	claimed.Index, claimed.Partition = index, l.id
	namespace := strings.Clone(claim.command.Namespace) // It may be kept with a turn, and lies in a large buffer.
	if l.prefetched.index != index {
		l.prefetched.index, l.prefetched.work = index, 0
	}
	now := l.host.Mono()
	for _, run := range claimed.Runs {
		// Such a run may wait for long before its first step begins.
		if run.Probation != nil || len(run.OpenSteps) > 0 {
			continue
		}
		tried, hasTurn := 0, false
		for _, pattern := range patterns {
			if l.prefetched.work > prefetchWork {
				return
			}
			if pattern.Workflow != run.Workflow || pattern.First != run.First || tried == api.MaxPrefetchedKeys {
				continue
			}
			tried++
			var found *api.Prefetched
			workBefore := l.views.Work()
			switch name := (keyName{namespace, pattern.KeyOf(run.Hold.RunId)}); {
			case name.key == "":
			case pattern.Swaps && !hasTurn: // A command can end only one turn.
				found, hasTurn = l.turns.lend(claim, name, keys, now), true
			case l.turns.busy[name] == nil: // The stored value of a busy key would only lead to a conflict.
				if kv := keys.Get(name.key); kv != nil && len(kv.Value) <= api.MaxPrefetchedBytes {
					found = &api.Prefetched{Key: kv}
				}
			}
			if found != nil {
				run.Prefetched = append(run.Prefetched, found)
			}
			l.prefetched.work += l.views.Work() - workBefore + found.SizeVT()
		}
	}
}

// favorite is a lease that is given runs for the moment, ahead of the claims that have waited longer.
//
// To pass a turn from one worker to another takes a round trip, while a worker passes it among its own runs at once. If
// each entry's runs went to the next worker in line, a busy key would spend all of its time in travel. So while runs often
// meet on keys, a worker that is given runs stays first in line for favoriteTime. That also limits the workers that want
// a key of another partition at any one time. No run is kept back for a favorite. If it has no claim parked, the next in
// line takes the run and becomes a favorite too, so there are as few as can keep up.
type favorite struct {
	leaseOnTopic
	until time.Duration
	// placed is set once its claims have been put first.
	placed bool
}

func (f favorite) hasSent(r *Request) bool {
	return r.topic == f.topic && r.lease == f.lease
}

// putFavoritesFirst has the oldest favorite first of all. It puts last one whose time is over, which would otherwise be chosen again.
func (l *leader) putFavoritesFirst() {
	if len(l.favorites) == 0 {
		return
	}
	now := l.host.Mono()
	for i, f := range slices.Backward(l.favorites) {
		// In a long line, advanceFavorite does this between the first time and the last.
		if line := l.polls.lines[f.topic]; line != nil && (line.len <= shortLine || !f.placed || now >= f.until) {
			l.polls.moveToFront(f.topic, func(r *Request) bool { return f.hasSent(r) == (now < f.until) })
		}
		l.favorites[i].placed = true
	}
	l.favorites = slices.DeleteFunc(l.favorites, func(f favorite) bool { return now >= f.until })
}

// advanceFavorite puts a claim that has just been parked in a long line first, if it is a favorite's.
func (l *leader) advanceFavorite(r *Request) {
	if line := r.parkedIn; line != nil && line.len > shortLine && slices.ContainsFunc(l.favorites, func(f favorite) bool { return f.hasSent(r) }) {
		line.remove(r)
		line.pushFront(r)
	}
}

// chooseFavorites is given the polls of a new entry.
func (l *leader) chooseFavorites(polls []*Request) {
	if len(polls) == 0 || max(l.turns.meetings, l.turns.lastMeetings) < meetingsForFavorites {
		return
	}
	for _, r := range polls {
		claim := r.command.Effects[0].GetClaim()
		if len(l.favorites) < maxFavorites && slices.ContainsFunc(claim.GetPrefetch(), (*api.Prefetch).GetSwaps) &&
			!slices.ContainsFunc(l.favorites, func(f favorite) bool { return f.hasSent(r) }) {
			l.favorites = append(l.favorites, favorite{leaseOnTopic: leaseOnTopic{r.topic, claim.Lease}, until: l.host.Mono() + favoriteTime})
		}
	}
}
