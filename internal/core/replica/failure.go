package replica

import (
	"errors"

	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

var errDamaged = errors.New("replica is damaged")

// IsDamage tells whether an error means that files are corrupt or missing, and not that the disk fails.
func IsDamage(err error) bool {
	return err != nil && (errors.Is(err, errDamaged) || errors.Is(err, raftlog.ErrDamaged) || store.IsDamage(err))
}

// Fail stops the replica: the next Advance returns err. It is for a
// store.Failure that the Machine meets outside Advance. If err is damage, the
// next Open rebuilds the replica from its peers.
func (r *Replica) Fail(err error) {
	if r.err == nil {
		r.logger.Error("replica stopped", "error", err)
		r.err = err
	}
}

// catch is deferred wherever the disk may be read.
func (r *Replica) catch() {
	if err := store.Recovered(recover()); err != nil {
		r.Fail(err)
	}
}
