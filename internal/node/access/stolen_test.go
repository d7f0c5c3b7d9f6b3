package access_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// madeBy gives an admin's token that its maker has made.
func (c cluster) madeBy(maker trust.Client, name string) trust.Client {
	c.t.Helper()
	wish := &api.CreateToken{Name: name, Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces}
	made, err := apiconnect.NewTokensClient(maker.At(c.Addrs[0])).Create(c.ctx, wish)
	c.must(err)
	maker.Token = made.Secret
	return maker
}

func TestAnOperatorsCertificateCanBeRevoked(t *testing.T) {
	c := start(t, nodetest.Options{Nodes: 3})
	thief, colleague := trust.Client{Certs: c.Issue(trust.Operator, "stolen")}, trust.Client{Certs: c.Issue(trust.Operator, "ada")}
	spare := c.madeBy(thief, "spare")
	watch, err := apiconnect.NewKeysClient(thief.At(c.Addrs[1])).Watch(c.ctx, &api.WatchRequest{Key: "k"})
	c.must(err)
	defer watch.Close()
	c.Stop(2)

	wish := &api.RevokeToken{Name: "stolen", Operator: true, MadeTokens: api.MadeTokens_MADE_TOKENS_END}
	revocation, err := apiconnect.NewTokensClient(colleague.At(c.Addrs[0])).Revoke(c.ctx, wish)
	c.must(err)
	c.want("who did not confirm", strings.Join(revocation.Unconfirmed, " "), c.Addrs[2])
	for watch.Receive() {
		c.must(c.ctx.Err())
	}
	c.want("the end of its watch", driver.WireRefusal(watch.Err()).GetCode(), unauthenticated)
	c.Restart(2)
	c.Await("the node to hear of it", func() bool { return c.judged(thief, 2) == unauthenticated })
	for node := range c.Addrs {
		c.want("the certificate", c.judged(thief, node), unauthenticated)
		c.want("its token", c.judged(spare, node), unauthenticated)
		c.want("another operator", c.judged(colleague, node), accepted)
	}

	for node := range c.Addrs {
		c.Stop(node)
	}
	c.Restart(0)
	c.want("the certificate at a node that is alone", c.judged(thief, 0), unauthenticated)
}

func TestTheTokensThatAStolenTokenHasMadeEndWithIt(t *testing.T) {
	c := start(t, nodetest.Options{})
	thief, other := c.madeBy(c.Client, "stolen"), c.madeBy(c.Client, "other")
	spare := c.madeBy(c.madeBy(thief, "between"), "spare")
	revoke := func(name string, choice api.MadeTokens) error {
		return errorOf(apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Revoke(c.ctx, &api.RevokeToken{Name: name, MadeTokens: choice}))
	}
	c.must(revoke("between", api.MadeTokens_MADE_TOKENS_KEEP))
	c.madeBy(c.Client, "between")
	c.want("a token that was kept", c.judged(spare, 0), accepted)

	if err := revoke("stolen", 0); driver.WireRefusal(err).GetCode() != api.Code_CODE_CONFLICT || !strings.Contains(err.Error(), `good: "spare".`) {
		t.Fatalf("without a choice: %v", err)
	}
	c.want("the token before the choice", c.judged(thief, 0), accepted)
	c.must(revoke("stolen", api.MadeTokens_MADE_TOKENS_END))
	c.want("the stolen token", c.judged(thief, 0), unauthenticated)
	c.want("the thief's own token", c.judged(spare, 0), unauthenticated)
	c.want("another token", c.judged(other, 0), accepted)
}
