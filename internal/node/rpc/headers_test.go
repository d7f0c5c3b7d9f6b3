package rpc

import (
	"net/http"
	"testing"

	"keelson.dev/keelson/api"
)

func TestASessionOverManyPartitionsFitsAHeaderAndNeverGoesBack(t *testing.T) {
	for partitions, wantStale := range map[uint32]bool{100: true, 4096: false} {
		layout, seen := &api.Layout{}, map[uint32]uint64{}
		for id := range partitions {
			layout.Partitions, seen[id] = append(layout.Partitions, &api.Partition{Id: id}), 1e9
		}
		text := session{}.with(seen, "ours")
		_, next, err := readSession(http.Header{SessionHeader: {text}}, "ours")
		if err != nil || len(text) > 4000 {
			t.Fatalf("the header for %d partitions has %d bytes: %v", partitions, len(text), err)
		}
		query := &api.Query{Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
		next.allowStale(query, layout)
		if stale := query.Consistency == api.Consistency_CONSISTENCY_STALE; stale != wantStale || stale && query.MinIndex != 1e9 {
			t.Errorf("with %d partitions the query is %v", partitions, query)
		}
	}
}
