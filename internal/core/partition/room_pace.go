package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// The disks are measured too late to stop a burst, so in a shortage work waits its turn, at a pace that is counted in the bytes
// which it writes. Each kind of work has an account of its own, and waits for no other's debt. So none can keep out another,
// such as the one that would end it.

type account int

const (
	ofDeadlines account = iota
	ofPolls
	ofDeletes // of keys, whose tombstones and changes take room before any comes back
	ofRequests
	// unpaced has what is small and keeps nothing, such as renewals, acks and repeats.
	unpaced
)

// paceLead is how far an account may run ahead of the pace.
const paceLead = 250 * time.Millisecond

// Nothing but the pace holds back what bears a total shortage, so that is slow enough for flushes and compactions to give room back.
const totalSlowdown = 64

// debt is the bytes that had been written beyond the pace at some time.
type debt struct {
	bytes float64
	at    time.Duration
}

// allowedIn is the bytes that the pace allows an account in some time.
func (l *leader) allowedIn(to account, span time.Duration) float64 {
	rate := l.ReserveRate()
	if shortage, _ := l.Shortage(); api.Shortage(shortage) >= api.TotalShortage {
		rate /= totalSlowdown
	}
	if to == ofDeletes {
		rate = max(rate, l.DeleteRate())
	}
	return float64(max(rate, 1)) * span.Seconds()
}

// charge gives bytes back if they are negative. None can be saved up.
func (l *leader) charge(to account, bytes int) {
	if to != unpaced {
		d, now := &l.debts[to], l.host.Mono()
		*d = debt{max(max(d.bytes-l.allowedIn(to, now-d.at), 0)+float64(bytes), 0), now}
	}
}

// shortageFor is the group's, but AheadOfPace for an account that has used up its lead.
func (l *leader) shortageFor(of account) api.Shortage {
	shortage, _ := l.Shortage()
	if shortage != 0 && of != unpaced && l.debts[of].bytes >= l.allowedIn(of, l.host.Mono()-l.debts[of].at+paceLead) {
		return api.AheadOfPace
	}
	return min(api.Shortage(shortage), api.TotalShortage)
}

// accountOf is given the shortage that the request bears.
func (l *leader) accountOf(r *Request, bears api.Shortage) account {
	has := func(kind func(*api.Effect) bool) bool { return slices.ContainsFunc(r.command.GetEffects(), kind) }
	switch {
	case bears == api.AheadOfPace && r.weight <= lightBytes &&
		(!has(isDelete) || r.command.Namespace == api.DirectoryNamespace || l.views.HasAnswer(r.command)):
		return unpaced
	case has(takesWork):
		return ofPolls
	case has(isDelete):
		return ofDeletes
	}
	return ofRequests
}

func isDelete(e *api.Effect) bool  { return e.GetDelete() != nil }
func takesWork(e *api.Effect) bool { return e.GetPop() != nil || e.GetClaim() != nil }

// chargeApplied follows an entry that was made in a shortage. Its parts share what it has written for all of them, such as replies.
func (l *leader) chargeApplied(b *batch, applied *view.Applied) {
	by := &applied.WrittenBy
	parts := [unpaced + 1]int{ofDeadlines: by.Due, ofPolls: by.Polls, ofRequests: by.Relayed}
	all := by.Due + by.Polls + by.Relayed
	for i, bytes := range by.Commands {
		parts[b.commands[i].account] += bytes
		all += bytes
	}
	if !b.paced { // Only chores and deletions have gone on.
		parts[ofDeadlines] = 0
	}
	for to := range unpaced {
		l.charge(to, parts[to]*applied.Written/max(all, 1))
	}
	l.charge(ofPolls, -applied.Freed)
}
