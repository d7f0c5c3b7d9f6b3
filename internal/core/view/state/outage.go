package state

// Log time keeps up with the true time on the leaders' monotonic clocks. But none of those sees an outage in which all
// replicas reboot or the leader sleeps, so only wall clocks can measure that. While those disagree, log time follows the earlier, and
// whatever was to end by a time between the two may or may not have ended.

// WatchForOutage comes right before Begin. The last two arguments are the entry's.
func (tx *Tx) WatchForOutage(at Time, term, countedSinceTerm uint64, mayHaveSlept bool) {
	switch {
	case !at.Uncertain():
		tx.head.UnmeasuredAfter = 0
	case term != tx.head.Term && countedSinceTerm != tx.head.Term, mayHaveSlept && at.HasFormat(12):
		tx.head.UnmeasuredAfter = tx.head.Counter
	}
}

// HasUnmeasuredOutage tells whether the clocks still disagree about such an outage.
func (tx *Tx) HasUnmeasuredOutage() bool { return tx.head.UnmeasuredAfter != 0 }

// MayHaveCome tells whether such an outage may hide that a time has come, which was set when Next gave a number.
func (tx *Tx) MayHaveCome(at int64, number uint64) bool {
	return number <= tx.head.UnmeasuredAfter && at < tx.head.CeilingMs
}
