package api

import (
	"bytes"
	"encoding/binary"
	"math"
)

// RunsPage is the page token at which a list of runs goes on after a run, in any partition. The order is newest first, and
// then by id. The token is a bound in a partition's index of runs, whose keys have the time, the id and a zero byte.
func RunsPage(createdAtMs int64, runID string) []byte {
	return append(append(binary.BigEndian.AppendUint64(nil, uint64(math.MaxInt64-createdAtMs)), runID...), 1)
}

// ParseRunsPage undoes RunsPage. It also reads a partition's own token, which has the whole key of the last run.
func ParseRunsPage(token []byte) (createdAtMs int64, runID string, ok bool) {
	if len(token) < 8 {
		return 0, "", false
	}
	createdAtMs, id := math.MaxInt64-int64(binary.BigEndian.Uint64(token)), token[8:]
	if end := bytes.IndexAny(id, "\x00\x01"); end >= 0 {
		id = id[:end]
	}
	return createdAtMs, string(id), createdAtMs >= 0
}
