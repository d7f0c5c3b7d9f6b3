package partition

// Counter is the last number that this replica's state has given out.
func (p *Partition) Counter() uint64 { return p.views.Counter() }

// HeardAfter tells whether this replica has applied a message that shows another partition to have gone on from that term and counter.
func (p *Partition) HeardAfter(from uint32, term, counter uint64) bool {
	return p.views.HeardAfter(from, term, counter)
}
