package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/view"
)

// refoundEvery separates an heir's looks at its replica, which may have yet to come from a fork.
const refoundEvery = 100 * time.Millisecond

// recallPatience is how long an heir or a vouch waits for replicas that are still opening or applying their logs. They then count as silent.
const recallPatience = 30 * time.Second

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
				asked, overtaken = true, holding.Unconfirmed > 0 && m.isOvertaken(ctx, layout.Nodes, at, recallPatience)
			}
			if asked && ctx.Err() == nil && hosted.Refound(ctx, p.Recoveries, overtaken) {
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
// Nodes that may soon know more are asked again, for as long as patience lasts.
func (m *Member) isOvertaken(ctx context.Context, nodes []*api.Node, at *nodepb.Standpoint, patience time.Duration) bool {
	for deadline := time.Now().Add(patience); ; {
		answers := peers.Survey(nodes, func(node *api.Node) *nodepb.Recollection {
			ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
			defer cancel()
			recalled, _ := m.cfg.Peers.Succession(node.Addr).Recall(ctx, at)
			return recalled
		})
		if slices.ContainsFunc(answers, (*nodepb.Recollection).GetOvertaken) {
			return true
		}
		var pending []*api.Node
		for i, answer := range answers {
			if answer.GetPending() {
				pending = append(pending, nodes[i])
			}
		}
		if nodes = pending; len(nodes) == 0 || !time.Now().Before(deadline) || !receive(ctx, time.After(refoundEvery)) {
			return false
		}
	}
}

// AskAllAndRecall is AskAll, and also puts an heir's question for each group that a vouch might let go on. It lists those whose best log
// is overtaken, and marks their disks as old in the statuses, so that they need a recovery. journal/bug-L32-a-vouched-site-repeats-a-request.md has the argument.
//
// If a vouch is to follow, it waits for replicas that are opening, and also asks for groups whose best log may be out of reach.
func (m *Member) AskAllAndRecall(ctx context.Context, layout *api.Layout, toVouch bool) (statuses placement.Statuses, overtaken []uint32) {
	statuses = m.AskAll(ctx, layout)
	answering := slices.DeleteFunc(slices.Clone(layout.Nodes), func(n *api.Node) bool { return statuses[n.Id].Error != "" })
	ends := placement.UnconfirmedEnds(layout, statuses, toVouch)
	var patience time.Duration
	if toVouch {
		patience = recallPatience
	}
	deadline := time.Now().Add(patience)
	heard := peers.Survey(ends, func(end placement.LogEnd) bool {
		// A later era may be that of a rival history which was given up, and so says nothing against these disks.
		lastOfEra := end.Term | (1<<format.EraBits - 1)
		at := &nodepb.Standpoint{ClusterId: layout.ClusterId, Partition: end.Partition, Term: end.Term, Counter: end.Counter, UpToTerm: lastOfEra}
		return m.isOvertaken(ctx, answering, at, time.Until(deadline))
	})
	if !slices.Contains(heard, true) {
		return statuses, nil
	}
	// These very replicas may have elected the later leader since they were asked. Only what they lack after the answer shows a loss.
	maps.Copy(statuses, m.survey(ctx, answering))
	still := placement.UnconfirmedEnds(layout, statuses, toVouch)
	for i, end := range ends {
		sameTerm := func(now placement.LogEnd) bool { return now.Partition == end.Partition && now.Term == end.Term }
		if heard[i] && slices.ContainsFunc(still, sameTerm) {
			statuses.MarkOvertaken(end.Partition)
			overtaken = append(overtaken, end.Partition)
		}
	}
	return statuses, overtaken
}

// Recall answers an heir's question. A replica that is stuck is left out in time for the answer to arrive.
func (m *Member) Recall(ctx context.Context, at *nodepb.Standpoint) *nodepb.Recollection {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime/2)
	defer cancel()
	var overtaken, pending atomic.Bool
	m.Replicas.Each(func(h *hosting.Hosted) {
		heard, later := h.HeardAfter(ctx, view.Standpoint{Partition: at.Partition, Term: at.Term, Counter: at.Counter, UpToTerm: at.UpToTerm})
		overtaken.CompareAndSwap(false, heard)
		pending.CompareAndSwap(false, later)
	})
	return &nodepb.Recollection{Overtaken: overtaken.Load(), Pending: pending.Load()}
}
