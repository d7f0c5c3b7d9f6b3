package backup

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/backup/objects"
)

// holdOf has the address in it too, since a copy of a store has the same heads.
func holdOf(store objects.Store, head catalog.Head) uint64 {
	return xxhash.Sum64String(head.Store+store.String()) | 1
}

// keepHolding tells all nodes how far the archive has come, so that they keep the rest of their logs through an outage of the store
// or of this process. If a call fails, the worst is a gap.
func (s *Shipper) keepHolding(ctx context.Context) error {
	for {
		var last *marks.Mark
		var layout *api.Layout
		j, keep := s.currentJob(), new(api.KeepLogs)
		s.locked(func() { last, layout, keep.Archive = s.last, s.layout, s.hold })
		if keep.Archive != 0 && last != nil && last.Cluster() == layout.GetClusterId() {
			for _, e := range last.Entries {
				keep.Entries = append(keep.Entries, &api.MarkedEntry{Partition: e.Partition, Index: e.Index})
			}
			var telling sync.WaitGroup
			for _, node := range layout.Nodes {
				telling.Go(func() { _, _ = call(ctx, j, node.Addr, questionTime, apiconnect.BackupsClient.KeepLogs, keep) })
			}
			telling.Wait()
		}
		if err := sleep(ctx, min(s.MarkEvery, maxPulse)); err != nil {
			return err
		}
	}
}
