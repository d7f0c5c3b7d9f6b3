package admin

import (
	"context"
	"net/http"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/node/rpc"
)

// requireCurrentCaller guards what overrides a group, or gives away what this node holds. The node may be cut off, and have
// missed the revocation of the caller's token, which only the directory can rule out. A certificate cannot be revoked.
// If the directory does not answer, the refusal has the code that is given.
func (n *Node) requireCurrentCaller(ctx context.Context, unsure api.Code) error {
	caller := access.CallerOf(ctx)
	if caller.Token == nil {
		return nil
	}
	m, err := n.Member()
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	if _, err := m.FetchLayout(asking); err != nil {
		return api.Errorf(unsure, "the directory does not answer, so this node cannot tell whether the token has been revoked: "+
			"use an operator's certificate, with --certs")
	}
	return context.Cause(caller.Standing)
}

// ForCurrentCallers serves a token only once the directory has shown that it is not revoked.
func (n *Node) ForCurrentCallers(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := n.requireCurrentCaller(r.Context(), api.Code_CODE_UNAVAILABLE); err != nil {
			rpc.Refuse(w, r, driver.Refusal(err))
			return
		}
		next(w, r)
	}
}
