package admin

import (
	"context"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/member"
)

// Refuse changes the layout twice. The first change names the item, while too few replicas are open to commit anything.
// The second reopens the others, once all have saved the first. Otherwise an open or restarted replica could learn that the entry is
// committed before it learned of the refusal. If this breaks off in between, it can be repeated.
func (s clusterService) Refuse(ctx context.Context, wish *api.Refuse) (*api.Quarantine, error) {
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	known := m.Layout()
	statuses := m.AskSome(ctx, known, known.Partition(wish.Partition).Hosts())
	var quarantine *api.Quarantine
	layout, err := s.changeOnce(ctx, func(layout *api.Layout) (refusal *api.Error) {
		if layout.Version != known.Version {
			return errLayoutChanged
		}
		quarantine, refusal = placement.Refuse(layout, statuses, wish)
		return refusal
	})
	if err != nil {
		return nil, err
	}
	s.Logger.Warn("an operator has refused a part of an entry", "partition", wish.Partition, "index", wish.Index, "item", quarantine.Description)
	for id, status := range statuses {
		if status.Error == "" && !awaitLayoutAt(ctx, m, layout, id) {
			return nil, brokeOff("node %d has not saved the refusal, so the replicas stay closed: run this again", id)
		}
	}
	// The request's id is used up by now.
	_, err = s.change(ctx, func(layout *api.Layout) *api.Error { return placement.Reopen(layout, wish.Partition) })
	return quarantine, err
}

func (s clusterService) Reopen(ctx context.Context, wish *api.Reopen) (*api.Layout, error) {
	return s.changeOnce(ctx, func(layout *api.Layout) *api.Error { return placement.Reopen(layout, wish.Partition) })
}

// awaitLayoutAt reports whether a node had this layout, or a later one, on its disk in time.
func awaitLayoutAt(ctx context.Context, m *member.Member, layout *api.Layout, node uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, changeTime)
	defer cancel()
	var pause driver.Backoff
	for m.AskSome(ctx, layout, []uint32{node})[node].GetSavedLayoutVersion() < layout.Version {
		if pause.Wait(ctx) != nil {
			return false
		}
	}
	return true
}
