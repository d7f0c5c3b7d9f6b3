package api

// Users name only the bounds that they change. These turn such a request into its effect, which says of each bound
// what becomes of it.

// Limit is the change's effect.
func (c *LimitChange) Limit() (*Limit, *Error) {
	const zero = "the %s is 0, and must be above that: a limit cannot halt work, and a bound that you no longer want must be removed"
	switch {
	case c.Concurrency != nil && *c.Concurrency == 0:
		return nil, Errorf(Code_CODE_INVALID, zero, "concurrency")
	case c.Rate != nil && *c.Rate == 0:
		return nil, Errorf(Code_CODE_INVALID, zero, "rate")
	case c.Burst != nil && c.Rate == nil:
		return nil, Errorf(Code_CODE_INVALID, "a burst needs a rate")
	case c.Concurrency == nil && c.Rate == nil:
		return nil, Errorf(Code_CODE_INVALID, "a limit needs a concurrency or a rate: to lift one, remove it")
	}
	return &Limit{
		Scope: c.Scope, Concurrency: c.GetConcurrency(), Rate: c.GetRate(), Burst: c.GetBurst(),
		KeepConcurrency: c.Concurrency == nil, KeepRate: c.Rate == nil, KeepBurst: c.Burst == nil,
	}, nil
}

// Limit is the removal's effect.
func (r *LimitRemoval) Limit() *Limit {
	keepRate := r.Concurrency && !r.Rate
	return &Limit{Scope: r.Scope, KeepConcurrency: r.Rate && !r.Concurrency, KeepRate: keepRate, KeepBurst: keepRate}
}

// Over is the limit that the effect leaves in the place of an old one, which may be nil.
func (l *Limit) Over(old *Limit) (*Limit, *Error) {
	next := &Limit{Scope: l.Scope, Concurrency: l.Concurrency, Rate: l.Rate, Burst: l.Burst}
	if l.KeepConcurrency {
		next.Concurrency = old.GetConcurrency()
	}
	if l.KeepRate {
		next.Rate = old.GetRate()
	}
	if l.KeepBurst && next.Rate != 0 {
		next.Burst = old.GetBurst()
	}
	var k checker
	k.limit(next)
	return next, k.err
}

// Effect makes the change.
func (c *RetentionChange) Effect() (*Effect, *Error) {
	if c.MaxAgeMs == nil && c.MaxBytes == nil {
		return nil, Errorf(Code_CODE_INVALID, "the retention of the stream %q names no bound: give an age or a size, "+
			"or remove one with an explicit 0 (in Go, AnyAge or AnySize)", c.Stream)
	}
	return &Effect{Kind: &Effect_Retain{Retain: &Retain{
		Stream: c.Stream, MaxAgeMs: c.GetMaxAgeMs(), MaxBytes: c.GetMaxBytes(), KeepMaxAge: c.MaxAgeMs == nil, KeepMaxBytes: c.MaxBytes == nil,
	}}}, nil
}

// CheckBounds refuses a transaction that would remove a stream's bound. Its effect cannot tell a 0 from a field that was left out.
func (t *Transaction) CheckBounds() *Error {
	for _, effect := range t.Effects {
		if r := effect.GetRetain(); r != nil && (r.MaxAgeMs == 0 && !r.KeepMaxAge || r.MaxBytes == 0 && !r.KeepMaxBytes) {
			return Errorf(Code_CODE_INVALID, "the transaction would remove a bound of the stream %q: give each bound or its keep field, "+
				"and remove one with Streams/Retain or `keelson stream retain`", r.Stream)
		}
	}
	return nil
}
