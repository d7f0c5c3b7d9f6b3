package workflow

import (
	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// DigestOf is what any client can work out for a deletion.
func DigestOf(bulk *api.Bulk, begunAtMs int64) uint64 {
	return digestOf(&pb.BulkOrder{Bulk: bulk, CreatedAtMs: begunAtMs})
}
