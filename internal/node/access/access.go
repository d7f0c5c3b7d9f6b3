// Package access decides who a request is from, and whether its route is open to them.
//
// Rights are judged twice. A route says what it needs as it is mounted (Mux), which is all there is
// to most. Commands and queries say so themselves (api.Command.Permitted), since the batched
// connection and a transaction can carry any of them.
package access

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"keelson.dev/keelson/api"
)

// NamespaceHeader names the namespace of a unary call.
const NamespaceHeader = "Keelson-Namespace"

// Namespace is the one that a request is about.
func Namespace(header http.Header) string {
	return cmp.Or(header.Get(NamespaceHeader), api.DefaultNamespace)
}

// SecretOf is the token that a request shows, or "".
func SecretOf(r *http.Request) string {
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(secret)
	}
	return ""
}

// Need is who may use a route. The zero value is nobody.
type Need int

// Each need but Peer is also met by the operator's certificate, and all are by a node's.
const (
	nobody Need = iota
	Anyone
	// AnyToken is met by every token that is good, whatever its right.
	AnyToken
	// Read, Write and Admin are rights on the request's Namespace.
	Read
	Write
	Admin
	// Monitor and ClusterAdmin are rights on all namespaces.
	Monitor
	ClusterAdmin
	// Peer is a node of the cluster.
	Peer
)

// Caller is who a request is from.
type Caller struct {
	// Token is nil for a caller with a certificate of the cluster's, who may do all that a token can.
	Token *api.Token
	// Operator is the name in the caller's certificate, if that is an operator's.
	Operator string
	// Peer is a node of the cluster. On a node that asks for no credentials, everyone is.
	Peer bool
	// Removed is set for a Peer whose key is revoked, on the one route by which it learns of its removal.
	Removed bool
	// Standing ends when the caller's token, name or key is revoked, or the token or an operator's certificate expires, with an *api.Error as its cause.
	Standing context.Context
}

type callerKey struct{}

// CallerOf is for the handler of a route that is not for Anyone.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

// Grant is nil for a caller who needs no token.
func (c Caller) Grant() *api.Grant {
	if c.Token == nil {
		return nil
	}
	return &api.Grant{Token: c.Token.Id, Right: c.Token.Right, Namespace: c.Token.Namespace}
}

// Tenant names whose share of a node's memory the caller uses. That is its token's, and without one the namespace's.
func (c Caller) Tenant(namespace string) string {
	if c.Token != nil {
		return "token " + strconv.FormatUint(c.Token.Id, 10)
	}
	return "namespace " + namespace[:min(len(namespace), api.MaxNamespaceBytes)]
}

// meets says why the caller does not meet a need, if it does not.
func (c Caller) meets(need Need, namespace string) *api.Error {
	switch grant := c.Grant(); need {
	case AnyToken:
		return nil
	case Read:
		return grant.Allows(api.Right_RIGHT_READ, namespace)
	case Write:
		return grant.Allows(api.Right_RIGHT_WRITE, namespace)
	case Admin:
		return grant.Allows(api.Right_RIGHT_ADMIN, namespace)
	case Monitor:
		return grant.Allows(api.Right_RIGHT_MONITOR, api.AllNamespaces)
	case ClusterAdmin:
		return grant.Allows(api.Right_RIGHT_ADMIN, api.AllNamespaces)
	case Peer:
		if c.Peer {
			return nil
		}
		return api.Errorf(api.Code_CODE_DENIED, "this is only for the cluster's nodes, with their certificates")
	}
	return api.Errorf(api.Code_CODE_DENIED, "there is no such method, or it was mounted without saying what it needs")
}
