package replica

import "keelson.dev/keelson/internal/storage/store"

// recompute mends the closed store, if an error may have come from damage to what that can work out again. If there is more
// damage, the replica meets it when it is opened again.
func (r *Replica) recompute(cause error) (mended bool) {
	if !store.IsDamage(cause) || r.stateDir == "" || !r.RecomputeCheck()() {
		return false
	}
	if err := store.Recompute(r.cfg.FS, r.stateDir, r.cfg.Store); err != nil {
		r.logger.Error("the saved catalog and filters cannot be recomputed", "error", err)
		return false
	}
	r.logger.Warn("the saved catalog or filters were damaged, and have been recomputed: check this disk", "error", cause)
	return true
}

// RecomputeCheck gives a function for any goroutine, which tells whether the store has damage that a stop of the replica would mend.
func (r *Replica) RecomputeCheck() func() bool {
	fs, dir, files := r.cfg.FS, r.stateDir, r.cfg.Store.FileCache
	return func() bool { return store.CanRecompute(fs, dir, files) }
}
