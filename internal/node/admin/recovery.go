package admin

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

var errLayoutChanged = api.Errorf(api.Code_CODE_CONFLICT, "the layout changed while the nodes were being asked: try again")

// Recover first fences, with a layout that removes the lost nodes and supersedes the stricken groups, and
// then tells the heirs. If it breaks off in between, those groups are still stricken, and it can be repeated.
func (s clusterService) Recover(ctx context.Context, wish *api.Recover) (*api.Recovery, error) {
	operator, noClock := member.NewOperatorClock(wish.OperatorTimeMs)
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	if wish.Confirm {
		if err := cmp.Or(s.requireCurrentCaller(ctx, api.Code_CODE_DENIED), noClock); err != nil {
			return nil, err
		}
	}
	// The layout's version leaps to this time, which no heir checks if none has a copy.
	wish.OperatorTimeMs = min(wish.OperatorTimeMs, time.Now().UnixMilli())
	var known, next *api.Layout
	var recovery *api.Recovery
	for stale := true; stale; { // The heirs are chosen again after a wait for their clocks.
		var findings member.Findings
		if known, findings, err = askUnderNewest(ctx, m, false); err != nil {
			return nil, err
		}
		next = proto.CloneOf(known)
		var refusal *api.Error
		if recovery, refusal = placement.Recover(next, findings.Statuses, wish); refusal != nil {
			return nil, refusal
		}
		if !wish.Confirm {
			return recovery, nil
		}
		if stale, err = m.AwaitLeaps(ctx, operator, known, heirsWithCopies(recovery)); err != nil {
			return nil, err
		}
	}
	switch {
	case m.Layout() != known:
		return nil, errLayoutChanged
	case recovery.Groups[0].Partition == directory.ID:
		directory.Branch(next, known)
		m.SetLayout(next) // the directory takes it for its own, as it does any that is newer
	default:
		wanted := next
		if next, err = s.change(ctx, func(current *api.Layout) *api.Error { return replaceLayout(current, known, wanted) }); err != nil {
			return nil, err
		}
	}
	s.Logger.Warn("an operator has recovered the cluster", "groups", len(recovery.Groups), "given_up", wish.GiveUp, "layout", next.Version)
	return recovery, tellHeirs(ctx, m, next, recovery, wish.DropUnconfirmed)
}

// heirsWithCopies lists the partitions that each node inherits from a copy of its own.
func heirsWithCopies(recovery *api.Recovery) map[uint32][]uint32 {
	byNode := map[uint32][]uint32{}
	for _, g := range recovery.Groups {
		if len(g.Survivors) > 0 {
			byNode[g.Heir] = append(byNode[g.Heir], g.Partition)
		}
	}
	return byNode
}

// replaceLayout is an edit for Writer.Change, which sets the version and the timeline itself.
func replaceLayout(current, expected, next *api.Layout) *api.Error {
	if current.Version != expected.Version || current.Timeline != expected.Timeline {
		return errLayoutChanged
	}
	current.Reset()
	proto.Merge(current, next)
	current.Version = expected.Version
	return nil
}

// askUnderNewest asks every node, under the newest layout that any of them has.
func askUnderNewest(ctx context.Context, m *member.Member, toVouch bool) (*api.Layout, member.Findings, error) {
	for {
		layout := m.Layout()
		findings := m.AskAllAndRecall(ctx, layout, toVouch)
		caughtUp := true
		for _, status := range findings.Statuses {
			caughtUp = caughtUp && (status.Error != "" || m.AwaitVersion(ctx, status.LayoutTimeline, status.LayoutVersion))
		}
		// Silence that is only this request's end must not be taken for a node's.
		if !caughtUp || ctx.Err() != nil {
			return nil, member.Findings{}, api.Errorf(api.Code_CODE_UNAVAILABLE, "the nodes could not be asked in time: try again with a longer --timeout")
		}
		if m.Layout() == layout {
			return layout, findings, nil
		}
	}
}

func tellHeirs(ctx context.Context, m *member.Member, layout *api.Layout, recovery *api.Recovery, drop bool) error {
	for _, g := range recovery.Groups {
		bequest := &nodepb.Bequest{Layout: layout, Partition: g.Partition, FromNothing: g.Partition == directory.ID && len(g.Survivors) == 0}
		bequest.Survivors = g.Survivors
		bequest.DropUnconfirmed = drop && g.Partition != directory.ID // The directory's last entry may revoke a token.
		if _, err := m.ByPresentWay(ctx, layout, g.Heir).Succession(layout.Addr(g.Heir)).Bequeath(ctx, bequest); err != nil {
			return brokeOff("the recovery broke off at node %d, the heir of partition %d: run it again: %v",
				g.Heir, g.Partition, peers.WithoutCode(err))
		}
	}
	return nil
}
