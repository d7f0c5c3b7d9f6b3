package node

import (
	"context"
	"net/http"
	"net/http/pprof"
	"slices"

	"connectrpc.com/grpchealth"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/admin"
	"keelson.dev/keelson/internal/node/console"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/metrics"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/node/rpc"
	"keelson.dev/keelson/internal/node/thin"
	"keelson.dev/keelson/internal/wire/trust"
)

// routes is all that a node serves, and what each needs.
func (n *Node) routes() *access.Mux {
	mux := access.NewMux(n.identify, n.refuse)
	options := rpc.Options()

	mux.HandleFunc(api.CallsPath, access.AnyToken, n.serveCalls)
	mux.HandleFunc(thin.Path, access.AnyToken, n.serveThin)
	rpc.Register(mux, n.driver)
	operated := n.admin()
	admin.Register(mux, operated)

	mux.HandleFunc(member.LinksPattern, access.Peer, n.serveLink)
	mux.HandleFunc(member.TunnelsPattern, access.Peer, n.serveTunnel)
	mux.Service(access.Methods{"Reserve": access.Peer, "Found": access.Peer})(nodepbconnect.NewFoundingHandler(founding{n}, options))
	mux.Service(access.Methods{"Admit": access.Peer})(nodepbconnect.NewAdmissionHandler(peerServices{n}, options))
	mux.Service(access.Methods{"Measure": access.Peer})(nodepbconnect.NewFitnessHandler(peerServices{n}, options))
	mux.Service(access.Methods{"Bequeath": access.Peer, "Recall": access.Peer})(nodepbconnect.NewSuccessionHandler(peerServices{n}, options))
	mux.Service(access.Methods{
		"Compare": access.Peer, "Confirm": access.Peer, "Relink": access.Peer,
	})(nodepbconnect.NewGossipHandler(peerServices{n}, options))

	mux.Service(access.Methods{"Check": access.Anyone, "Watch": access.Anyone})(grpchealth.NewHandler(newHealth(n), options))
	mux.HandleFunc("/livez", access.Anyone, n.serveLive)
	mux.HandleFunc("/readyz", access.Anyone, n.serveReady)
	mux.Handle("/metrics", access.Monitor, metrics.Handler(n.measure))
	mux.Handle("/{$}", access.Anyone, http.RedirectHandler(console.Path, http.StatusFound))
	mux.Handle(console.Path, access.Anyone, console.Handler())
	mux.HandleFunc("/debug/pprof/", access.ClusterAdmin, operated.ForCurrentCallers(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", access.ClusterAdmin, operated.ForCurrentCallers(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", access.ClusterAdmin, operated.ForCurrentCallers(pprof.Trace))
	return mux
}

func (n *Node) admin() *admin.Node {
	return &admin.Node{
		Life: n.ctx, Addr: n.Addr(), Folder: n.folder, Peers: n.peers, Now: n.cfg.Now, Logger: n.logger,
		Member: n.asMember, OwnStatus: n.status,
	}
}

// identify says who a request is from. One with a token has that token's rights, whatever its certificate.
func (n *Node) identify(r *http.Request) (access.Caller, *api.Error) {
	role, m := trust.RoleOf(r), n.member.Load()
	switch secret := access.SecretOf(r); {
	case m != nil && !peers.IsFor(r, m.Layout(), m.ID):
		return access.Caller{}, api.Errorf(api.Code_CODE_UNAVAILABLE, "the address leads to another node than the one that is meant")
	case n.cfg.Certs == nil:
		return access.Caller{Peer: true, Standing: context.Background()}, nil
	case secret == "" && role == trust.Node:
		caller, refusal := n.peerKeys.Holder(trust.KeyOf(r.TLS.VerifiedChains[0][0]), n.cfg.Certs.IsRevoked)
		if refusal != nil && r.URL.Path == nodepbconnect.GossipCompareProcedure {
			return access.Caller{Peer: true, Removed: true, Standing: context.Background()}, nil
		}
		return caller, refusal
	case secret == "" && role == trust.Operator:
		if m != nil {
			m.Keyring.CatchUpOnce(r.Context())
		}
		return n.operators.Holder(trust.NameOf(r), trust.ExpiryOf(r))
	case secret == "":
		return access.Caller{}, errNoToken
	case m == nil:
		return access.Caller{}, errEmpty
	case !slices.Contains([]string{"", m.Layout().ClusterId}, r.Header.Get(api.ClusterHeader)):
		return access.Caller{}, api.Errorf(api.Code_CODE_UNAVAILABLE, "this node %s", api.AnotherCluster)
	default:
		return m.Keyring.Identify(r.Context(), secret)
	}
}

var errNoToken = api.Errorf(api.Code_CODE_UNAUTHENTICATED, `this needs a token: set $KEELSON_TOKEN, or send "Authorization: Bearer TOKEN"`)

// refuse turns a request away at the door.
func (n *Node) refuse(w http.ResponseWriter, r *http.Request, refusal *api.Error) {
	n.refusals.Add(refusal.Code)
	rpc.Refuse(w, r, refusal)
}
