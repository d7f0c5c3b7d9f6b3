package partition

import (
	"maps"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Each worker comes by one more partition every second, which is how it finds those that have lost their workers. A thousand
// workers would so keep every group awake, and fill it with leases. The leader therefore turns most visitors away itself while a crowd
// of their crew has claims parked here, and so would take any run at once. The answer changes nothing, so a wrong one, as of a deposed
// leader, only leaves the partition to the next visitor. journal/design/many-partitions.md has the measurements.

const (
	// crowdSize workers take up a burst, while more come by.
	crowdSize = 8
	// A crowd gets a new member every busyVisitorEvery, so that work spreads. If so many hold no run, and none is warm,
	// it gets one only every idleVisitorEvery.
	busyVisitorEvery, idleVisitorEvery = time.Second, 30 * time.Second
	// While runs are blocked, one more comes in every busyVisitorEvery, if its code has not had that chance within newCodeEvery.
	newCodeEvery = 5 * time.Minute
	// maxClaimsSeen bounds the search for a crew. One that is not found is left to the log.
	maxClaimsSeen = 256
)

type crewName struct {
	namespace string
	crew      uint64
}

// declineLease answers the opening of a lease that neither the worker nor the partition needs.
func (l *leader) declineLease(r *Request) bool {
	if r.command == nil || len(r.command.Effects) != 1 {
		return false
	}
	renew := r.command.Effects[0].GetRenew()
	if renew == nil || renew.Lease != 0 || !renew.Visit && !renew.Spare {
		return false
	}
	crew := crewName{r.command.Namespace, renew.Crew}
	claiming, idle := l.countCrew(crew)
	if renew.Spare && claiming < api.CrewSize ||
		!renew.Spare && (claiming < crowdSize || l.letsVisitorIn(crew, idle) || l.letsNewCodeIn(crew.namespace, renew)) || l.views.HasAnswer(r.command) {
		return false
	}
	config := l.views.Config()
	declined := &api.Result{Kind: &api.Result_Renew{Renew: &api.RenewResult{Slot: config.Slot, SlotEnd: config.SlotEnd}}}
	l.out.add(r, &api.Answer{Reply: api.Encode(&api.Reply{Results: []*api.Result{declined}})})
	return true
}

// countCrew counts the leases that have a claim parked, and those of them that hold no run, until the second are a crowd.
func (l *leader) countCrew(of crewName) (claiming, idle int) {
	seen := make([]uint64, 0, 2*crowdSize)
	claim := l.polls.lines[state.WorkTopic(of.namespace)].first()
	for left := maxClaimsSeen; claim != nil && left > 0 && idle < crowdSize; claim, left = claim.behind, left-1 {
		if slices.Contains(seen, claim.lease) {
			continue
		}
		seen = append(seen, claim.lease)
		belongs, dozes := l.views.InCrew(of.namespace, claim.lease, of.crew)
		if belongs {
			claiming++
		}
		if belongs && dozes {
			idle++
		}
	}
	return claiming, idle
}

// letsVisitorIn is for a crowd, of which so many are idle.
func (l *leader) letsVisitorIn(crew crewName, idle int) bool {
	now, every := l.host.Mono(), busyVisitorEvery
	if idle >= crowdSize && now >= l.warmUntil {
		every = idleVisitorEvery
	}
	if last, had := l.lastVisitor[crew]; had && now < last+every {
		return false
	}
	if l.lastVisitor == nil {
		l.lastVisitor = map[crewName]time.Duration{}
	}
	maps.DeleteFunc(l.lastVisitor, func(_ crewName, at time.Duration) bool { return at+idleVisitorEvery <= now })
	crew.namespace = strings.Clone(crew.namespace) // It lies in the request's buffer.
	l.lastVisitor[crew] = now
	return true
}

// letsNewCodeIn is for a visitor that would be turned away. Each worker has its own id of its code, so those that fail get their chance too.
func (l *leader) letsNewCodeIn(namespace string, renew *api.Renew) bool {
	now := l.host.Mono()
	if at, had := l.newCode[renew.CodeId]; had && now < at+newCodeEvery || now < l.nextNewCode || !l.views.HasBlocked(namespace, renew.Workflows) {
		return false
	}
	if l.newCode == nil {
		l.newCode = map[uint64]time.Duration{}
	}
	maps.DeleteFunc(l.newCode, func(_ uint64, at time.Duration) bool { return at+newCodeEvery <= now })
	l.newCode[renew.CodeId], l.nextNewCode = now, now+busyVisitorEvery
	return true
}
