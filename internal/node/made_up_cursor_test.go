package node_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"runtime"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

// It is not parallel, since it measures the memory of the whole process.
func TestAWatchWithACursorOfManySpansCostsNoMoreThanAnother(t *testing.T) {
	const budget, watches = 64 << 20, 3
	cluster := nodetest.Start(t, nodetest.Options{Secure: true, Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = budget }})
	reader := cluster.Token(&api.CreateToken{Name: "reader", Right: api.Right_RIGHT_READ, Namespace: api.DefaultNamespace})
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc + stats.StackInuse)
	}
	other, call := connectrpc.NewClientContext(t.Context())
	call.RequestHeader().Set(rpc.NamespaceHeader, "other")
	streams := apiconnect.NewStreamsClient(cluster.Client.At(cluster.Addrs[0]))
	if _, err := streams.Append(other, &api.Append{Stream: "s", Records: [][]byte{[]byte("there")}}); err != nil {
		t.Fatal(err)
	}

	// Each slot is a span of its own, at position 0. Any token learns the cluster's id, from a greeting or a Keelson-Session header.
	spans := bytes.Repeat([]byte{1, 0}, api.Slots)
	sum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %q %q %t %x", cluster.Layout.ClusterId, api.DefaultNamespace, "k", true, spans))
	cursor := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(spans, sum))

	before := inUse()
	watching, leave := context.WithCancel(t.Context())
	defer leave()
	samples := 1
	for range watches { // To refuse them is fine.
		stream, err := apiconnect.NewKeysClient(reader.At(cluster.Addrs[0])).Watch(watching, &api.WatchRequest{Key: "k", Prefix: true, Cursor: cursor})
		if err == nil && stream.Receive() {
			samples = 10 // It takes a while to start all of its goroutines.
		}
	}
	var grown int64
	for range samples {
		time.Sleep(300 * time.Millisecond)
		grown = max(grown, inUse()-before)
	}
	if grown > 2*budget {
		t.Errorf("%d watches of %d KiB each take %d MiB, with a budget of %d MiB for all clients", watches, len(cursor)>>10, grown>>20, budget>>20)
	}
	if _, err := streams.Read(other, &api.ReadRequest{Stream: "s", WaitMs: 1000}); err != nil {
		t.Errorf("meanwhile another namespace cannot read a record that is there: %v", err)
	}
}

func TestPrefixWatchesAreCountedByTheirPartitions(t *testing.T) {
	t.Parallel()
	const partitions, each = 16, 8 << 10
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: partitions})
	keys := apiconnect.NewKeysClient(cluster.Client.At(cluster.Addrs[0]))
	const watches = 20
	before := cluster.Node(0).Clients().Held
	for range watches {
		if stream, err := keys.Watch(t.Context(), &api.WatchRequest{Key: "k", Prefix: true}); err != nil || !stream.Receive() {
			t.Fatal("a watch has not begun: ", err)
		}
	}
	if held := cluster.Node(0).Clients().Held - before; held < watches*partitions*each {
		t.Errorf("%d watches of %d partitions count as %d KiB", watches, partitions, held>>10)
	}
}
