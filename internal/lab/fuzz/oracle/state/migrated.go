package state

// RoutelessKeysMs is the last time, on the aging clock, at which an idempotency key was stored without its route, or nil if none was.
func (tx *Tx) RoutelessKeysMs() *int64 { return tx.head.RoutelessKeysMs }
