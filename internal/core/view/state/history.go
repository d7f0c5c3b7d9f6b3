package state

// History is rows that are written once, read seldom and kept for long. The store keeps it in segments, where it costs
// compactions nothing. It is read and deleted like any other row.

// Append is Insert for history that grows at the end of a series, which is the keys that begin with the same names,
// counting the namespace. The key must be above all that its series has ever had.
func (tx *Tx) Append(key Key, names int, value []byte) {
	checkRowSize(len(value))
	tx.meter.countWrite(len(key) + len(value))
	tx.inserted++
	tx.store.Append(key, value, names)
}

// Archive says that the row just written is history. It is a hint, which changes no answer and costs no work.
func (tx *Tx) Archive(key Key) { tx.store.Archive(key) }

// Shelve says that a table's other rows sleep for long, and are then read one by one. It is a hint too, for which
// the store writes files that builds from before format 13 cannot read.
func (tx *Tx) Shelve(table Table) {
	if tx.HasFormat(13) {
		tx.store.Shelve(byte(table))
	}
}
