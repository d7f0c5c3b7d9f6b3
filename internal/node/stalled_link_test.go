package node_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

// I4: the link stands still in both directions for longer than the node waits for a ping. A ping that
// comes to a closed socket would reset it, and the kernel would drop the rest of the answer.
func TestANodeLetsALargeAnswerArriveAfterItHasGivenItsClientUp(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const size = 900_000
	c := nodetest.Start(t, nodetest.Options{Partitions: 1})
	writer, err := keelson.Connect(t.Context(), keelson.Options{Addr: c.Addrs[0]})
	check(err)
	defer writer.Close()
	check(keelson.NewKeys[string]("").Put(t.Context(), writer, "k", strings.Repeat("x", size)))

	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", c.Addrs[0])
	check(err)
	defer socket.Close()
	check(socket.SetDeadline(time.Now().Add(time.Minute)))
	upgrade, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Addrs[0]+api.CallsPath, nil)
	check(err)
	upgrade.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {transport.Protocol}, transport.RevisionHeader: {"3"}}
	check(upgrade.Write(socket))
	slot := api.NameSlot(api.DefaultNamespace, "k")
	get := &api.Query{Namespace: api.DefaultNamespace, Slot: slot, SlotEnd: slot + 1, Kind: &api.Query_Get{Get: &api.Get{Key: "k"}}}
	_, err = protodelim.MarshalTo(socket, &api.Call{Tag: 1, Slot: slot, Query: api.Encode(get)})
	check(err)
	ping := func() { _, _ = socket.Write([]byte{0}) } // The read below meets any error.
	for chunk, got := make([]byte, 100), 0; got < 10_000; ping() {
		n, err := socket.Read(chunk)
		check(err)
		got += n
	}

	time.Sleep(3 * time.Second) // This is the stall.
	ping()
	// The node says that it has hung up by the end of the stream. If it was starved meanwhile, it does so at the next silence.
	if rest, err := io.Copy(io.Discard, socket); err != nil || rest < size-20_000 {
		t.Errorf("%d more bytes have come, and then: %v", rest, err)
	}
}
