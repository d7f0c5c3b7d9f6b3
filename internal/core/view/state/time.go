package state

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// Time is an entry's stamp. Its clocks are in milliseconds.
type Time struct {
	// Now is log time: Unix time that never goes back, but may jump ahead.
	Now int64
	// Steady never advances faster than real time. Leases are counted on it, since their holders
	// count on clocks of their own.
	Steady int64
	// Lag is how far Now may trail the true time, and so may yet jump with no time passing. If the true time is later
	// than that, it is within toleranceMs of Ceiling.
	Lag int64
	// Ceiling is no earlier than the true time. It lies beyond Lag while clocks disagree and no
	// majority can tell which is wrong.
	Ceiling int64
	// Format says by which rules the entry is applied. Whatever a later format changes must look at it.
	Format uint32
}

// toleranceMs is how far log time may trail the true time and still be taken for it.
const toleranceMs = 1000

// latest is no earlier than the true time.
func (t Time) latest() int64 { return max(t.Ceiling, t.Now+t.Lag) }

// Uncertain tells whether log time may be far behind. That is so while clocks disagree, and too few answer to outvote the wrong one.
func (t Time) Uncertain() bool { return t.latest() > t.Now+toleranceMs }

// HasSmallLag tells whether log time may be taken for the true time, unless the latest clock is right.
func (t Time) HasSmallLag() bool { return t.Lag <= toleranceMs }

// After is the log time at which a delay ends, unless log time jumps far. The stamp was rounded down. It allows only for a small Lag,
// since log time may never make up a large one, and the delay would then last that much longer.
func (t Time) After(ms int64) int64 {
	if !t.HasSmallLag() {
		return t.Now + ms + 1
	}
	return t.Now + t.Lag + ms + 1
}

// Delay is After for a delay that must not end early, however far log time jumps. The doubt is nil
// unless the clocks disagree. When the time comes, Proven says whether the delay is really over.
func (t Time) Delay(ms int64) (at int64, doubt *viewpb.Doubt) {
	at = t.After(ms)
	if surely := t.latest() + ms + 1; surely > at {
		doubt = &viewpb.Doubt{SteadyMs: t.LeaseEnd(ms), LogMs: surely}
		if t.Uncertain() {
			doubt.EarlyLogMs, doubt.BeganSteadyMs = t.Now+t.Lag+ms+1, t.Steady
		}
	}
	return at, doubt
}

// UncertainUpTo is the latest that the true time can be, or 0 unless it is Uncertain. A row keeps it, with the aging clock, for NoLaterThan.
func (t Time) UncertainUpTo() int64 {
	if !t.Uncertain() {
		return 0
	}
	return t.latest()
}

// NoLaterThan bounds the true time of an earlier entry whose time was uncertain. Once the clocks agree again, counting back
// on the aging clock shows which of them was right.
func (tx *Tx) NoLaterThan(uncertainUpTo, aging int64) int64 {
	return min(uncertainUpTo, tx.head.CeilingMs-(tx.Aging()-aging))
}

// WasFast tells whether NoLaterThan shows that the latest clock of that earlier entry was wrong.
func (tx *Tx) WasFast(uncertainUpTo, aging int64) bool {
	return tx.NoLaterThan(uncertainUpTo, aging) < uncertainUpTo-toleranceMs
}

// Proven is the log time at which a doubt ends, or at which to look at it again, or 0 for none. It moves if log time jumps, but once
// it has come it stays so.
func (tx *Tx) Proven(doubt *viewpb.Doubt) int64 {
	if doubt == nil {
		return 0
	}
	at := min(doubt.LogMs, tx.FromSteady(doubt.SteadyMs))
	if doubt.EarlyLogMs == 0 {
		return at
	}
	// The steady clock may have missed an outage. But once the clocks agree, counting back on it bounds the true time at which
	// the delay began. If that is before what the latest clock showed then, that clock was wrong, and the other reading holds.
	for _, agreed := range tx.head.Agreements {
		if agreed.SteadyMs > doubt.BeganSteadyMs {
			end := agreed.CeilingMs + doubt.SteadyMs - agreed.SteadyMs
			if end < doubt.LogMs-toleranceMs {
				end = min(end, doubt.EarlyLogMs)
			}
			return min(at, end)
		}
	}
	return min(at, max(doubt.EarlyLogMs, tx.Now+toleranceMs))
}

// maxAgreements bounds Head.agreements. A doubt whose own has been dropped goes by a later one, which may prove less.
const maxAgreements = 8

