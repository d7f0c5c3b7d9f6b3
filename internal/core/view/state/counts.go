package state

// CountsOf reads a subject's census row, with the moves of the present entry. It adds those to their sums and blanks them,
// so none of them may be undone afterwards: an item must call it before it changes anything.
func (tx *Tx) CountsOf(table Table, name string) Counts {
	c := &tx.census
	first := len(c.moves)
	for first > 0 && c.moves[first-1].from != c.moves[first-1].to {
		first--
	}
	for i := first; i < len(c.moves); i++ {
		m := &c.moves[i]
		s := c.sumOf(&m.Subject)
		s.add(m.from, -1)
		s.add(m.to, +1)
		m.from, m.to = 0, 0
	}
	counts := Counts(censusRows.Get(tx, ID{Namespace: tx.Namespace, Number: uint64(table), Name: name}).Value)
	for i, n := range c.sumSoFar(Subject{table, tx.Namespace, name}) {
		counts[i] += n
	}
	return counts
}

// sumSoFar is sumOf for a subject whose names may not outlast the item.
func (c *census) sumSoFar(subject Subject) Counts {
	if i, ok := c.index[subject]; ok {
		return c.sums[i].Counts
	}
	for _, s := range c.sums[:min(len(c.sums), fewSums)] {
		if s.Subject == subject {
			return s.Counts
		}
	}
	return Counts{}
}
