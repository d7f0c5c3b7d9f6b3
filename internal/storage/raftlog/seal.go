package raftlog

// Recovery takes a last Write that it cannot read for one that a crash has torn, and drops it. If that Write was synced and
// has rotted since, a replica with peers gets it back from them, but a lone voter would silently lose what it has acknowledged.
// So an empty Write, the seal, follows each of a lone voter's that has entries. The one before it is then never the last.
// A seal is an ordinary record, which every release reads.

// Seal says whether Writes with entries are sealed from now on, before their Run returns. That costs each a second sync.
func (l *Log) Seal(wanted bool) { l.seals = wanted }

func (w *Write) needsSeal() bool { return w.seals && len(w.entries) > 0 }

// seal appends a Write that changes nothing but the state. It has the term of the last entry, so that it need not end that span.
func (d *disk) seal(s state, next sequel) error {
	return d.appendIn(d.layout.lastTerm(), change{state: s, first: d.layout.Last + 1}, next)
}

func (l *layout) lastTerm() uint64 {
	if len(l.spans) == 0 {
		return 0
	}
	return l.spans[len(l.spans)-1].Term
}

func (h header) isSeal() bool { return h.BodySize == 0 && h.Term != 0 }
