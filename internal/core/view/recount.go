package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/storage/store"
)

// Recount says what a leader has to do next for the counts after a split, if anything. That is either some work off the loop,
// which must end before the next call, or to log some deductions. The work fails only if the disk does.
func (m *Machine) Recount() (work func() error, next *viewpb.Deductions) {
	r := m.tx.Recount(m.recount)
	switch m.recount = r; {
	case r == nil:
		return nil, nil
	case r.Complete():
		return nil, m.tx.Deductions(r)
	}
	return reading(func() { r.Step(despiteBugs) }), nil
}

// Scout is Recount for the sweep, and gives an entry's SweepTo.
func (m *Machine) Scout() (work func() error, sweepTo []byte) {
	s := m.tx.Scout(m.scout)
	switch m.scout = s; {
	case s == nil:
		return nil, nil
	case s.Reached() != nil:
		return nil, s.Reached()
	}
	return reading(s.Run), nil
}

func reading(read func()) (work func() error) {
	return func() (err error) {
		defer func() { err = store.Recovered(recover()) }()
		read()
		return nil
	}
}

func despiteBugs(do func()) {
	var bug *api.Error
	defer recoverBug(&bug)
	do()
}

// followSplit is an entry's part in getting rid of the other half.
func (m *Machine) followSplit(entry *viewpb.Entry) {
	m.tx.Sweep(entry.SweepTo, len(entry.Commands) > 0, uncount)
	if m.tx.Deduct(entry.Deductions, deduct); !m.tx.Recounting() {
		m.recount = nil
	}
}

func deduct(tx *state.Tx, row state.Key, amounts []uint64) {
	if row.Table() == state.Census {
		tx.DeductFromCensus(row, amounts)
		return
	}
	_ = guarded(tx, func() *api.Error {
		workflow.Deduct(tx, row, amounts)
		return nil
	})
}
