package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/replica"
)

// refoundEvery separates an heir's looks at its replica, which may have yet to come from a fork.
const refoundEvery = 100 * time.Millisecond

var errLayoutChanged = api.Errorf(api.Code_CODE_CONFLICT, "the layout changed while the nodes were being asked: try again")

// Recover first fences, with a layout that removes the lost nodes and supersedes the stricken groups, and
// then tells the heirs. If it breaks off in between, those groups are still stricken, and it can be repeated.
func (s clusterService) Recover(ctx context.Context, wish *api.Recover) (*api.Recovery, error) {
	m := s.member.Load()
	if m == nil {
		return nil, errEmpty
	}
	known, statuses, err := s.surveyAll(ctx, m)
	if err != nil {
		return nil, err
	}
	next := proto.CloneOf(known)
	recovery, refusal := placement.Recover(next, statuses, wish)
	switch {
	case refusal != nil:
		return nil, refusal
	case !wish.Confirm:
		return recovery, nil
	case recovery.Groups[0].Partition == directory.ID:
		m.setLayout(next) // the directory takes it for its own, as it does any that is newer
	default:
		if _, err := s.change(ctx, func(current *api.Layout) *api.Error { return replaceLayout(current, known, next) }); err != nil {
			return nil, err
		}
	}
	s.logger.Warn("an operator has recovered the cluster", "groups", len(recovery.Groups), "given_up", wish.GiveUp, "layout", next.Version)
	return recovery, s.tellHeirs(ctx, next, recovery)
}

// replaceLayout is an edit for directory.Change, which counts the version itself.
func replaceLayout(current, expected, next *api.Layout) *api.Error {
	if current.Version != expected.Version {
		return errLayoutChanged
	}
	current.Reset()
	proto.Merge(current, next)
	current.Version = expected.Version
	return nil
}

// surveyAll asks every node, under the newest layout that any of them has.
func (s clusterService) surveyAll(ctx context.Context, m *member) (*api.Layout, placement.Statuses, error) {
	for {
		layout := m.layout.Load()
		statuses, newest := s.askEach(ctx, layout, nodeIDs(layout)), layout.Version
		for _, status := range statuses {
			newest = max(newest, status.LayoutVersion)
		}
		// Silence that is only this request's end must not be taken for a node's.
		if !m.awaitLayout(ctx, func(known *api.Layout) bool { return known.Version >= newest }) {
			return nil, nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "the nodes could not be asked in time: try again with a longer --timeout")
		}
		if m.layout.Load() == layout {
			return layout, statuses, nil
		}
	}
}

func (s clusterService) tellHeirs(ctx context.Context, layout *api.Layout, recovery *api.Recovery) error {
	for _, g := range recovery.Groups {
		bequest := &nodepb.Bequest{Layout: layout, Partition: g.Partition, FromNothing: g.Partition == directory.ID && len(g.Survivors) == 0}
		if _, err := nodepbconnect.NewSuccessionClient(s.peers.At(layout.Addr(g.Heir))).Bequeath(ctx, bequest); err != nil {
			refusal := api.Errorf(api.Code_CODE_UNAVAILABLE, "the recovery broke off at node %d, the heir of partition %d: run it again: %v",
				g.Heir, g.Partition, withoutCode(err))
			refusal.OutcomeUnknown = true
			return refusal
		}
	}
	return nil
}

// succession is the node as the Succession service.
type succession struct{ *Node }

func (s succession) Bequeath(ctx context.Context, bequest *nodepb.Bequest) (*api.Empty, error) {
	m, p := s.member.Load(), bequest.Layout.Partition(bequest.Partition)
	if m == nil || p == nil || bequest.Layout.ClusterId != m.layout.Load().ClusterId {
		return nil, errors.New("the node is not part of that cluster")
	}
	m.setLayout(bequest.Layout)
	if err := m.saveLayout(); err != nil {
		return nil, fmt.Errorf("save the layout: %w", err)
	}
	if bequest.FromNothing {
		if err := m.replicas.foundDirectory(ctx); err != nil {
			return nil, err
		}
	}
	m.running.Go(func() { m.inherit(s.ctx, p) })
	return &api.Empty{}, nil
}

// inherit returns once the group has been made anew.
func (m *member) inherit(ctx context.Context, p *api.Partition) {
	for {
		if hosted := m.replicas.get(p.Id); hosted != nil && hosted.Refound(ctx, p.Recoveries) {
			return
		}
		select {
		case <-time.After(refoundEvery):
		case <-ctx.Done():
			return
		}
	}
}

// foundDirectory makes an empty copy to go on from. All that a directory holds is the layout, which every node has.
func (rs *replicas) foundDirectory(ctx context.Context) error {
	m, cfg := rs.member, rs.member.node.cfg
	return rs.inTurn(ctx, func() error {
		rs.stop(directory.ID)
		defer rs.start(directory.ID)
		if err := rs.member.node.folder.Trash(directory.ID); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return replica.Found(cfg.FS, rs.member.node.folder.ReplicaDir(directory.ID), m.id, []uint32{m.id})
	})
}
