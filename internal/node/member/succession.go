package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/nodepb"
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
	m.running.Go(func() { m.refound(m.life, bequest) })
	return nil
}

// refound returns once the group has been made anew, or a later recovery has begun.
func (m *Member) refound(ctx context.Context, bequest *nodepb.Bequest) {
	p, drop := bequest.Layout.Partition(bequest.Partition), bequest.DropUnconfirmed
	for decided := false; m.Layout().Partition(p.Id).GetRecoveries() <= p.Recoveries; {
		if hosted := m.Replicas.Get(p.Id); hosted != nil {
			if !decided {
				drop, decided = m.decideTail(ctx, p.Id, hosted.Status(ctx).Holding, drop)
			}
			if decided && ctx.Err() == nil && hosted.Refound(ctx, p.Recoveries, drop, bequest.Survivors) {
				return
			}
		}
		if !receive(ctx, time.After(refoundEvery)) {
			return
		}
	}
}

// decideTail tells whether an heir must drop its unconfirmed entries, as it does on an operator's order or if the lost majority had a later leader.
// Nothing is decided while a home that may know of one is silent, nor while the heir's clock is behind the numbers that it must leap past.
func (m *Member) decideTail(ctx context.Context, partition uint32, h *api.Holding, ordered bool) (drop, decided bool) {
	layout := m.Layout()
	switch {
	case h == nil:
		return ordered, false
	case h.ClockMs <= placement.ReachedMs(layout, partition, h):
		m.cfg.Logger.Warn("an heir waits for its clock to pass the numbers that were given out", "partition", partition)
		return ordered, false
	case ordered || h.Unconfirmed == 0:
		return ordered, true
	}
	end := placement.EndOf(layout, partition, h)
	answer := m.askAbout(ctx, layout.Nodes, []placement.LogEnd{end}, time.Now().Add(recallTimeout))
	if answer.overtakes(end) || len(end.Homes) == 0 {
		return answer.overtakes(end), true
	}
	silent := end.SilentHomes(layout, m.AskAll(ctx, layout), answer.denials)
	if len(silent) > 0 {
		m.cfg.Logger.Warn("an heir waits for partitions that may know of a later leader: start their nodes, or run `keelson cluster recover` again",
			"partition", partition, "silent", silent)
		receive(ctx, time.After(askAgain))
	}
	return false, len(silent) == 0
}
