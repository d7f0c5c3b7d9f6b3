package fuzz

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

const keyRetentionMs = 1000

// newPart begins with the state of its parent, if it has one.
func (w *trial) newPart(id, from, end uint32, parent *partition) {
	p := &partition{Partition: rows.Partition{From: from, End: end}, id: id, term: 1}
	var inherited [][2]string
	if parent != nil {
		inherited = allRows(parent.Store)
		p.term, p.recent, p.wait = parent.term+1, slices.Clone(parent.recent), slices.Clone(parent.wait)
	}
	w.load(p, inherited)
	w.parts = append(w.parts, p)
	settings := &api.Settings{WatchWindowMs: 1000, IdempotencyRetentionMs: keyRetentionMs, RunRetentionMs: w.runRetentionMs}
	w.apply(p, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: id, Slot: from, SlotEnd: end, Settings: settings}})
}

func (w *trial) split(p *partition) {
	id, middle, end := uint32(len(w.parts)+1), (p.From+p.End)/2, p.End
	w.note("split %d at %d", p.id, middle)
	w.apply(p, &viewpb.Entry{Split: &viewpb.Split{Partition: id, Slot: middle, SlotEnd: end}})
	p.End, p.copied = middle, nil
	w.newPart(id, middle, end, p)
	w.tally["splits"]++
}

// recount now and then has either replica do what a leader would after a split.
func (w *trial) recount(p *partition) *viewpb.Deductions {
	if !p.machine.Sweeping() || !w.evictions.OneIn(4) {
		return nil
	}
	work, next := generate.Pick(w.evictions, p.machine, p.twin).Recount()
	if work != nil {
		rows.Must(work())
	}
	return next
}

func (w *trial) scout(p *partition) []byte {
	work, to := p.twin.Scout()
	if work != nil {
		rows.Must(work())
	}
	return to
}

// loseEntries now and then copies a partition, recovers it from that copy, or tells it of the last recovery.
func (w *trial) loseEntries(p *partition) {
	switch {
	case p.copied == nil && w.OneIn(120):
		p.copied = allRows(p.Store)
	case p.copied != nil && w.OneIn(8):
		w.recoverFrom(p, p.copied)
	case w.commands.Format > format.Oldest && !w.commands.Programs && w.OneIn(60):
		w.provokeDeposedSuccess(p)
	case w.OneIn(2):
		w.tell(p)
	}
}

func (w *trial) recoverFrom(p *partition, copied [][2]string) {
	w.note("recover %d", p.id)
	w.recovered++
	w.goBack(p, copied)
	w.pass(1000) // A leap passes the lost numbers by the time.
	for _, m := range []view.StateMachine{p.machine, p.twin} {
		m.Leap(w.recovered*state.RecoveryLeap, 0, w.now)
	}
	p.flush()
	p.copied, p.term = nil, p.term+1
	w.tell(p)
}

func (w *trial) goBack(p *partition, copied [][2]string) {
	had := p.tokensIn(generate.SiteStream)
	p.close()
	w.load(p, copied)
	kept := p.tokensIn(generate.SiteStream)
	w.lostWrites = append(w.lostWrites, slices.DeleteFunc(had, func(token string) bool { return slices.Contains(kept, token) })...)
}

func (w *trial) tell(p *partition) {
	if config := p.machine.Config(); config.Recovered != w.recovered {
		w.note("tell %d", p.id)
		w.apply(p, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1 + w.recovered, Recovered: w.recovered, Partition: p.id, Settings: config.Settings}})
	}
}
