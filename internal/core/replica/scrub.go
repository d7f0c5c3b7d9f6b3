package replica

import (
	"fmt"

	"keelson.dev/keelson/internal/storage/scrub"
)

// Parts lists what a scrub must read, which is nothing while the disk is empty or a snapshot is being installed.
func (r *Replica) Parts() []scrub.Part {
	if r.err != nil || r.raft == nil {
		return nil
	}
	log, store := r.log, r.store
	parts := append(log.Parts(), store.Parts()...)
	for i, part := range parts {
		parts[i].Needed = func() bool { return r.err == nil && r.log == log && r.store == store && part.Needed() }
	}
	return parts
}

// Rebuild stops the replica for damage that a scrub has found. The next Open fetches all of it from its peers.
func (r *Replica) Rebuild(damage error) { r.Fail(fmt.Errorf("%w: %w", errDamaged, damage)) }