// noteAgreement must see the last entry's clocks in the head.
func (tx *Tx) noteAgreement(at Time) {
	if before := (Time{Now: tx.head.NowMs, Ceiling: tx.head.CeilingMs - 1}); before.Uncertain() && !at.Uncertain() {
		kept := tx.head.Agreements[max(len(tx.head.Agreements)+1-maxAgreements, 0):]
		tx.head.Agreements = append(slices.Clone(kept), &viewpb.Agreement{SteadyMs: at.Steady, CeilingMs: at.latest() + 1})
	}
}

// LeaseEnd is the first steady time by which a lease that begins now has surely run out.
func (t Time) LeaseEnd(ms int64) int64 { return t.Steady + ms + 1 }

// FromSteady is the log time at which a steady time will come, unless log time jumps. So whoever
// puts a lease on the agenda must look at the steady clock again when it is called.
func (t Time) FromSteady(steady int64) int64 { return t.Now + steady - t.Steady }

// Aging is the clock on which retention counts. Log time will not do: when it jumps to catch up, all that
// was written while it trailed would grow older by the jump. This one gains only what has surely passed.
func (tx *Tx) Aging() int64 { return tx.head.AgingMs }

// RetentionClock is the aging clock for the retentions that are settings of the cluster, and for Chores. It goes only as far as
// the settings are known to have been current, since nothing would bring back what a raised retention was meant to keep.
// A chore that has more to do schedules itself for this time.
func (tx *Tx) RetentionClock() int64 {
	if tx.RetentionHeld() {
		return *tx.head.RetentionHeldAtMs
	}
	return tx.Aging()
}

// RetentionHeld tells whether the RetentionClock is behind the aging clock.
func (tx *Tx) RetentionHeld() bool { return tx.head.RetentionHeldAtMs != nil }

// RetentionClockBefore is as of the entry before the present one. No reader has seen a later time.
func (tx *Tx) RetentionClockBefore() int64 { return tx.retentionClockBefore }

// HoldRetention comes right after Begin. It lets the RetentionClock advance to the log time at which the settings were last known
// to be current, where 0 stands for always. The aging clock has gained no more since then than log time has.
func (tx *Tx) HoldRetention(knownUntilMs int64) {
	tx.head.RetentionHeldAtMs = nil
	if knownUntilMs != 0 && knownUntilMs < tx.Now {
		tx.head.RetentionHeldAtMs = new(max(tx.retentionClockBefore, tx.Aging()-(tx.Now-knownUntilMs), 1))
	}
}

// A removal that waits for the RetentionClock is put off for as long as it is overdue, within these bounds.
const (
	minHeldPauseMs = 1000
	maxHeldPauseMs = 10_000
)

// Aged is the first time on the aging clock at which what is written now is surely of some age.
func (tx *Tx) Aged(ms int64) int64 { return tx.Aging() + ms + 1 }

// KeptUntil is the time on the aging clock at which a retention that began at since is over, or 0 if that time has come.
// A chore asks before it removes anything, since the retention may have been raised after the chore was scheduled.
func (tx *Tx) KeptUntil(since, retentionMs int64) int64 {
	until := since + retentionMs + 1
	switch {
	case until <= tx.RetentionClock():
		return 0
	case tx.RetentionHeld():
		return max(until, tx.Aged(min(max(tx.Aging()-until, minHeldPauseMs), maxHeldPauseMs)))
	}
	return until
}

// MayBeEarlyRemoval is false if a run's removal at this time was not scheduled under a shorter retention than the present one.
func (tx *Tx) MayBeEarlyRemoval(at int64) bool { return at <= tx.head.EarlyRemovalsUntilMs }

// NoteForgottenBulk follows the removal of a share of a bulk action.
func (tx *Tx) NoteForgottenBulk(createdAtMs int64) {
	tx.head.BulksForgottenMs = max(tx.head.BulksForgottenMs, createdAtMs)
}

// MayHaveForgottenBulk is false if no share of a bulk action from that time has been removed.
func (tx *Tx) MayHaveForgottenBulk(createdAtMs int64) bool {
	return createdAtMs <= tx.head.BulksForgottenMs
}

// age advances the aging clock to an entry. It takes the same two proofs as a doubt does: what the
// steady clock has counted, or how far log time has passed the last entry's ceiling.
func (tx *Tx) age(at Time) {
	tx.retentionClockBefore = tx.RetentionClock()
	tx.head.AgingMs += max(at.Steady-tx.head.SteadyMs, at.Now-tx.head.CeilingMs, 0)
	tx.head.CeilingMs = at.latest() + 1
}
