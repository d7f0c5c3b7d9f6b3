package node

import (
	"cmp"
	"context"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/resources"
	"keelson.dev/keelson/internal/node/rpc"
	"keelson.dev/keelson/internal/wire/transport"
)

// What a slow or idle connection can hold on to.
const (
	headerTime = 10 * time.Second
	// bodyTime is for the whole of a request. A response may take as long as it likes.
	bodyTime = time.Minute
	// idleTime is for HTTP/1. An idle HTTP/2 connection stays until the lobby needs its room.
	idleTime    = 2 * time.Minute
	headerBytes = 64 << 10
	// defaultClientBytes is for all clients' connections and buffers together, at resources.StandardMemory: see package lobby.
	defaultClientBytes = 384 << 20
)

func (n *Node) newLobby() *lobby.Lobby {
	return lobby.New(n.ctx, cmp.Or(n.cfg.ClientBytes, int64(n.cfg.Memory.Scale(defaultClientBytes))), func(guests int) {
		n.logger.Warn("clients held too much memory or too many files, so the idlest and slowest connections were closed", "connections", guests)
	})
}

func (n *Node) leaveFilesFor(replicas int) {
	n.lobby.LimitGuests(resources.ClientFiles(resources.OpenFiles(), replicas))
}

// newServer puts everything on one port: HTTP/1.1, and HTTP/2 for gRPC, with or without TLS.
func (n *Node) newServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler: n.handlers.track(n.refuseOtherSites(rpc.Explain(n.routes()))), Protocols: &protocols,
		ReadHeaderTimeout: headerTime, ReadTimeout: bodyTime, IdleTimeout: -1, MaxHeaderBytes: headerBytes,
		ErrorLog: log.New(serverLog{n.logger}, "", 0),
	}
	// HTTP/2 must have no time-out for idleness. When a connection closes amid a request, net/http starts that timer again, and
	// it keeps all the connection's buffers where the lobby no longer counts them. HTTP/2 has taken its copy by the time of this call.
	server.BaseContext = func(net.Listener) context.Context {
		server.IdleTimeout = idleTime
		return n.ctx
	}
	if n.cfg.Wrap != nil {
		server.Handler = n.cfg.Wrap(server.Handler)
	}
	n.lobby.Watch(server)
	return server
}

// serverLog takes net/http's complaints.
type serverLog struct{ logger *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	switch text := strings.TrimSpace(string(line)); {
	case !strings.Contains(text, "TLS handshake error"):
		l.logger.Warn("a request failed", "error", text)
	case !strings.HasSuffix(text, "EOF"): // EOF is somebody's look at the port
		l.logger.Warn("a TLS handshake failed", "error", text)
	}
	return len(line), nil
}

func (n *Node) driver() (*driver.Driver, error) {
	if m := n.member.Load(); m != nil {
		return m.Driver, nil
	}
	return nil, errEmpty
}

// memberForClients gives nil, and answers the request, if the node can take no new connection.
func (n *Node) memberForClients(w http.ResponseWriter) *member.Member {
	m := n.member.Load()
	if m == nil {
		http.Error(w, errEmpty.Message, http.StatusServiceUnavailable)
		return nil
	}
	if n.stopping.Load() {
		http.Error(w, "this node is stopping: use another", http.StatusServiceUnavailable)
		return nil
	}
	if why := m.Halted(); why != "" { // The client would believe this node's layout, and wait here for ever.
		http.Error(w, why, http.StatusServiceUnavailable)
		return nil
	}
	return m
}

// serveCalls hands an SDK's batched connection to the gateway.
func (n *Node) serveCalls(w http.ResponseWriter, r *http.Request) {
	m := n.memberForClients(w)
	if m == nil {
		return
	}
	// The transport itself lets this pass, since the nodes of format 5 state no revision to their peers either.
	if r.Header.Get(transport.RevisionHeader) == "" && r.Header.Get("Upgrade") == transport.Protocol {
		http.Error(w, api.OldSDK, http.StatusUpgradeRequired)
		return
	}
	conn, err := transport.Accept(w, r)
	if err != nil {
		return // Accept has answered.
	}
	conn.Share(&m.Gateway.Spares)
	guest := n.lobby.Enter(func() { go conn.Close() })
	if r.TLS != nil {
		guest.Hold(lobby.TLSBytes)
	}
	caller := access.CallerOf(r.Context())
	client := gateway.Client{Grant: caller.Grant(), Refusals: &n.refusals, Memory: guest}
	if workFor := func(namespace string) { guest.WorkFor(caller.Tenant(namespace)) }; caller.Token != nil {
		workFor("")
	} else {
		client.OnNamespace = workFor
	}
	go func() {
		defer guest.Leave()
		m.Gateway.Serve(caller.Standing, conn, client)
	}()
}
