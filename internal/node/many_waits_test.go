package node_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Every wait is asked for again, so some never get room. They must still hear of their records.
func TestAClientsWaitsDoNotKeepOutItsWrites(t *testing.T) {
	t.Parallel()
	const streams = 6000
	c := nodetest.Start(t, nodetest.Options{Partitions: 1, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.ClientBytes = 12 << 20
	}})
	user := connect(t, c.Addrs...)
	defer user.follow(streams)()
	c.Await("refused waits", func() bool {
		_, count, _ := strings.Cut(fetch(t, c.Addrs[0], "/metrics"), `keelson_refusals_total{code="overloaded"} `)
		return count != "" && count[0] != '0'
	})
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), api.MaxWait/2) // No wait has ended by then.
		client{user.Driver, t, ctx}.put("key", "value")
		cancel()
	}
	ctx, cancel := context.WithTimeout(t.Context(), api.MaxWait/2)
	defer cancel()
	if _, err := user.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: [][]byte{{1}}}}}}}); err != nil {
		t.Fatal(err)
	}
	reply, err := user.Ask(ctx, &api.Query{Kind: &api.Query_Read{Read: &api.Read{Stream: "s", From: &api.Read_Offset{}}}, WaitMs: uint32(api.MaxWait / time.Millisecond)})
	if len(reply.GetRead().GetRecords()) != 1 {
		t.Errorf("one more wait got %v, %v", reply, err)
	}

	queue := strings.Repeat("q", 100) // Its calls fit into no gap that the reads have left.
	// No SDK asks these without their wait, so the node must look before it refuses them.
	for range 10 { // One may get in by chance, after a connection has been closed.
		if _, err := user.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Push{Push: &api.Push{Queue: queue, Payload: []byte{1}}}}}}); err != nil {
			t.Fatal(err)
		}
		reply, err = user.Ask(ctx, &api.Query{SlotEnd: api.Slots, WaitMs: 20_000, Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: queue}}})
		if reply.GetQueue().GetReady() != 1 {
			t.Fatalf("a count that may wait got %v, %v", reply, err)
		}
		if jobs, err := user.Pop(ctx, api.DefaultNamespace, &api.Pop{Queue: queue, Limit: 1, LeaseMs: 60_000}, api.MaxWait); len(jobs) != 1 {
			t.Fatalf("a pop that may wait got %v, %v", jobs, err)
		}
	}
}

// oneConnection is a gRPC channel, which queues the calls for which its connection has no stream left.
type oneConnection struct{ *http.ClientConn }

func (c oneConnection) Do(r *http.Request) (*http.Response, error) { return c.RoundTrip(r) }

func dialHTTP2(t *testing.T, addr string) oneConnection {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	conn, err := (&http.Transport{Protocols: protocols}).NewClientConn(t.Context(), "http", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if _, err := apiconnect.NewKeysClient(oneConnection{conn}, "http://"+addr).Put(t.Context(), &api.Put{Key: "k"}); err != nil {
		t.Fatal(err) // The client now knows the node's limit.
	}
	return oneConnection{conn}
}

func TestWaitsLeaveAnHTTP2ConnectionRoomForAnotherCall(t *testing.T) {
	t.Parallel()
	const waits, allowed = 700, 600
	c := nodetest.Start(t, nodetest.Options{Partitions: 1, Configure: nodetest.InMemory})
	streams := apiconnect.NewStreamsClient(dialHTTP2(t, c.Addrs[0]), "http://"+c.Addrs[0], connectrpc.WithGRPC())
	ended := make(chan error, waits)
	var readers sync.WaitGroup
	defer readers.Wait()
	for range waits {
		readers.Go(func() {
			page, err := streams.Read(t.Context(), &api.ReadRequest{Stream: "s", WaitMs: uint32(api.MaxWait / time.Millisecond)})
			if err == nil && len(page.Records) == 0 {
				err = fmt.Errorf("nothing came within %v", api.MaxWait)
			}
			ended <- err
		})
	}
	for range waits - allowed {
		if err := <-ended; connectrpc.CodeOf(err) != connectrpc.CodeResourceExhausted {
			t.Fatalf("a wait beyond the limit ended with %v", err)
		}
	}
	if _, err := streams.Append(t.Context(), &api.Append{Stream: "s", Records: [][]byte{{1}}}); err != nil {
		t.Fatal(err)
	}
	for range allowed {
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}
}
