package node

import (
	"context"
	"net/http"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/thin"
	"keelson.dev/keelson/internal/wire/transport"
)

// serveThin has the node's driver work for a thin client, until the connection or the client's token ends.
func (n *Node) serveThin(w http.ResponseWriter, r *http.Request) {
	namespace := access.Namespace(r.Header)
	if namespace == api.DirectoryNamespace {
		http.Error(w, "that namespace is the cluster's own", http.StatusForbidden)
		return
	}
	m := n.memberForClients(w)
	if m == nil {
		return
	}
	socket, err := transport.AcceptTunnel(w, r)
	if err != nil {
		return // AcceptTunnel has answered.
	}
	guest := n.lobby.Enter(func() { go socket.Close() })
	defer guest.Leave()
	if r.TLS != nil {
		guest.Hold(lobby.TLSBytes)
	}
	caller := access.CallerOf(r.Context())
	guest.WorkFor(caller.Tenant(namespace))
	thin.Serve(r.Context(), socket, m.Driver, thin.Client{Namespace: namespace, Grant: caller.Grant(), Memory: guest, Workers: n.workers,
		Dial: func(context.Context) (*transport.Conn, error) {
			near, far := transport.Pipe()
			inner := n.lobby.Enter(func() { go far.Close() })
			inner.WorkFor(caller.Tenant(namespace))
			go func() {
				defer inner.Leave()
				m.Gateway.Serve(r.Context(), far, gateway.Client{Grant: caller.Grant(), Refusals: &n.refusals, Memory: inner})
			}()
			return near, nil
		},
	})
}
