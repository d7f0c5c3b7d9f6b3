package state

// InTail tells whether what was logged at a time, while LastLoss was epoch, may have been replaced by a later leader
// whose entries a recovery or a vouch has lost. The views act on that from format 14 on.
func (tx *Tx) InTail(epoch uint64, ms int64) bool {
	if epoch == tx.head.LastLoss {
		return false
	}
	tail := tx.TailOf(epoch)
	return tail != nil && ms >= tail.FromMs && ms <= tx.head.LastLossMs && tx.HasFormat(14)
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
