package node_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// evictions is a log handler that tells when the node has closed connections to make room.
type evictions struct {
	slog.Handler
	happened chan struct{}
}

func (evictions) Enabled(context.Context, slog.Level) bool { return true }

func (e evictions) Handle(_ context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "clients held too much memory") {
		select {
		case e.happened <- struct{}{}:
		default:
		}
	}
	return nil
}

// Except for the idle ones, the bad clients are too few to pass the budget by their number.
func TestBadClientsAreClosedAndAGoodOneIsServed(t *testing.T) {
	const (
		budget  = 8 << 20
		upgrade = "GET " + api.CallsPath + " HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\nKeelson-Revision: 3\r\n\r\n"
		post    = "POST /keelson.v1.Keys/Get HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
		getBody = `{"key":"large"}`
	)
	large := strings.Repeat(" ", api.MaxValueBytes)
	get := &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "large"}}}
	get.Address()
	call := api.Encode(&api.Call{Tag: 1, Slot: get.Slot, Query: api.Encode(get)})
	length := func(n int) string { return string(binary.AppendUvarint(nil, uint64(n))) }

	for name, bad := range map[string]struct {
		clients     int
		first, drip string
	}{
		"idle":                {300, upgrade, "\x00"},
		"idle over HTTP":      {300, "", ""},
		"trickling":           {10, upgrade + length(api.MaxCommandBytes) + large, " "},
		"trickling over HTTP": {10, fmt.Sprintf(post, api.MaxCommandBytes, large), " "},
		"deaf":                {2, upgrade, length(len(call)) + string(call)},
		"deaf over HTTP":      {4, "", fmt.Sprintf(post, len(getBody), getBody)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := evictions{slog.DiscardHandler, make(chan struct{}, 1)}
			cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
				cfg.ClientBytes, cfg.Logger = budget, slog.New(log)
			}})
			good := connect(t, cluster.Addrs...)
			good.put("large", large)
			if len(log.happened) > 0 {
				t.Fatal("one good client passed the budget")
			}
			for range bad.clients {
				drip(t, cluster.Addrs[0], bad.first, bad.drip)
			}
			select {
			case <-log.happened:
			case <-good.ctx.Done():
				t.Fatal("no connection was closed")
			}
			good.put("key", "value")
			good.expect(linearizable, "key", "value")
		})
	}
}

// drip sends first, and then drop again and again until the test ends. It never reads.
func drip(t *testing.T, addr, first, drop string) {
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	var sending sync.WaitGroup
	t.Cleanup(func() { socket.Close(); sending.Wait() })
	sending.Go(func() {
		for _, err := io.WriteString(socket, first); err == nil; _, err = io.WriteString(socket, drop) {
			time.Sleep(50 * time.Millisecond)
		}
	})
}
