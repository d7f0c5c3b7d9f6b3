package member

import (
	"context"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/peers"
)

// mayRebuild is hosting.Config.MayRebuild. It also does what a later yes depends on: it has the
// group's other replicas scrub themselves, and passes the lead to one that is whole.
func (m *Member) mayRebuild(ctx context.Context, partition uint32, damaged *hosting.Hosted, found time.Time) bool {
	layout := m.Layout()
	hosts := layout.Partition(partition).GetNodes()
	peers.Survey(hosts, func(id uint32) error {
		// A node that missed this is asked again next time.
		return m.Scrub(ctx, id, &api.Scrub{Partition: partition, MaxAgeMs: time.Since(found).Milliseconds()})
	})
	statuses := m.AskSome(ctx, layout, hosts)
	may, successor := placement.MayRebuild(layout, statuses, partition, m.ID, time.Since(found).Milliseconds())
	if successor != 0 {
		_ = damaged.HandOverTo(ctx, successor) // likewise
	}
	var copyBytes, ownBytes uint64
	for id, status := range statuses {
		for _, r := range status.Replicas {
			if r.Partition == partition && id == m.ID {
				ownBytes = r.Bytes
			} else if r.Partition == partition && r.Leads() {
				copyBytes = r.Bytes
			}
		}
	}
	return damaged.HasRoomToRebuild(copyBytes, ownBytes) && may
}

// Scrub has a node begin to read one of its replicas.
func (m *Member) Scrub(ctx context.Context, node uint32, wish *api.Scrub) error {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	return m.detours.Try(ctx, node, func(ctx context.Context, way detour.Way) error {
		_, err := m.client(node, way).Cluster(m.Layout().Addr(node)).Scrub(ctx, wish)
		return err
	})
}
