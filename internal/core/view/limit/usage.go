package limit

import (
	"bytes"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// ListUsage lists the gates of some slots.
func ListUsage(tx *state.Tx, slots state.Slots, q *api.ListUsage) *api.ListUsageResult {
	prefix := state.Key((&api.LimitScope{Queue: q.Queue, Workflow: q.Workflow}).AppendPrefix(tx.Key(Gates)))
	from := scopeKey(tx, Gates, q.After).End()
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	result := &api.ListUsageResult{After: q.After}
	page := tx.Page(q.Limit)
	for key := range tx.Browse(from, prefix.End()) {
		usage := gateAt(tx, key).usage()
		wanted := slots.Has(key.Slot()) && (usage.Held > 0 || usage.Active > 0 && !q.Held)
		if !page.Consider(wanted, usage.SizeVT()) {
			break
		}
		result.After = usage.Limit.Scope
		if wanted {
			result.Usages = append(result.Usages, usage)
		}
	}
	result.More = page.Cut()
	if !result.More {
		result.After = nil
	}
	return result
}

func (g *gate) usage() *api.Usage {
	usage := &api.Usage{Limit: shownLimit(g.tx, g.Scope), Active: uint64(g.Out + g.Unheard), Held: uint64(g.line().Len(g.tx))}
	switch {
	case usage.Held == 0:
	case g.concurrency > 0 && g.Out+g.Unheard >= g.concurrency:
		usage.Cause = api.Usage_CAUSE_CONCURRENCY
	case g.freeTokens() <= 0:
		usage.Cause = api.Usage_CAUSE_RATE
	}
	return usage
}
