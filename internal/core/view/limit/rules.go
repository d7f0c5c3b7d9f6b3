package limit

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Set begins a change, in the partition that has slot 0.
func Set(tx *state.Tx, change *api.Limit) (*api.SetLimitResult, *api.Error) {
	old := new(viewpb.Rule)
	tx.Load(ruleKey(tx, change.Scope), old)
	l, err := change.Over(old.Limit)
	if err != nil {
		return nil, err
	}
	// By the time, it rises even if this partition has been recovered without its last entries.
	version := max(versionOf(tx)+1, uint64(tx.Now))
	applyChange(tx, &viewpb.Rule{Limit: l, Version: version})
	return &api.SetLimitResult{Version: version}, nil
}

// applyChange stores a rule, and passes it on to the partition with the next slots. So all apply the same changes
// in the same order, and the new half of a split has either inherited one, or is next in line for it.
func applyChange(tx *state.Tx, rule *viewpb.Rule) {
	tx.Put(versionKey(tx), binary.BigEndian.AppendUint64(nil, rule.Version))
	tx.Wake(rulesTopic(tx))
	if next := tx.Config().SlotEnd; next < api.Slots {
		send(tx, next, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Change{Change: rule}})
	}
	scope, old := rule.Limit.Scope, new(viewpb.Rule)
	switch had := tx.Load(ruleKey(tx, scope), old); {
	case had && rule.Limit.Lifted():
		tx.Delete(ruleKey(tx, scope))
		if heir := ruleFor(tx, scope); heir.Limit != nil {
			// The key now falls under the rule for each key, and its old permits are not good for that.
			heir.Version, scope = rule.Version, heir.Limit.Scope
			tx.Save(ruleKey(tx, scope), heir)
		}
	case rule.Limit.Lifted() || proto.Equal(rule.Limit, old.Limit):
		// A program may set its limits each time it starts, at no cost to the permits. Gates must look
		// all the same: to a partition that lost it in a recovery the rule is new, and its asks wait for it.
	default:
		tx.NoteLimit()
		tx.Save(ruleKey(tx, scope), rule)
	}
	if scope.EachKey {
		scheduleReview(tx, rule.Version, scope)
	} else if tx.Owns(gateSlot(tx, scope)) {
		loadGate(tx, scope).save()
	}
}

// A review has each key's gate look at its rule again, a batch at a time. Its place on the agenda
// is all the state that it has.
func scheduleReview(tx *state.Tx, version uint64, after *api.LimitScope) {
	row := tx.Key(Reviews).Uint(version).Bytes(tx.Encode(after)...).In(state.WholePartition)
	if tx.HasFormat(13) { // A partition that was recovered may pass a change on again, and both copies may come at once.
		tx.Reschedule(state.Deadlines, row, tx.Now, 0)
	}
	tx.Reschedule(state.Deadlines, row, 0, tx.Now)
}

func review(tx *state.Tx, row state.Key) (rows int) {
	parts, after := row.Parts(), new(api.LimitScope)
	version := parts.Uint()
	state.Decode(parts, after)
	from := scopeKey(tx, Gates, after).End()
	to := state.Key(after.AppendPrefix(tx.Key(Gates))).End()
	keys, gaveUpAt := tx.Keys(from, to, state.StepRows)
	for _, key := range keys {
		if rows >= state.StepRows {
			break
		}
		g := gateAt(tx, key)
		rows += g.save()
		after = g.Scope
	}
	if rows >= state.StepRows {
		scheduleReview(tx, version, after)
	} else if gaveUpAt != nil {
		scheduleReview(tx, version, gateAt(tx, gaveUpAt).Scope)
	}
	return rows
}

// ruleFor gives the rule of a gate's scope. Its limit is nil if there is none.
func ruleFor(tx *state.Tx, scope *api.LimitScope) *viewpb.Rule {
	rule := state.Borrow[viewpb.Rule](tx)
	if !tx.Load(ruleKey(tx, scope), rule) && scope.Key != "" {
		tx.Load(ruleKey(tx, &api.LimitScope{Queue: scope.Queue, Workflow: scope.Workflow, EachKey: true}), rule)
	}
	return rule
}

// shownLimit is the limit of a gate's scope as users are shown it.
func shownLimit(tx *state.Tx, scope *api.LimitScope) *api.Limit {
	l := ruleFor(tx, scope).Limit
	return &api.Limit{Scope: scope, Concurrency: l.GetConcurrency(), Rate: l.GetRate(), Burst: l.GetBurst()}
}

// List lists the rules. Until the partition has the version that was asked for, it also gives the topic to wait on.
func List(tx *state.Tx, q *api.ListLimits) (result *api.ListLimitsResult, wait state.Topic) {
	result = &api.ListLimitsResult{Version: versionOf(tx)}
	page := tx.Page(q.Limit)
	if result.Version < q.MinVersion {
		return result, rulesTopic(tx)
	}
	for _, value := range tx.Scan(scopeKey(tx, rules, q.After).End(), tx.Key(rules).End()) {
		result.More = !page.Fits(len(value))
		if result.More {
			break
		}
		rule := new(viewpb.Rule)
		state.Decode(bytes.Clone(value), rule)
		result.Limits = append(result.Limits, rule.Limit)
	}
	return result, 0
}

func rulesTopic(tx *state.Tx) state.Topic { return state.TopicOf(versions, tx.Namespace, "") }

// versionOf is that of the last change to the namespace's rules.
func versionOf(tx *state.Tx) uint64 {
	if value, ok := tx.Get(versionKey(tx)); ok {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func versionKey(tx *state.Tx) state.Key { return tx.Key(versions).In(state.WholePartition) }

func scopeKey(tx *state.Tx, table state.Table, scope *api.LimitScope) state.Key {
	return scope.AppendKey(tx.Key(table))
}

func ruleKey(tx *state.Tx, scope *api.LimitScope) state.Key {
	return scopeKey(tx, rules, scope).In(state.WholePartition)
}
