package replica

// HoldFlushes keeps a flush from beginning, as one that is under way does.
func (r *Replica) HoldFlushes(hold bool) { r.flusher.running = hold }
