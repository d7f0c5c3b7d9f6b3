package admin

import (
	"net/http"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/rpc"
)

// naming has each answer of a service name the node's cluster, and refuses a call that is meant for another.
// An address may have passed to a node of any cluster, whose partitions, terms and indexes look much the same.
func (n *Node) naming(path string, service http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m, err := n.Member(); err == nil {
			own := m.Layout().ClusterId
			w.Header().Set(api.ClusterHeader, own)
			if meant := r.Header.Get(api.ClusterHeader); meant != "" && meant != own {
				rpc.Refuse(w, r, api.Errorf(api.Code_CODE_UNAVAILABLE, "this node %s", api.AnotherCluster))
				return
			}
		}
		service.ServeHTTP(w, r)
	})
}
