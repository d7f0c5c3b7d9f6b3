//go:build open

package access_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// No request is meant for this, so the test tries the only revocation that takes a name.
func TestAnOperatorsCertificateCanBeRevoked(t *testing.T) {
	c := start(t, nodetest.Options{})
	thief := trust.Client{Certs: c.Issue(trust.Operator, "stolen")}
	_, refusal := apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Revoke(c.ctx, &api.RevokeToken{Name: "stolen"})
	if _, err := apiconnect.NewTokensClient(thief.At(c.Addrs[0])).WhoAmI(c.ctx, &api.Empty{}); err == nil {
		t.Errorf("the certificate still works, and its revocation gave: %v", refusal)
	}
}

func TestTheTokensThatAStolenTokenHasMadeEndWithIt(t *testing.T) {
	c := start(t, nodetest.Options{})
	thief := c.Token(&api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces})
	wish := &api.CreateToken{Name: "spare", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces}
	spare, err := apiconnect.NewTokensClient(thief.At(c.Addrs[0])).Create(c.ctx, wish)
	c.must(err)
	c.revoke("stolen")
	thief.Token = spare.Secret
	c.want("the thief's own token", c.judged(thief, 0), unauthenticated)
}
