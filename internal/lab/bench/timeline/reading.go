package timeline

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Reading sums up what one reader has seen of a shipper's stream. Two readers who have seen the
// same records at the same offsets have equal Readings.
type Reading struct {
	Shipper int
	Next    uint64 // the offset after the last record
	Digest  uint64
}

// Add takes in the next record.
func (r *Reading) Add(offset uint64, record []byte) {
	const odd = 0x9e3779b97f4a7c15
	r.Next, r.Digest = offset+1, (bits.RotateLeft64(r.Digest, 27)+offset)*odd^xxhash.Sum64(record)
}
