package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

// refoundEvery separates an heir's looks at its replica, which may have yet to come from a fork.
const refoundEvery = 100 * time.Millisecond

// Inherit saves the layout of a recovery, and then makes the bequeathed group anew in the background.
func (m *Member) Inherit(ctx context.Context, bequest *nodepb.Bequest) error {
	if _, sameHistory := m.adopt(bequest.Layout); !sameHistory {
		return errors.New("the cluster has two histories, and this node has the other; " + runbook)
	}
	if err := m.SaveLayout(); err != nil {
		return fmt.Errorf("save the layout: %w", err)
	}
	if bequest.FromNothing {
		// An empty directory will do. All that one holds is the layout, which every node has.
		if err := m.Replicas.FoundAlone(ctx, directory.ID); err != nil {
			return err
		}
	}
	m.running.Go(func() { m.refound(m.life, bequest.Layout, bequest.Layout.Partition(bequest.Partition)) })
	return nil
}

// refound returns once the group has been made anew.
func (m *Member) refound(ctx context.Context, layout *api.Layout, p *api.Partition) {
	var asked, overtaken bool
	for {
		if hosted := m.Replicas.Get(p.Id); hosted != nil {
			if holding, counter, err := hosted.Holding(ctx); err == nil && holding != nil && !asked {
				at := &nodepb.Standpoint{ClusterId: layout.ClusterId, Partition: p.Id, Term: holding.LastTerm, Counter: counter}
				asked, overtaken = true, holding.Unconfirmed > 0 && m.isOvertaken(ctx, layout, at)
			}
			if asked && hosted.Refound(ctx, p.Recoveries, overtaken) {
				return
			}
		}
		select {
		case <-time.After(refoundEvery):
		case <-ctx.Done():
			return
		}
	}
}

// isOvertaken asks all nodes whether the lost majority had a later leader than the heir knows of. That may have replaced the heir's last entries,
// and other partitions may have acted on what it did in their place. A node that does not answer counts as having heard nothing.
func (m *Member) isOvertaken(ctx context.Context, layout *api.Layout, at *nodepb.Standpoint) bool {
	return slices.Contains(peers.Survey(layout.Nodes, func(node *api.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
		defer cancel()
		recalled, _ := m.cfg.Peers.Succession(node.Addr).Recall(ctx, at)
		return recalled.GetOvertaken()
	}), true)
}

// Recall answers an heir's question. A replica that is stuck is left out in time for the answer to arrive.
func (m *Member) Recall(ctx context.Context, at *nodepb.Standpoint) *nodepb.Recollection {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime/2)
	defer cancel()
	var overtaken atomic.Bool
	m.Replicas.Each(func(h *hosting.Hosted) {
		if h.HeardAfter(ctx, at.Partition, at.Term, at.Counter) {
			overtaken.Store(true)
		}
	})
	return &nodepb.Recollection{Overtaken: overtaken.Load()}
}
