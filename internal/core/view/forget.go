package view

import (
	"bytes"

	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// Forget deletes at once the rows that no read gives any more, and that later entries would delete bit by bit: the other half's after
// a split, and records that are erased or past retention. The changes of keys go too, since they have deleted values, and no watch
// goes on across a restore. It is no entry, so it is only for a backup. It calls between after each small part.
func (m *Machine) Forget(at state.Time, between func() error) (err error) {
	tx := m.tx
	repeat := func(part func() (more bool)) {
		for more := true; more && err == nil; err = between() {
			tx.Begin(at, tx.Term())
			tx.Shelve(workflow.Runs)
			tx.BeginPhase()
			tx.Enter("")
			more = part()
			tx.End()
			tx.Enter("")
			tx.Release(0)
		}
	}
	eachRow := func(table state.Table, forget func(*state.Tx, state.Key) (more bool)) {
		for from := (state.Key{byte(table)}); from != nil && err == nil; {
			var rows []state.Key
			repeat(func() bool {
				_, next := tx.Batch(from, tx.BareKey(table).End(), func(row state.Key) { rows = append(rows, bytes.Clone(row)) })
				from = bytes.Clone(next)
				return false
			})
			for _, row := range rows {
				repeat(func() bool {
					tx.Enter(row.Namespace())
					return forget(tx, row)
				})
			}
		}
	}
	repeat(func() bool {
		tx.Sweep(state.SweepEnd, false, uncount)
		return tx.SweepIsDue()
	})
	eachRow(stream.Heads, stream.Forget)
	eachRow(kv.ChangeLogs, kv.ForgetChanges)
	return err
}
