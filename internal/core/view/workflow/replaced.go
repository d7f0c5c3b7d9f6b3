package workflow

import (
	"keelson.dev/keelson/internal/core/view/state"
)

// A replaced run leaves the indexes of searches. Deletions find it in the table Replaced: under each of its tags once it is in PastRuns,
// and under stillEnding before that, for as long as it waits for a step in another partition.

// stillEnding is no tag's term, since a tag has a name.
var stillEnding = term("", "")

// replacedList begins the keys of the replaced runs that have a term.
func replacedList(tx *state.Tx, term string) state.Key { return tx.Key(Replaced).Prefix(term) }

func (r *run) replacedKey(term string) state.Key {
	return replacedList(r.tx, term).Name(r.id).Name(r.uid()).In(r.slot)
}

// indexPast calls write for each row that a run in PastRuns has in Replaced.
func (r *run) indexPast(write func(state.Key)) {
	if r.tx.HasFormat(13) {
		for _, t := range splitTerms(r.Tags) {
			write(r.replacedKey(t))
		}
	}
}

// unindexedKey has a row from the raise to format 13 until all older rows of PastRuns are in Replaced. That says where to go on.
var unindexedKey = state.Key{byte(Replaced)}.Name("").Prefix(stillEnding).Name("").Name("").In(state.WholePartition)

// IndexReplacedAfter begins to do so, if this entry is the first of format 13.
func IndexReplacedAfter(tx *state.Tx, before state.Time) {
	if before.HasFormat(13) || !tx.HasFormat(13) {
		return
	}
	tx.Enter("")
	all := tx.BareKey(PastRuns)
	if keys, gaveUpAt := tx.Keys(all, all.End(), 1); len(keys) > 0 || gaveUpAt != nil {
		indexFrom(tx, all)
	}
}

func indexFrom(tx *state.Tx, from state.Key) {
	tx.Put(unindexedKey, from)
	tx.Reschedule(state.Chores, unindexedKey, 0, max(tx.RetentionClock(), 1))
}

func indexReplacedDue(tx *state.Tx) int {
	from, _ := tx.Get(unindexedKey)
	rows, next := tx.Batch(from, tx.BareKey(PastRuns).End(), func(key state.Key) {
		tx.Namespace = key.Namespace()
		r, _ := loadPast(tx, key)
		r.indexPast(func(row state.Key) { tx.Put(row, nil) })
	})
	if next == nil {
		tx.Delete(unindexedKey)
	} else {
		indexFrom(tx, next)
	}
	return 1 + rows
}

// loadReplaced gives the run of a row in PastRuns or Replaced, and its key in PastRuns. That is nil while it is still ending.
func loadReplaced(tx *state.Tx, row state.Key) (*run, state.Key) {
	if parts := row.Parts(); row.Table() == Replaced {
		tag, _, id := parts.Name(), parts.Name(), parts.Name()
		if tag == "" {
			return load(tx, id), nil
		}
		row = tx.Key(PastRuns).Name(id).Name(parts.Name()).In(row.Slot())
	}
	r, _ := loadPast(tx, row)
	return r, row
}
