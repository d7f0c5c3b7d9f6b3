package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A keyed signal that passes from one run id to another, by a fork or from a stand-in, stays a duplicate under both. If it is
// listed as unread, its key is free under both. So a row under the id that has the signal names the others. It depends on no run,
// since those may be deleted meanwhile. All of these ids have one slot.

// keyCopiesCheckMs is how often a row is looked at, to go once its id has.
const keyCopiesCheckMs = 60 * 60 * 1000

func keyCopiesRow(tx *state.Tx, id, name, key string) state.Key {
	return tx.Key(KeyCopies).Name(id).Bytes(hash(asBytes(name), key)...).In(api.NameSlot(tx.Namespace, id))
}

// noteKeyCopy is for a key that r has on its own tape, and whose signal is with another id. The caller saves r.
func (r *run) noteKeyCopy(owner, name, key string) {
	if key == "" {
		return
	}
	if r.SignalKeys.Number == 0 {
		r.SignalKeys.Number = r.tx.Next()
	}
	row, copies := keyCopiesRow(r.tx, owner, name, key), new(pb.KeyCopies)
	if !r.tx.Load(row, copies) {
		r.tx.Reschedule(state.Chores, row, 0, r.tx.Aged(keyCopiesCheckMs))
	}
	copies.Holders = slices.DeleteFunc(copies.Holders, func(h *pb.KeyCopies_Holder) bool { return h.RunId == r.id })
	copies.Holders = append(copies.Holders, &pb.KeyCopies_Holder{RunId: r.id, Tape: r.SignalKeys.Number})
	r.tx.Save(row, copies)
}

// idsWithReadKeys are those that have the keys which the run has read, once it has ended: its own, and those that it stands in for.
func (r *run) idsWithReadKeys() []string {
	ids := []string{r.id}
	for id := r.StandsInFor; id != "" && !slices.Contains(ids, id); id = load(r.tx, id).StandsInFor {
		ids = append(ids, id)
	}
	return ids
}

// freeKey is for a signal that is listed, and on which no code has acted.
func (r *run) freeKey(name, key string) {
	r.forgetKey(name, key)
	freeKeyCopies(r.tx, r.id, name, key)
}

// freeKeyCopies changes no run of the owner's id, which the caller may have loaded.
func freeKeyCopies(tx *state.Tx, owner, name, key string) {
	if key == "" || !tx.HasFormat(14) {
		return
	}
	for ids := []string{owner}; len(ids) > 0; ids = ids[1:] {
		row, copies := keyCopiesRow(tx, ids[0], name, key), new(pb.KeyCopies)
		if !tx.Load(row, copies) {
			continue
		}
		tx.Delete(row)
		for _, h := range copies.Holders {
			if h.RunId == owner {
				continue
			}
			ids = append(ids, h.RunId)
			if holder := load(tx, h.RunId); holder.SignalKeys.Number == h.Tape {
				for holder.isDuplicate(name, key) { // Each stand-in has handed a copy back.
					holder.forgetKey(name, key)
				}
				holder.save()
			}
		}
	}
}

// keyCopiesDue keeps a row for as long as an id that it names has its keys. Another row may lead to it, so its own id does not count.
func keyCopiesDue(tx *state.Tx, row state.Key) (rows int) {
	copies := new(pb.KeyCopies)
	if !tx.Load(row, copies) {
		return 1
	}
	if slices.ContainsFunc(copies.Holders, func(h *pb.KeyCopies_Holder) bool { return load(tx, h.RunId).SignalKeys.Number == h.Tape }) {
		tx.Reschedule(state.Chores, row, 0, tx.Aged(keyCopiesCheckMs))
	} else {
		tx.Delete(row)
	}
	return 1 + len(copies.Holders)
}
