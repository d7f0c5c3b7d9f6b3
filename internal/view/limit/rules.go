package limit

import (
	"bytes"
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

// Set changes a rule, and passes the change on to the partition with the next slots. Changes begin at
// slot 0, so every partition applies the same ones in the same order, and counts them alike. The new
// half of a split has either inherited a change, or is next in line for it.
func Set(tx *state.Tx, l *api.Limit) *api.SetLimitResult {
	version := versionOf(tx) + 1
	tx.Put(versionKey(tx), binary.BigEndian.AppendUint64(nil, version))
	tx.Wake(changed(tx))
	if l.Lifted() {
		tx.Delete(ruleKey(tx, l.Scope))
	} else {
		tx.NoteLimit()
		tx.Save(ruleKey(tx, l.Scope), &viewpb.Rule{Limit: l, Version: version})
	}
	if l.Scope.EachKey {
		scheduleReview(tx, version, l.Scope)
	} else if tx.Owns(gateSlot(tx, l.Scope)) {
		loadGate(tx, l.Scope).save()
	}
	if next := tx.Config().SlotEnd; next < api.Slots {
		send(tx, next, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Change{Change: l}})
	}
	return &api.SetLimitResult{Version: version}
}

// A review has each key's gate look at its rule again, a batch at a time. Its place on the agenda
// is all the state that it has.
func scheduleReview(tx *state.Tx, version uint64, after *api.LimitScope) {
	tx.Reschedule(state.Deadlines, tx.Key(Reviews).Uint(version).Bytes(tx.Encode(after)...).In(state.WholePartition), 0, tx.Now)
}

func review(tx *state.Tx, row state.Key) (rows int) {
	parts, after := row.Parts(), new(api.LimitScope)
	version := parts.Uint()
	state.Decode(parts, after)
	var keys []state.Key
	for key := range tx.Scan(scopeKey(tx, Gates, after).End(), state.Key(after.AppendPrefix(tx.Key(Gates))).End()) {
		if keys = append(keys, tx.Copy(key)); len(keys) == state.StepRows {
			break
		}
	}
	for _, key := range keys {
		if rows >= state.StepRows {
			break
		}
		g := gateAt(tx, key)
		rows, after = rows+g.save(), g.Scope
	}
	if rows >= state.StepRows {
		scheduleReview(tx, version, after)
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

// applying is the limit of a gate's scope as users are shown it.
func applying(tx *state.Tx, scope *api.LimitScope) *api.Limit {
	l := ruleFor(tx, scope).Limit
	return &api.Limit{Scope: scope, Concurrency: l.GetConcurrency(), Rate: l.GetRate(), Burst: l.GetBurst()}
}

// List lists the rules. Until the partition has the version that was asked for, it also gives the topic to wait on.
func List(tx *state.Tx, q *api.ListLimits) (result *api.ListLimitsResult, wait state.Topic) {
	result, page := &api.ListLimitsResult{Version: versionOf(tx)}, tx.Page(q.Limit)
	if result.Version < q.MinVersion {
		return result, changed(tx)
	}
	for _, value := range tx.Scan(scopeKey(tx, rules, q.After).End(), tx.Key(rules).End()) {
		if result.More = !page.Fits(len(value)); result.More {
			break
		}
		rule := new(viewpb.Rule)
		state.Decode(bytes.Clone(value), rule)
		result.Limits = append(result.Limits, rule.Limit)
	}
	return result, 0
}

func changed(tx *state.Tx) state.Topic { return state.TopicOf(versions, tx.Namespace, "") }

// versionOf counts the changes to the namespace's rules.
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
