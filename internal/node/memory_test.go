package node_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/resources"
	"keelson.dev/keelson/internal/wire/transport"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func startWithBudget(t *testing.T, budget int64) *nodetest.Cluster {
	return nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = budget }})
}

// reading is a call that reads an empty stream.
func reading(tag uint64, waitMs uint32) *api.Call {
	q := &api.Query{Namespace: api.DefaultNamespace, WaitMs: waitMs, Kind: &api.Query_Read{Read: &api.Read{Stream: "empty"}}}
	q.Address()
	return &api.Call{Tag: tag, Slot: q.Slot, Query: api.Encode(q)}
}

// sendAll returns once the node has dealt with all the calls. The channel is closed when the first has been answered.
func sendAll(ctx context.Context, t *testing.T, addr string, calls []*api.Call) <-chan struct{} {
	conn, err := transport.Dial(ctx, addr, api.CallsPath, nil)
	if err != nil {
		t.Fatal(err)
	}
	last := reading(uint64(len(calls)+1), 0)
	firstAnswered, lastAnswered := make(chan struct{}), make(chan struct{})
	var receiving sync.WaitGroup
	t.Cleanup(func() { conn.Close(); receiving.Wait() })
	receiving.Go(func() {
		for messages, err := conn.Receive(); err == nil; messages, err = conn.Receive() {
			for _, message := range messages {
				var answer api.Answer
				switch _ = answer.UnmarshalVT(message); answer.Tag {
				case calls[0].Tag:
					close(firstAnswered)
				case last.Tag:
					close(lastAnswered)
				}
			}
		}
	})
	for _, call := range append(calls, last) {
		if err := conn.SendWait(ctx, call); err != nil {
			t.Fatal(err)
		}
	}
	select {
	case <-lastAnswered:
	case <-ctx.Done():
		t.Fatal("the last call was not answered")
	}
	return firstAnswered
}

// It is not parallel, since it measures the heap of the whole process.
func TestAWaitingReadDoesNotKeepTheFrameThatItCameIn(t *testing.T) {
	const reads = 64
	cluster := nodetest.Start(t, nodetest.Options{})
	good := connect(t, cluster.Addrs...)
	good.put("key", "value")
	padding := &api.Grant{Namespace: strings.Repeat("x", api.MaxCommandBytes)} // The gateway replaces a call's grant.
	var calls []*api.Call
	for tag := range uint64(reads) {
		calls = append(calls, reading(1+tag, 30_000))
		calls[tag].Grant = padding
	}
	before := liveBytes()
	sendAll(good.ctx, t, cluster.Addrs[0], calls)
	if grown := liveBytes() - before; grown > reads*api.MaxCommandBytes/4 {
		t.Errorf("%d waiting reads keep %d MiB", reads, grown>>20)
	}
}

func TestLargeWaitingReadsLeaveRoomForOtherClients(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	good := connect(t, cluster.Addrs...)
	good.put("key", "value")
	var calls []*api.Call
	for _, size := range slices.Concat(slices.Repeat([]int{1 << 20}, 32), slices.Repeat([]int{32 << 10}, 64)) {
		call := reading(uint64(len(calls)+1), 30_000)
		call.Query = append(api.Encode(&api.Query{Namespace: strings.Repeat("x", size)}), call.Query...) // The last namespace counts.
		calls = append(calls, call)
	}
	waitsOver := sendAll(good.ctx, t, cluster.Addrs[0], calls)
	good.put("key", strings.Repeat("x", api.MaxValueBytes))
	select {
	case <-waitsOver:
		t.Error("the other client was served only when the reads had stopped waiting")
	default:
	}
}

func TestRequestsThatNeverEndWaitForMemoryAndALighterOneDoesNot(t *testing.T) {
	t.Parallel()
	const (
		budget, clients = 128 << 20, 64
		upgrade         = "GET " + api.CallsPath + " HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\nKeelson-Revision: 3\r\n\r\n"
		post            = "POST /keelson.v1.Keys/Put HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
	)
	for name, opening := range map[string]string{
		"batched": upgrade + string(binary.AppendUvarint(nil, api.MaxCommandBytes)),
		"HTTP":    fmt.Sprintf(post, api.MaxCommandBytes/2),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startWithBudget(t, budget)
			good := connect(t, cluster.Addrs...)
			for range clients {
				drip(t, cluster.Addrs[0], opening, " ")
			}
			cluster.Await("requests that wait for memory", func() bool {
				usage := cluster.Node(0).Clients()
				if usage.Held > budget {
					t.Errorf("%+v", usage)
				}
				return usage.Waiting > 0
			})
			large := strings.Repeat("x", api.MaxValueBytes)
			good.put("key", large)
			good.expect(linearizable, "key", large)
		})
	}
}

