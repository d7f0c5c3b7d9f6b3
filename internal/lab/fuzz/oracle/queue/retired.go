package queue

import (
	"keelson.dev/keelson/internal/lab/fuzz/oracle/ready"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// Up to format 5, these tables had the routes and the fairness keys whose recalled jobs waited for a pop. Nothing reads them now.
const (
	Retired = recalledLines + ready.Tables + iota
	retiredKeys

	lastFormatOfRetired uint32 = 5
)

// ClearRetiredAfter has their rows deleted, if the partition has just left a format that wrote them.
func ClearRetiredAfter(tx *state.Tx, format uint32) {
	if format != 0 && format <= lastFormatOfRetired && tx.Format > lastFormatOfRetired {
		scheduleClearing(tx, state.Key{byte(Retired)})
	}
}

// Its place on the agenda is all the state that the clearing has.
func scheduleClearing(tx *state.Tx, from state.Key) {
	tx.Reschedule(state.LocalChores, tx.BareKey(Retired).Name("").Bytes(from...).In(state.WholePartition), 0, tx.Aging())
}

// ClearRetired deletes the next rows.
func ClearRetired(tx *state.Tx, row state.Key) (rows int) {
	rows, next := tx.Batch(state.Key(row.Parts()), tx.BareKey(retiredKeys).End(), tx.Delete)
	if next != nil {
		scheduleClearing(tx, next)
	}
	return rows
}
