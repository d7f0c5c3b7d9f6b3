package api

// Ended tells whether a run with this status will never change again.
func (s RunStatus) Ended() bool {
	return s >= RunStatus_RUN_STATUS_COMPLETED
}

// RecordBytes is at least the size of the effects' records in a history, without the jobs in them.
func RecordBytes(effects []*Effect) (size int) {
	const framing = 32
	for _, effect := range effects {
		_, name := effect.Describe()
		size += framing + len(name)
	}
	return size
}
