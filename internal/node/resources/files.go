package resources

// filesPerReplica are those that a replica's log and its links to other nodes keep open.
const filesPerReplica = 5

// StoreFiles is the part of a limit on open files that is for all stored state.
func StoreFiles(limit int64) int64 { return limit * 3 / 8 }

// ClientFiles is the part for clients' connections: half, less what so many replicas take. That leaves an eighth for files
// and links that come and go. Clients keep a sixteenth in any case, since operators and other nodes come in among them.
func ClientFiles(limit int64, replicas int) int64 {
	return max(limit/2-int64(replicas)*filesPerReplica, limit/16)
}
