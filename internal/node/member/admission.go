package member

import (
	"context"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

const (
	// admitTime is how long an applicant is kept waiting for the directory. It is short, since a node that
	// has a place already may be just what the directory is waiting for.
	admitTime = time.Second
	// maxApplicants bounds those that wait at one node, and go into one change of the layout.
	maxApplicants = 1024
)

// applicant is an application that waits for its answer.
type applicant struct {
	*nodepb.Application
	key     string // that of its certificate, if it has one
	refusal *api.Error
	layout  chan *api.Layout
}

// Admit gives the directory's own layout, with the applicant in it if it may be.
func (m *Member) Admit(ctx context.Context, application *nodepb.Application) (*api.Layout, error) {
	if refusal := directory.CheckNode(application.Addr, application.Zone); refusal != nil {
		return nil, refusal
	}
	key, refusal := m.callBack(ctx, application.Addr)
	if refusal != nil {
		return nil, refusal
	}
	waiting := &applicant{Application: application, key: key, layout: make(chan *api.Layout, 1)}
	select {
	case m.applicants <- waiting:
	default:
		return nil, api.Errorf(api.Code_CODE_OVERLOADED, "more than %d nodes are waiting to join: try again", maxApplicants)
	}
	select {
	case layout := <-waiting.layout:
		if waiting.refusal != nil {
			return nil, waiting.refusal
		}
		if layout != nil {
			return layout, nil
		}
	case <-time.After(admitTime):
	case <-ctx.Done():
	}
	return nil, api.Errorf(api.Code_CODE_UNAVAILABLE, "the directory does not answer")
}

// callBack makes sure that an applicant's address leads to an empty node. A wrong one would add a
// node that never answers, or give a second process the id of a running one. It gives the applicant's key.
func (m *Member) callBack(ctx context.Context, addr string) (key string, _ *api.Error) {
	ctx, cancel := context.WithTimeout(ctx, admitTime)
	defer cancel()
	status, err := m.cfg.Peers.Cluster(addr).LocalStatus(ctx, &api.Empty{})
	switch {
	case err != nil:
		return "", api.Errorf(api.Code_CODE_INVALID, "%s cannot reach this node at %s: check --listen, --advertise and the firewall: %v",
			m.cfg.Addr, addr, peers.WithoutCode(err))
	case status.ClusterId != "":
		return "", api.Errorf(api.Code_CODE_CONFLICT, "node %d of cluster %s is running at %s: give this node an --advertise of its own",
			status.Node.GetId(), status.ClusterId, addr)
	}
	return status.Key, nil
}

// checkFirstNewcomer lets a cluster that has only ever had one node grow only by a node that its --join names.
// No copy of its folder from until now knows of another node, so its flags are all that can make such a copy wait (lone.go).
func (m *Member) checkFirstNewcomer(layout *api.Layout, addr string) *api.Error {
	if layout.LastNode > 1 || slices.Contains(m.cfg.Seeds, addr) {
		return nil
	}
	return api.Errorf(api.Code_CODE_INVALID, "the cluster's one node must know of this one first: restart %s with %s in its --join, "+
		"and keep it there, so that an old copy of its folder can never start alone", m.cfg.Addr, addr)
}

// admitAll puts all who are waiting into one change of the layout.
func (m *Member) admitAll(ctx context.Context) {
	for {
		var batch []*applicant
		select {
		case first := <-m.applicants:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for range len(m.applicants) {
			batch = append(batch, <-m.applicants)
		}
		attempt, cancel := context.WithTimeout(ctx, peers.AskTime)
		// If this fails, they get no layout, and apply again.
		layout, _ := m.ChangeLayout(attempt, func(layout *api.Layout) *api.Error {
			for _, a := range batch {
				if a.RejoinOnly {
					continue
				}
				if a.refusal = m.checkFirstNewcomer(layout, a.Addr); a.refusal == nil {
					a.refusal = directory.Admit(layout, a.Addr, a.Zone)
				}
				// It may be removed before the controller has heard from it.
				if node := layout.NodeAt(a.Addr); node != nil && len(node.Keys) == 0 && a.key != "" {
					node.Keys = []string{a.key}
				}
			}
			return nil
		})
		cancel()
		for _, a := range batch {
			a.layout <- layout
		}
	}
}
