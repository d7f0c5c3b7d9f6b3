package cli

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// slowToConnect leads to a node, and holds up each connection's first bytes for longer than two clocks may differ.
func slowToConnect(t *testing.T, addr string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var copying sync.WaitGroup
	t.Cleanup(copying.Wait)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	pass := func(to, from net.Conn, after time.Duration) {
		time.Sleep(after)
		_ = errors.Join(errorOf(io.Copy(to, from)), to.Close())
	}
	copying.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if node, err := net.Dial("tcp", addr); err == nil {
				copying.Go(func() { pass(node, client, 1200*time.Millisecond) })
				copying.Go(func() { pass(client, node, 0) })
			}
		}
	})
	return listener.Addr().String()
}

func TestASlowHandshakeIsNotTakenForAWrongClock(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Secure: true})
	certs, err := c.Authority.Issue(trust.Holder{Role: trust.Operator, Names: []string{"far"}}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	c.Stop(1)
	c.Stop(2)
	s := &session{globals: &globals{addr: c.Addrs[0], certs: certs, timeout: time.Minute}, ctx: t.Context(), cmd: newRoot(), out: io.Discard}
	s.cmd.SetErr(io.Discard)
	c.Await("the report", func() bool { return s.recover(new(api.Recover)) == nil })
	s.addr = slowToConnect(t, c.Addrs[0])
	if err := s.recover(&api.Recover{GiveUp: []uint32{2, 3}, Confirm: true}); err != nil {
		t.Fatal(err)
	}
}
