package replica

// JoinLine has a node's empty replicas ask to join one after another. No method may block.
//
// A snapshot is as old as its transfer is long, and the log since then must be executed on cold rows. Side by side, each of n transfers
// lasts as long as all of them, and all end together. In a line they leave an nth of that log, and leave it a little at a time.
// A replica that waits has been offered nothing, so no sender keeps files or log for it.
type JoinLine interface {
	// MayAsk tells whether the group's turn has come. It is asked again and again.
	MayAsk(group uint32) bool
	// Fetching tells how much of a snapshot has yet to come.
	Fetching(group uint32, left, size int64)
	// Leave ends the group's turn.
	Leave(group uint32)
}

// mayAskToJoin takes a turn only in a group that has a leader, since no other would make an offer.
func (r *Replica) mayAskToJoin() bool {
	if r.cfg.Joins == nil || r.inJoinLine {
		return true
	}
	for _, report := range r.doubt.reports {
		if report.GetLeads() {
			r.inJoinLine = r.cfg.Joins.MayAsk(r.cfg.Group)
			break
		}
	}
	return r.inJoinLine
}

// tickJoinLine follows a turn until the replica has joined.
func (r *Replica) tickJoinLine() {
	switch in := r.incoming; {
	case !r.inJoinLine:
	case in == nil && !r.mustJoin():
		r.leaveJoinLine()
	case in != nil && !in.busy && r.ticks%retryTicks == 0:
		r.tellJoinLine(in.bytesLeft())
	}
}

func (r *Replica) tellJoinLine(left int64) {
	if r.inJoinLine {
		r.cfg.Joins.Fetching(r.cfg.Group, left, totalSize(r.incoming.offer.Files))
	}
}

func (r *Replica) leaveJoinLine() {
	if r.inJoinLine {
		r.inJoinLine = false
		r.cfg.Joins.Leave(r.cfg.Group)
	}
}

func (in *incoming) bytesLeft() (left int64) {
	for _, file := range in.missing {
		left += in.offer.Files[file].Size
	}
	for _, s := range in.streams {
		left += in.offer.Files[s.file].Size - s.at
	}
	return left
}
