package workflow

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// takeBegunDeletion is for a deletion that a client brings ahead of the first partition's order. This partition may know nothing
// of it yet, so only the first one's digest shows that the filter is the same.
func takeBegunDeletion(tx *state.Tx, request *api.Bulk) *api.Error {
	order := &pb.BulkOrder{Bulk: proto.CloneOf(request), CreatedAtMs: request.BegunAtMs}
	order.Bulk.BegunAtMs, order.Bulk.BegunDigest = 0, 0
	switch {
	case tx.HasFormat(14) && request.BegunDigest == 0: // The order will bring it.
	case tx.HasFormat(14) && request.BegunDigest != digestOf(order):
		return api.Errorf(api.Code_CODE_ALREADY_EXISTS, "the deletion %q was begun with another request: send that very one", request.Id)
	case mayHaveBegun(tx, order.CreatedAtMs) && !tx.MayHaveForgottenBulk(order.CreatedAtMs):
		takeBulkOrder(tx, order)
	}
	return nil
}

// mayHaveBegun judges a client's word for the time at which a deletion began. The share's expiry will raise a mark that all namespaces
// have in common to that time, which must have passed by then. A deletion that is not believed still comes with the partitions' order.
func mayHaveBegun(tx *state.Tx, atMs int64) bool {
	return !tx.HasFormat(14) || tx.Config().Slot != 0 && atMs <= tx.Now+bulkGraceMs
}

// digestOf is never 0.
func digestOf(order *pb.BulkOrder) uint64 {
	return xxhash.Sum64(api.Encode(&pb.BulkOrder{Bulk: order.Bulk, CreatedAtMs: order.CreatedAtMs})) | 1
}
