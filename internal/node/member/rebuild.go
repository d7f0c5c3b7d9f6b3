package member

import (
	"context"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/peers"
)

// mayRebuild is hosting.Config.MayRebuild. It also does what a later yes depends on: it has the
// group's other replicas scrub themselves, and passes the lead to one that is whole.
func (m *Member) mayRebuild(ctx context.Context, partition uint32, damaged *hosting.Hosted, found time.Time) bool {
	layout := m.Layout()
	hosts := layout.Partition(partition).GetNodes()
	peers.Survey(hosts, func(id uint32) error {
		ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
		defer cancel()
		_, err := m.cfg.Peers.Only(layout, id).Cluster(layout.Addr(id)).Scrub(ctx, &api.Scrub{Partition: partition, MaxAgeMs: time.Since(found).Milliseconds()})
		return err // A node that missed this is asked again next time.
	})
	statuses := m.AskSome(ctx, layout, hosts)
	may, successor := placement.MayRebuild(layout, statuses, partition, m.ID, time.Since(found).Milliseconds())
	if successor != 0 {
		_ = damaged.HandOverTo(ctx, successor) // likewise
	}
	return may
}