func TestReadersOfALongStreamTakeTurnsAtTheBudget(t *testing.T) {
	t.Parallel()
	const budget, readers, records = 64 << 20, 48, 4
	cluster := startWithBudget(t, budget)
	good := connect(t, cluster.Addrs...)
	for range records {
		record := &api.Append{Stream: "long", Records: [][]byte{bytes.Repeat([]byte{1}, api.MaxValueBytes)}}
		if _, err := good.Do(good.ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Append{Append: record}}}}); err != nil {
			t.Fatal(err)
		}
	}
	// Nobody reads until some have had to wait. A reader that is closed for that goes on where it was.
	var reading sync.WaitGroup
	begin := make(chan struct{})
	web := &http.Client{Transport: new(http.Transport)}
	defer web.CloseIdleConnections()
	streams := apiconnect.NewStreamsClient(web, "http://"+cluster.Addrs[0], connectrpc.WithProtoJSON())
	for range readers {
		reading.Go(func() {
			for next := uint64(0); next < records && good.ctx.Err() == nil; {
				ctx, hangUp := context.WithCancel(good.ctx)
				pages, err := streams.Follow(ctx, &api.ReadRequest{Stream: "long", From: &api.ReadRequest_Offset{Offset: next}})
				for <-begin; err == nil && next < records && pages.Receive(); {
					for _, record := range pages.Msg().Records {
						if record.Offset != next {
							t.Errorf("record %d came in place of %d", record.Offset, next)
						}
						next++
					}
				}
				hangUp()
			}
		})
	}
	func() {
		defer close(begin)
		cluster.Await("replies that wait for memory", func() bool { return cluster.Node(0).Clients().Waiting > 0 })
		if usage := cluster.Node(0).Clients(); usage.Held > budget {
			t.Errorf("%+v", usage)
		}
		good.put("key", "value")
	}()
	if reading.Wait(); good.ctx.Err() != nil {
		t.Error("some readers did not get the whole stream")
	}
}

func TestALargeAnswerPassesWhileWaitsFillThePool(t *testing.T) {
	t.Parallel()
	cluster := startWithBudget(t, 12<<20)
	good, value := connect(t, cluster.Addrs...), strings.Repeat("x", api.MaxValueBytes)
	good.put("key", value)
	var waitsOver <-chan struct{}
	for range 8 {
		var calls []*api.Call
		for tag := range uint32(500) { // A few end now and then, so that their connection does not count as stalled.
			calls = append(calls, reading(uint64(1+tag), min(30_000, (500-tag)*1000)))
		}
		waitsOver = cmp.Or(waitsOver, sendAll(good.ctx, t, cluster.Addrs[0], calls))
	}
	good.expect(linearizable, "key", value)
	select {
	case <-waitsOver:
		t.Fatal("the answer came only once the waits were over")
	default:
	}
}

// It is not parallel, since it measures the heap of the whole process.
func TestIdlePartitionsKeepNothingOfTheirLastLargeWrite(t *testing.T) {
	const partitions = 32
	cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions, Configure: func(_ int, cfg *node.Config) {
		cfg.Tune = func(cfg *replica.Config) { cfg.Log.CacheBytes = 1 }
	}})
	user := connect(t, cluster.Addrs...)
	write := func(value []byte) {
		for i := range 4 * partitions { // Each is logged, and changes nothing.
			key := fmt.Sprint("key", i)
			_, err := user.Do(user.ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{
				{Kind: &api.Effect_Put{Put: &api.Put{Key: key, Value: value}}}, {Kind: &api.Effect_Add{Add: &api.Add{Key: key, Delta: 1}}},
			}})
			if driver.Refusal(err).GetCode() != api.Code_CODE_OUT_OF_BOUNDS {
				t.Fatal(err)
			}
		}
	}
	write([]byte("x"))
	before := liveBytes()
	write(bytes.Repeat([]byte("x"), 1_000_000))
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) { // Pools and the first scrubs hold some for a while.
		if grown := liveBytes() - before; grown < partitions<<20/2 {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("%d partitions keep %d MiB", partitions, grown>>20)
		}
	}
}

func TestIdlePartitionsKeepNothingOfTheirLastLargeRead(t *testing.T) {
	const partitions = 32
	cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions, Configure: func(_ int, cfg *node.Config) {
		cfg.Memory, cfg.CachesSharedBy = resources.MinMemory, 8
		cfg.Tune = func(cfg *replica.Config) { cfg.Log.CacheBytes = 1 }
	}})
	user, value := connect(t, cluster.Addrs...), strings.Repeat("x", 1_000_000)
	for i := range 2 * partitions {
		user.put(fmt.Sprint("key", i), value)
	}
	cluster.Stop(0)
	cluster.Restart(0)
	for i := range 4 * partitions {
		user.expect(api.Consistency_CONSISTENCY_LINEARIZABLE, fmt.Sprint("absent", i), "")
	}
	liveBytes()
	before := liveBytes()
	for i := range 2 * partitions {
		user.expect(api.Consistency_CONSISTENCY_LINEARIZABLE, fmt.Sprint("key", i), value)
	}
	cluster.Await("the values to leave the memory", func() bool { return liveBytes()-before < partitions<<20/2 })
}

func TestNoClusterIsFoundedWhoseReplicasDoNotFitInMemory(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Empty: true, Configure: func(_ int, cfg *node.Config) { cfg.Memory = resources.MinMemory }})
	service := apiconnect.NewClusterClient(cluster.Client.At(cluster.Addrs[0]))
	if _, err := service.Init(t.Context(), &api.Init{Partitions: 257}); err == nil || !strings.Contains(err.Error(), "258 replicas, and its memory holds 257") {
		t.Errorf("257 partitions on 512 MiB: %v", err)
	}
	if _, err := service.Init(t.Context(), &api.Init{Partitions: 2}); err != nil {
		t.Errorf("after the refusal: %v", err)
	}
}
