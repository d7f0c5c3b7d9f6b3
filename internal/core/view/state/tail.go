package state

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// InTail tells whether what was logged at a time, while LastLoss was epoch, may have been replaced by a later leader
// whose entries a recovery or a vouch has lost. The views act on that from format 14 on.
func (tx *Tx) InTail(epoch uint64, ms int64) bool {
	if epoch == tx.head.LastLoss {
		return false
	}
	tail := tx.TailOf(epoch)
	return tail != nil && ms >= tail.FromMs && ms <= tx.head.LastLossMs && tx.HasFormat(14)
}

// InRecentTail is InTail for the last loss, and for any earlier one if the time lies in or after the period of keys that was lost.
func (tx *Tx) InRecentTail(ms int64) bool {
	last, lost := tx.EpochOf(tx.head.LastLoss), tx.head.LostPeriod
	return slices.ContainsFunc(tx.head.Tails, func(tail *viewpb.Tail) bool {
		return (tail.Epoch == last || lost != nil && ms >= lost.FromMs) && tx.InTail(tail.Epoch, ms)
	})
}

// EpochOf is the LastLoss under which Next has given a number.
func (tx *Tx) EpochOf(number uint64) (epoch uint64) {
	for _, loss := range tx.head.Losses {
		if loss < number {
			epoch = loss
		}
	}
	return epoch
}
