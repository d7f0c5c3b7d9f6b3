package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/gossip"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/peers"
)

// Tokens are part of the layout, so they are changed, spread and saved as the rest of it is.

// hideTokens takes them out of the layouts that the Cluster service answers with, unless a node is asking.
var hideTokens = connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil || access.CallerOf(ctx).Peer {
			return response, err
		}
		switch answer := response.(type) {
		case *connect.Response[api.Layout]:
			answer.Msg = answer.Msg.Public()
		case *connect.Response[api.ClusterStatus]:
			answer.Msg.Layout = answer.Msg.Layout.Public()
		}
		return response, nil
	}
})

// tokenService is the node as the Tokens service.
type tokenService struct{ *Node }

func (tokenService) WhoAmI(ctx context.Context, _ *api.Empty) (*api.Rights, error) {
	caller := access.CallerOf(ctx)
	token := caller.Token
	if token == nil {
		return &api.Rights{Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces, Operator: caller.Operator}, nil
	}
	return &api.Rights{Right: token.Right, Namespace: token.Namespace, Token: access.Public(token)}, nil
}

func (s tokenService) Create(ctx context.Context, wish *api.CreateToken) (created *api.NewToken, err error) {
	_, err = s.withDirectory(ctx, func(ctx context.Context, m *member.Member) (*api.Layout, error) {
		// If this node's clock is ahead, the token would live longer by that much on all nodes, or take the place of one that is still good.
		now, err := m.DirectoryTime(ctx)
		if err != nil {
			return nil, err
		}
		if own := time.Now(); own.Before(now) {
			now = own
		}
		return m.ChangeLayout(ctx, entitled(ctx, once(ctx, func(layout *api.Layout) (refusal *api.Error) {
			created, refusal = access.Create(layout, wish, access.CallerOf(ctx), now)
			return refusal
		})))
	})
	return created, err
}

func (s tokenService) List(ctx context.Context, _ *api.Empty) (*api.TokenList, error) {
	newest, err := s.change(ctx, func(*api.Layout) *api.Error { return nil }) // which only reads
	list := new(api.TokenList)
	for _, token := range newest.GetTokens() {
		list.Tokens = append(list.Tokens, access.Public(token))
	}
	return list, err
}

func (s tokenService) Reinstate(ctx context.Context, wish *api.ReinstateTokens) (list *api.TokenList, err error) {
	_, err = s.change(ctx, func(layout *api.Layout) (refusal *api.Error) {
		list, refusal = access.Reinstate(layout, wish)
		return refusal
	})
	return list, err
}

func (s tokenService) Revoke(ctx context.Context, wish *api.RevokeToken) (*api.Revocation, error) {
	// A token may revoke itself, which ends ctx. Both parts have time-outs of their own.
	deadline, bounded := ctx.Deadline()
	ctx = context.WithoutCancel(ctx)
	if bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	var revocation *api.Revocation
	layout, err := s.changeOnce(ctx, func(layout *api.Layout) (refusal *api.Error) {
		revocation, refusal = access.Revoke(layout, wish, time.Now())
		return refusal
	})
	if err != nil {
		return nil, err
	}
	revocation.Unconfirmed = s.enforce(ctx, layout)
	return revocation, nil
}

// enforce tells every node of a revocation, and lists those that did not confirm it.
//
// Such a node goes on passing the token's calls along, so it must lose its links to the others. They
// grant it no new ones until it has heard. Only then is it worth breaking every link in the cluster.
//
// A node confirms only after it has synced the layout, so it may merely have a slow disk. Once the links are
// broken there is no more hurry, and it is asked again with more time.
func (n *Node) enforce(ctx context.Context, layout *api.Layout) (unconfirmed []string) {
	version := gossip.VersionOf(n.Addr, layout)
	confirm := func(ctx context.Context, addr string) (*api.Empty, error) {
		return n.Peers.Only(layout, layout.NodeAt(addr).Id).Gossip(addr).Confirm(ctx, version)
	}
	silent := callEach(ctx, layout.Nodes, peers.AskTime, confirm)
	if len(silent) == 0 {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(layout.Nodes), func(node *api.Node) bool { return slices.Contains(silent, node) })
	relink := func(ctx context.Context, addr string) (*api.Empty, error) {
		return n.Peers.Only(layout, layout.NodeAt(addr).Id).Gossip(addr).Relink(ctx, &api.Empty{})
	}
	stillLinked, slow := callEach(ctx, others, peers.AskTime, relink), silent
	if silent = callEach(ctx, slow, slowConfirmTime, confirm); len(silent) == 0 {
		return nil
	}
	// A node that has confirmed only now still has its links to the silent ones.
	slow = slices.DeleteFunc(slow, func(node *api.Node) bool { return slices.Contains(silent, node) })
	stillLinked = append(stillLinked, callEach(ctx, slow, peers.AskTime, relink)...)
	for _, node := range slices.Concat(silent, stillLinked) {
		unconfirmed = append(unconfirmed, node.Addr)
	}
	return unconfirmed
}

// slowConfirmTime is for the second asking.
const slowConfirmTime = 2 * peers.AskTime

// callEach gives the nodes whose call failed. It leaves a third of the time that ctx has, for later calls and for the answer.
func callEach(
	ctx context.Context, nodes []*api.Node, limit time.Duration, call func(ctx context.Context, addr string) (*api.Empty, error),
) (failed []*api.Node) {
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)*2/3)
	}
	errs := peers.Survey(nodes, func(node *api.Node) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		_, err := call(ctx, node.Addr)
		return err
	})
	for i, err := range errs {
		if err != nil {
			failed = append(failed, nodes[i])
		}
	}
	return failed
}
