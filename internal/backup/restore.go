package backup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
)

// Restore founds a cluster from the backup on empty nodes: those named, or else the one that answers.
// After an error it can be repeated, and then sends only what is lacking.
//
// A folder is verified first. What is in a store is read only once, and checked on its way.
func (j Job) Restore(ctx context.Context, nodes []string, replicas uint32) (*api.Restoration, error) {
	from, err := j.open(ctx)
	if err == nil && j.Store == nil {
		err = j.verify(ctx, from)
	}
	if err != nil {
		return nil, err
	}
	manifest := from.Manifest
	wish := &api.Restore{
		Manifest: &api.Manifest{Backup: manifest.Backup, TimeMs: manifest.TimeMs, Layout: manifest.Layout}, Addrs: nodes, Replicas: replicas,
	}
	// The same call first gives the plan, and founds the cluster once every node has its copies.
	restoration, err := j.tryToFound(ctx, wish)
	if err != nil || restoration.Founded {
		return restoration, err
	}
	if err := j.stageAll(ctx, from, restoration.Layout); err != nil {
		return nil, err
	}
	restoration, err = j.tryToFound(ctx, wish)
	if err == nil && !restoration.Founded {
		return nil, errors.New("a node has lost what it was sent, or another restore is under way: try again")
	}
	return restoration, err
}

// tryToFound fails with an unknown outcome if a node has got the call and not answered, since that may have founded the cluster.
func (j Job) tryToFound(ctx context.Context, wish *api.Restore) (*api.Restoration, error) {
	inDoubt := false
	restoration, err := callAny(ctx, j, longCallTime, func(c apiconnect.BackupsClient, ctx context.Context, wish *api.Restore) (*api.Restoration, error) {
		// This keeps nothing. It leaves a connection open, so that a slow look-up or handshake does not make the time stale.
		asking, cancel := context.WithTimeout(ctx, longCallTime/2)
		_, _ = c.KeepCopies(asking, &api.KeepCopies{})
		cancel()
		wish.OperatorTimeMs = time.Now().UnixMilli()
		restoration, err := c.Restore(ctx, wish)
		if refusal := driver.WireRefusal(err); refusal != nil {
			inDoubt = inDoubt || refusal.OutcomeUnknown
		} else if op, ok := errors.AsType[*net.OpError](err); err != nil && (!ok || op.Op != "dial") {
			inDoubt = true
		}
		return restoration, err
	}, wish)
	if err != nil && inDoubt && !driver.Refusal(err).GetOutcomeUnknown() {
		doubt := &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: "the cluster may have been founded: run this again", OutcomeUnknown: true}
		return nil, fmt.Errorf("%w, after: %w", doubt, err)
	}
	return restoration, err
}
