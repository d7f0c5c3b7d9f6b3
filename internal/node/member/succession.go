package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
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
	m.running.Go(func() { m.refound(m.life, bequest.Layout.Partition(bequest.Partition)) })
	return nil
}

// refound returns once the group has been made anew.
func (m *Member) refound(ctx context.Context, p *api.Partition) {
	for {
		if hosted := m.Replicas.Get(p.Id); hosted != nil && hosted.Refound(ctx, p.Recoveries) {
			return
		}
		select {
		case <-time.After(refoundEvery):
		case <-ctx.Done():
			return
		}
	}
}
