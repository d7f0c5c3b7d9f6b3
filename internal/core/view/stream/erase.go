package stream

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Erase drops the records below an offset. No read has them from now on, and Trim deletes their rows.
func Erase(tx *state.Tx, erase *api.Erase) *api.Error {
	s, before := load(tx, erase.Stream), erase.GetBefore()
	if later := s.endOfShared(tx, erase.Epoch); erase.Epoch != tx.LastLoss() && before > later {
		err := api.Errorf(api.Code_CODE_CONFLICT, "a recovery, a restore or a vouch has given out the offsets of the stream %q again, so those from %d on are "+
			"not of the epoch %d: erase before that offset, or give the epoch %d if yours is from afterwards", s.name, later, erase.Epoch, tx.LastLoss())
		err.Offset, err.Epoch = later, tx.LastLoss()
		return err
	}
	if before > s.End {
		err := api.Errorf(api.Code_CODE_CONFLICT, "the stream %q ends at offset %d, so it cannot be erased up to offset %d: "+
			"give its end to erase all of it", s.name, s.End, before)
		err.Offset = s.End
		return err
	}
	if before <= s.ErasedBelow {
		return nil
	}
	s.object.Edit()
	s.ErasedBelow = before
	if before > s.First {
		s.markFirst(s.markAt(tx, before))
		s.First = before
	}
	s.save(tx)
	return nil
}

// endOfShared is the offset below which the stream keeps no record that is later than an epoch.
func (s *stream) endOfShared(tx *state.Tx, epoch uint64) uint64 {
	if !tx.HadLoss(epoch) { // Nothing tells where that history left this one.
		return s.First
	}
	return max(s.First, s.endOfEpoch(epoch))
}

// Forget deletes the next rows of a stream's records that no read gives any more, without waiting for Trim.
func Forget(tx *state.Tx, head state.Key) (more bool) {
	parts := head.Parts()
	s := load(tx, parts.Name())
	s.object.Edit()
	if s.Stored == s.First {
		s.advanceFirst(tx)
	}
	rows := s.deleteDropped(tx)
	s.save(tx)
	return rows > 0
}
