package thin_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func positionsIn(cursor string) (positions []uint64) {
	data, _ := base64.RawURLEncoding.DecodeString(cursor)
	for len(data) > 4 {
		_, n := binary.Uvarint(data)
		position, m := binary.Uvarint(data[n:])
		positions, data = append(positions, position), data[n+m:]
	}
	return positions
}

func TestAPageThatIsCutMovesThePartitionsThatHaveNoChanges(t *testing.T) {
	t.Parallel()
	const partitions, busyRoutes, keysEach = 32, 24, 32
	check := (&link{t: t}).check
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: partitions}).Addrs})
	check(0, err)
	defer d.Close()
	put := func(prefix string, routes, keys int) {
		for route := range routes {
			cmd := &api.Command{Namespace: "n"}
			for i := range keys {
				cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprintf("%s{%d}%d", prefix, route, i)}}})
			}
			_, err := d.Transact(t.Context(), cmd, nil)
			check(0, err)
		}
	}
	watch, err := d.Watch(t.Context(), "n", "watched", true, "")
	check(0, err)
	before := positionsIn(watch.Cursor())
	put("watched", busyRoutes, keysEach)
	put("other", 4*partitions, 1)
	changes, cursors, err := watch.PollWithCursors(t.Context(), 0)
	check(0, err)
	routes, moved := map[string]bool{}, 0
	for _, change := range changes {
		routes[api.Route(change.Key.Key)] = true
	}
	for i, position := range positionsIn(cursors[len(cursors)-1]) {
		if position > before[i] {
			moved++
		}
	}
	if cursors[len(cursors)-1] == watch.Cursor() || moved <= len(routes) {
		t.Errorf("a page of %d changes in %d routes is not cut, or has moved only %d partitions", len(changes), len(routes), moved)
	}
}
