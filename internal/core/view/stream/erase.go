package stream

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Erase drops the records below an offset. No read has them from now on, and Trim deletes their rows.
func Erase(tx *state.Tx, erase *api.Erase) *api.Error {
	s, before := load(tx, erase.Stream), erase.GetBefore()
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
