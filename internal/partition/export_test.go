package partition

// ViewsWork is the work that the views have done so far, for entries and for queries.
func (p *Partition) ViewsWork() int { return p.views.Work() }
