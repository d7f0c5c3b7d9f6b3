package hosting

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

// A consumer group's position never goes back, so one beyond its stream's end would make the group skip records for
// good. The log cannot judge this, since the stream may live in another partition. So the leader holds a command that
// saves positions until it has read the streams' ends. Every client's commands come this way, whatever its protocol.
// An end only grows within an epoch, so a position that has passed is still right when the command applies.

const (
	// maxHeldSyncs bounds the commands that a replica holds in this way, and maxEndReads the reads for each at a time.
	maxHeldSyncs = 4096
	maxEndReads  = 64
	// These bound the same for the whole process, since each takes a goroutine that no client's budget counts.
	allHeldSyncs = 4 * maxHeldSyncs
	allEndReads  = 1024
	// endReadTime is how long a command is held at most. Its client then sends it again, and the check goes on where it was.
	endReadTime = 2 * time.Second
	// progressTime is how long that place is remembered.
	progressTime = 10 * time.Second
)

var heldSyncs, endReads = semaphore.NewWeighted(allHeldSyncs), semaphore.NewWeighted(allEndReads)

var errTooManySyncs = api.Errorf(api.Code_CODE_OVERLOADED, "too many consumer groups' positions are being checked: try again")

// checkProgress remembers how many of a sync's first positions have passed, for the few whose check has run out of time.
type checkProgress struct {
	mu    sync.Mutex
	syncs map[[sha256.Size]byte]passedPositions
}

type passedPositions struct {
	count int
	at    time.Time
}

func (p *checkProgress) passed(key [sha256.Size]byte) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if passed, ok := p.syncs[key]; ok && time.Since(passed.at) < progressTime {
		return passed.count
	}
	return 0
}

func (p *checkProgress) note(key [sha256.Size]byte, count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.syncs == nil {
		p.syncs = map[[sha256.Size]byte]passedPositions{}
	}
	maps.DeleteFunc(p.syncs, func(_ [sha256.Size]byte, old passedPositions) bool { return time.Since(old.at) >= progressTime })
	if old, ok := p.syncs[key]; count > old.count && (ok || len(p.syncs) < maxHeldSyncs) {
		p.syncs[key] = passedPositions{count, time.Now()}
	}
}

// holdForPositions takes a request that saves positions, and submits it once they are checked. It reports false for any other.
func (l *loop) holdForPositions(r *partition.Request) bool {
	cmd := r.Command()
	if !slices.ContainsFunc(cmd.GetEffects(), savesPositions) {
		return false
	}
	if l.heldSyncs.Add(1) > maxHeldSyncs || !heldSyncs.TryAcquire(1) {
		l.heldSyncs.Add(-1)
		r.Refuse(errTooManySyncs)
		return false
	}
	l.working.Go(func() {
		defer l.heldSyncs.Add(-1)
		defer heldSyncs.Release(1)
		if refusal := l.checkCommand(cmd); refusal != nil {
			r.Refuse(refusal)
		}
		l.post(func() { l.partition.Submit(r) })
	})
	return true
}

func savesPositions(effect *api.Effect) bool {
	sync := effect.GetSyncGroup()
	return len(sync.GetHolding())+len(sync.GetReleasing()) > 0
}

func (l *loop) checkCommand(cmd *api.Command) *api.Error {
	ctx, cancel := context.WithTimeout(l.ctx, endReadTime)
	defer cancel()
	for _, effect := range cmd.Effects {
		if !savesPositions(effect) {
			continue
		}
		err := l.checkPositions(ctx, cmd.Namespace, effect.GetSyncGroup())
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.Code_CODE_INVALID {
			return refusal
		} else if err != nil {
			return api.Errorf(api.Code_CODE_UNAVAILABLE, "the group's positions cannot be checked against its streams' ends: %v", err)
		}
	}
	return nil
}

// checkPositions reads no end for a position that is saved already. So idle streams cost nothing, and a stream
// whose partition is down does not keep a member from renewing its lease for the others.
func (l *loop) checkPositions(ctx context.Context, namespace string, sync *api.SyncGroup) error {
	reply, err := l.cfg.Ask(ctx, &api.Query{
		Namespace: namespace, Consistency: api.Consistency_CONSISTENCY_HINT,
		Kind: &api.Query_DescribeGroup{DescribeGroup: &api.DescribeGroup{Group: sync.Group}},
	})
	if err != nil {
		return err
	}
	saved := map[string]*api.GroupInfo_Stream{}
	for _, s := range reply.GetGroup().GetStreams() {
		saved[s.Stream] = s
	}
	positions := slices.Concat(sync.Holding, sync.Releasing)
	key := sha256.Sum256(append([]byte(namespace+"\x00"), api.Encode(sync)...))
	from, passed := l.checkProgress.passed(key), make([]bool, len(positions))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxEndReads)
	for i := from; i < len(positions) && err == nil; i++ {
		position := positions[i]
		check := func() error {
			err := l.checkPosition(ctx, namespace, position)
			passed[i] = err == nil
			return err
		}
		switch old := saved[position.Stream]; {
		case position.Offset <= old.GetOffset() && position.GetEpoch() <= old.GetEpoch():
			passed[i] = true
		case endReads.TryAcquire(1):
			reads.Go(func() error {
				defer endReads.Release(1)
				return check()
			})
		default: // It reads for itself. To wait for a place would be to wait for other groups, whose streams may be down.
			err = check()
		}
	}
	if err = cmp.Or(reads.Wait(), err); err != nil {
		l.checkProgress.note(key, from+slices.Index(passed[from:], false))
	}
	return err
}

// checkPosition first asks any replica, which can answer without a leader. Only a linearizable read may refuse the position.
func (l *loop) checkPosition(ctx context.Context, namespace string, position *api.Position) error {
	var stream *api.StreamInfo
	for _, consistency := range []api.Consistency{api.Consistency_CONSISTENCY_STALE, api.Consistency_CONSISTENCY_LINEARIZABLE} {
		reply, err := l.cfg.Ask(ctx, &api.Query{
			Namespace: namespace, Consistency: consistency,
			Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: position.Stream}},
		})
		if stream = reply.GetStream(); err != nil || mayHaveRead(position, stream) {
			return err
		}
	}
	if position.GetEpoch() > stream.Epoch {
		return api.Errorf(api.Code_CODE_INVALID, "the position in the stream %q has the epoch %d, and the stream is at %d: "+
			"give the epoch that came with the last record that was handled", position.Stream, position.GetEpoch(), stream.Epoch)
	}
	return api.Errorf(api.Code_CODE_INVALID, "the position %d is beyond the end of the stream %q, which is %d: "+
		"give the offset after the last record that was handled", position.Offset, position.Stream, stream.End)
}

// mayHaveRead is true of any offset from an earlier epoch. The stream may have been longer then, and a read will take it back.
func mayHaveRead(position *api.Position, stream *api.StreamInfo) bool {
	if position.Epoch != nil && *position.Epoch != stream.GetEpoch() {
		return *position.Epoch < stream.GetEpoch()
	}
	return position.Offset <= stream.GetEnd()
}
