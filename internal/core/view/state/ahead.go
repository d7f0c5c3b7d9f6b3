package state

// Cold tells whether reads have lately waited for the disk, so that it pays to work out what to Want.
// Replicas differ in that, so nothing else may depend on it.
func (tx *Tx) Cold() bool { return tx.store.Cold() }

// Want has a row that will soon be read fetched off the loop. It counts no work, and changes no answer.
func (tx *Tx) Want(key Key) { tx.store.Want(key) }

// WantNamed is Want for a table of objects that go by one name.
func (tx *Tx) WantNamed(table Table, name string) {
	if id := tx.ID(name); !tx.objects.byTable[table].(warmTable).has(id) {
		tx.Want(ByName(tx.BareKey(table), id))
	}
}
