package replicas

import (
	"context"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/hosting"
)

// A replica that cannot write cannot apply the deletions that would give it room. So if its group has since
// shrunk by a third, and can do without it just as it could without a damaged one, it is deleted and fetched again.

const (
	// A replica is stuck once it has failed anew at so many looks in a row, on a disk that is nearly full.
	lookAtFullEvery = 3 * time.Second
	stuckLooks      = 4
)

type failing struct {
	failures uint64
	looks    int
	since    time.Time
}

func (s *Set) keepRelievingDisk(ctx context.Context) {
	var last map[*hosting.Hosted]failing
	for {
		select {
		case <-time.After(lookAtFullEvery):
		case <-ctx.Done():
			return
		}
		if !s.room.Space().IsShort() {
			last = nil
			continue
		}
		next := map[*hosting.Hosted]failing{}
		for _, p := range s.cfg.Layouts.Layout().PartitionsOn(s.cfg.Node) {
			hosted := s.Get(p.Id)
			if hosted == nil {
				continue
			}
			f, failures := last[hosted], hosted.Failures()
			if f.looks == 0 || f.failures == failures {
				f = failing{since: time.Now()}
			}
			if next[hosted] = (failing{failures, f.looks + 1, f.since}); f.looks < stuckLooks {
				continue
			}
			if err := s.rebuildIfShrunk(ctx, p.Id, hosted, f.since); err != nil && ctx.Err() == nil {
				s.cfg.Logger.Warn("cannot rebuild a replica that the full disk has stopped", "partition", p.Id, "error", err)
			}
		}
		last = next
	}
}

func (s *Set) rebuildIfShrunk(ctx context.Context, id uint32, hosted *hosting.Hosted, since time.Time) error {
	own, leastGain := replica.StateBytes(s.closed(id)), s.room.Space().Headroom()/8/int64(max(len(s.All()), 1))
	var group replica.Served
	for _, r := range s.cfg.AskHosts(ctx, s.cfg.Layouts.Layout().Partition(id)) {
		if r.Leads() && r.Term > group.Term && int64(r.Bytes)*3/2+leastGain < own {
			group = replica.Served{Term: r.Term, Index: r.AppliedIndex, EraStart: r.Holding.GetEraStart()}
		}
	}
	if group.Term == 0 || !s.cfg.MayRebuild(ctx, id, hosted, since) {
		return nil
	}
	return s.inTurn(ctx, func() error {
		if s.running[id] != hosted {
			return nil
		}
		// Of two nodes that come this far together, at least one sees that the other has stopped its replica.
		s.stop(id)
		defer s.start(id)
		if !s.cfg.MayRebuild(ctx, id, hosted, since) || s.cfg.Layouts.Halted() != "" {
			return nil
		}
		s.cfg.Logger.Warn("the full disk keeps a replica from following its group's deletions, so it is rebuilt", "partition", id)
		return replica.Discard(s.closed(id), group)
	})
}

// DiskSpare is the free room besides the headroom, or nil if the file system does not tell.
func (s *Set) DiskSpare() *int64 {
	if space := s.room.Space(); space.Total > 0 {
		return new(space.Free - space.Headroom())
	}
	return nil
}
