package hosting

import (
	"sync/atomic"

	"keelson.dev/keelson/internal/node/resources"
)

// nodeReplyBytes is for the large replies to reads that are being made, or handed to a gateway. It is stated for resources.StandardMemory.
const nodeReplyBytes = 128 << 20

// replyRoom is a node's partition.ReplyRoom. The zero value is ready.
type replyRoom struct {
	memory resources.Memory
	taken  atomic.Int64
}

// Take succeeds while any room is left, so that smaller replies cannot keep out a larger one.
func (r *replyRoom) Take(bytes int) bool {
	if r.taken.Add(int64(bytes))-int64(bytes) >= int64(r.memory.Scale(nodeReplyBytes)) {
		r.Give(bytes)
		return false
	}
	return true
}

func (r *replyRoom) Give(bytes int) { r.taken.Add(-int64(bytes)) }
