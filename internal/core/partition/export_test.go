package partition

import (
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/storage/store"
)

// Store has the partition's rows.
func (p *Partition) Store() *store.Store { return p.store }

// ViewsWork is the work that the views have done so far, for entries and for queries.
func (p *Partition) ViewsWork() int { return p.views.Work() }

// PollsWalked is how many parked polls the leader has gone past, to find the newest for the jobs of abandoned pops.
func (p *Partition) PollsWalked() int { return p.leader.polls.walked }

// PollsJudged is how many it has gone past to find those that have work.
func (p *Partition) PollsJudged() int { return p.leader.polls.judged }

const ClaimRowsFetched = claimRowsFetched

const EntriesInFlight, SmallEntriesInFlight = entriesInFlight, smallEntriesInFlight

// Skip is what the replica calls once it has taken the rows of a stretch.
func (p *Partition) Skip(term, index uint64, recap []byte) { (*machine)(p).Skip(term, index, recap) }

// WrapViews puts something between the partition and its views.
func (p *Partition) WrapViews(wrap func(view.StateMachine) view.StateMachine) {
	p.views = wrap(p.views)
}
