package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/replicas"
)

var errEmpty = api.Errorf(api.Code_CODE_UNAVAILABLE,
	"this node belongs to no cluster yet: found one with `keelson cluster init`, or start it with --join")

// ErrRemoved is why a node ends that is no longer part of its cluster.
var ErrRemoved = errors.New("the node has been removed from its cluster")

// checkPlace says why this process cannot be that node, if it cannot. A lone node may change its address.
func (n *Node) checkPlace(id uint32, layout *api.Layout) error {
	switch known := layout.Addr(id); {
	case known == "":
		return fmt.Errorf("%w: it was node %d of cluster %s. To come back as a new node, move %s aside and start it with --join. "+
			"If a recovery gave the node up, that folder may hold the only copy of its last writes",
			ErrRemoved, id, layout.ClusterId, n.cfg.Dir)
	case known != n.Addr() && len(layout.Nodes) > 1:
		return fmt.Errorf("%s holds the node that its cluster knows as %s: start it with that address, not %s", n.cfg.Dir, known, n.Addr())
	}
	return checkFormat(layout)
}

func checkFormat(layout *api.Layout) error {
	return format.Check("cluster "+layout.ClusterId, layout.Format)
}

// adopt gives an empty node an identity for good. founded says that its cluster begins with that.
func (n *Node) adopt(identity *nodepb.Identity, founded bool) error {
	if err := n.folder.SaveIdentity(identity); err != nil {
		return fmt.Errorf("save the node's identity: %w", err)
	}
	n.empty.adopted, n.empty.founded = identity, founded
	return n.resumeAdoption()
}

// resumeAdoption makes the node a member if it has saved an identity, as a restart would. It needs mu.
func (n *Node) resumeAdoption() error {
	if n.empty.adopted == nil || n.ctx.Err() != nil {
		return n.ctx.Err()
	}
	if err := n.become(n.empty.adopted, n.empty.founded); err != nil {
		n.empty.founded = false // The others may go on meanwhile.
		return err
	}
	n.empty.adopted = nil
	return nil
}

// become makes the node the member that its disk says it is.
func (n *Node) become(identity *nodepb.Identity, founded bool) error {
	if err := n.folder.RestoreStaged(identity); err != nil {
		return err
	}
	n.revokeKeys(identity.Layout)
	m, err := member.New(n.ctx, member.Config{
		Machine: replicas.Machine{
			Folder: n.folder, WitnessDir: n.cfg.WitnessDir, WasKilled: n.cfg.WasKilled, KilledFromOutside: n.cfg.KilledFromOutside,
			Now: n.cfg.Now, Tune: n.cfg.Tune, ScrubEvery: n.cfg.ScrubEvery, Rows: n.cfg.Rows, Logger: n.logger,
			Memory: n.cfg.Memory, CachesSharedBy: n.cfg.CachesSharedBy, KeepLog: n.cfg.KeepLog, MakeRoomFor: n.leaveFilesFor,
		},
		Addr: n.Addr(), Zone: n.cfg.Zone, Seeds: n.cfg.Join, Founded: founded, Peers: n.peers, Refusals: &n.refusals, Describe: n.describe,
		Receipts: n.cfg.Receipts,
		Learned: func(layout *api.Layout) {
			n.revokeKeys(layout)
			if err := n.checkPlace(identity.Node, layout); err != nil {
				n.cancel(err)
			}
		},
	}, identity)
	if err != nil {
		return err
	}
	n.member.Store(m)
	m.Start()
	n.logger.Info("the node is part of a cluster", "cluster", identity.Layout.ClusterId, "node", m.ID, "replicas", len(m.Replicas.All()))
	return nil
}

func (n *Node) revokeKeys(layout *api.Layout) {
	if certs := n.cfg.Certs; certs != nil {
		certs.SetRevoked(layout.RevokedKeys)
		n.peerKeys.EndRevoked(certs.IsRevoked)
		n.operators.SetRevoked(layout.RevokedOperators)
	}
}

func (n *Node) asMember() (*member.Member, error) {
	if m := n.member.Load(); m != nil {
		return m, nil
	}
	return nil, errEmpty
}

func (n *Node) asMemberOf(cluster string) (*member.Member, error) {
	if m := n.member.Load(); m != nil && m.Layout().ClusterId == cluster {
		return m, nil
	}
	return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "this node is not part of cluster %.40s", cluster)
}

// peerServices is the node as the services that only a member can give to other nodes: Admission, Gossip and Succession.
type peerServices struct{ *Node }

func (s peerServices) Admit(ctx context.Context, application *nodepb.Application) (*api.Layout, error) {
	m, err := s.asMemberOf(application.ClusterId)
	if err != nil {
		return nil, err
	}
	return m.Admit(ctx, application)
}

func (s peerServices) Compare(ctx context.Context, theirs *nodepb.Version) (*nodepb.Comparison, error) {
	m, err := s.asMember()
	if err != nil {
		s.calledBy(theirs.Addr)
		return nil, err
	}
	if access.CallerOf(ctx).Removed {
		return m.Gossip.AnswerRemoved(theirs), nil
	}
	return m.Gossip.Answer(theirs), nil
}

func (s peerServices) Confirm(ctx context.Context, theirs *nodepb.Version) (*api.Empty, error) {
	m, err := s.asMemberOf(theirs.ClusterId)
	if err != nil {
		return nil, err
	}
	m.Gossip.Heard(theirs.Addr, theirs.Timeline, theirs.Version)
	if !m.AwaitVersion(ctx, theirs.Timeline, theirs.Version) {
		return nil, ctx.Err()
	}
	return &api.Empty{}, m.SaveLayout()
}

func (s peerServices) Relink(context.Context, *api.Empty) (*api.Empty, error) {
	m, err := s.asMember()
	if err != nil {
		return nil, err
	}
	m.Replicas.CloseLinks()
	return &api.Empty{}, nil
}

func (s peerServices) Bequeath(ctx context.Context, bequest *nodepb.Bequest) (*api.Empty, error) {
	m, err := s.asMemberOf(bequest.Layout.GetClusterId())
	if err != nil || bequest.Layout.Partition(bequest.Partition) == nil {
		return nil, errors.New("the node is not part of that cluster")
	}
	return &api.Empty{}, m.Inherit(ctx, bequest)
}

func (s peerServices) Recall(ctx context.Context, at *nodepb.Standpoint) (*nodepb.Recollection, error) {
	m, err := s.asMemberOf(at.ClusterId)
	if err != nil {
		return nil, err
	}
	return m.Recall(ctx, at), nil
}

func (s peerServices) Measure(ctx context.Context, group *nodepb.Group) (*nodepb.Measurement, error) {
	m, err := s.asMemberOf(group.ClusterId)
	if err != nil {
		return nil, err
	}
	return m.Measure(ctx, group.Partition)
}

func (n *Node) serveTunnel(w http.ResponseWriter, r *http.Request) {
	if m := n.member.Load(); m != nil {
		m.ServeTunnel(w, r)
	} else {
		http.Error(w, errEmpty.Message, http.StatusServiceUnavailable)
	}
}

func (n *Node) serveLink(w http.ResponseWriter, r *http.Request) {
	m := n.member.Load()
	if m == nil {
		n.calledBy(member.DialerAddr(r))
		http.Error(w, errEmpty.Message, http.StatusServiceUnavailable)
		return
	}
	m.ServeLink(w, r)
}
