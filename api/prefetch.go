package api

// KeyOf is the key that the pattern names for a run. It is empty if that would be too long, or on another route than the run.
func (p *Prefetch) KeyOf(runID string) string {
	route := Route(runID)
	middle := route
	if p.WholeId {
		middle = runID
	}
	key := p.Before + middle + p.After
	if len(key) > MaxNameBytes || Route(key) != route {
		return ""
	}
	return key
}

// WrittenKey is the key that an effect writes. It is empty for effects on anything else.
func (e *Effect) WrittenKey() (key string) {
	switch e.Kind.(type) {
	case *Effect_Put, *Effect_Delete, *Effect_Add:
		_, key = e.Describe()
	}
	return key
}
