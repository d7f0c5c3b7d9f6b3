package node_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The heir has acknowledged two changes, and is killed before it has saved a layout that has them.
func TestARecoveryKeepsTheSettingsAndRevocationsThatOnlyTheHeirsLogHas(t *testing.T) {
	const heir = 1
	c := operate(t, nodetest.Options{Nodes: 3, Secure: true})
	ctx := t.Context()
	stolen := apiconnect.NewTokensClient(c.Token(&api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_READ, Namespace: api.AllNamespaces}).At(c.Addrs[heir]))
	c.awaitSameLayout(heir, 0)
	c.Stop(2)
	before := c.Node(heir).Layout()
	c.changeLayout(0)
	sure(apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Revoke(ctx, &api.RevokeToken{Name: "stolen"}))
	c.Stop(0)
	c.Stop(heir)
	disk := folder.Folder{FS: vfs.Default, Dir: c.Dir(heir)}
	identity := sure(disk.LoadIdentity())
	identity.Layout = before
	c.check(disk.SaveIdentity(identity))
	c.Restart(heir)
	c.Await("the recovery", func() bool {
		_, err := c.admin(heir).Recover(ctx, &api.Recover{GiveUp: []uint32{1, 3}, Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})

	c.Await("the first layout after the recovery's", func() bool {
		layout := c.Node(heir).Layout()
		return layout.Recovered != 0 && layout.Version > layout.Recovered
	})
	if settings := c.Node(heir).Layout().Settings; settings.WatchWindowMs != 5001 {
		t.Errorf("the settings have gone back to %v", settings)
	}
	sure(apiconnect.NewTokensClient(c.Client.At(c.Addrs[heir])).Reinstate(ctx, &api.ReinstateTokens{All: true})) // so that only the revocation bars it
	if _, err := stolen.WhoAmI(ctx, &api.Empty{}); err == nil {
		t.Error("the revoked token is good again")
	}
}

func TestARecoveryForgetsNoRevocationAndRevokesTheLostNodesKeys(t *testing.T) {
	const heir = 1
	c, ctx := operate(t, nodetest.Options{Nodes: 3, Secure: true}), t.Context()
	holder := func(name string) apiconnect.TokensClient {
		return apiconnect.NewTokensClient(c.Token(&api.CreateToken{Name: name, Right: api.Right_RIGHT_READ, Namespace: api.AllNamespaces}).At(c.Addrs[heir]))
	}
	stolen, good := holder("stolen"), holder("good")
	c.Await("the keys to be noted", func() bool {
		return !slices.ContainsFunc(c.Node(heir).Layout().Nodes, func(n *api.Node) bool { return len(n.Keys) == 0 })
	})
	c.awaitSameLayout(heir, 0)
	nodes := c.Node(heir).Layout().Nodes
	c.Stop(heir)
	sure(apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Revoke(ctx, &api.RevokeToken{Name: "stolen"}))
	c.Stop(0)
	c.Stop(2)
	c.Restart(heir)
	c.Await("the recovery", func() bool {
		_, err := c.admin(heir).Recover(ctx, &api.Recover{GiveUp: []uint32{1, 3}, Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})
	c.Await("the reinstatement", func() bool {
		_, err := apiconnect.NewTokensClient(c.Client.At(c.Addrs[heir])).Reinstate(ctx, &api.ReinstateTokens{Names: []string{"good"}})
		return err == nil
	})
	sure(good.WhoAmI(ctx, &api.Empty{}))
	if _, err := stolen.WhoAmI(ctx, &api.Empty{}); err == nil {
		t.Error("the revoked token is good again")
	}
	if got, want := c.Node(heir).Layout().RevokedKeys, slices.Concat(nodes[0].Keys, nodes[2].Keys); !slices.Equal(got, want) {
		t.Errorf("the revoked keys are %v, and not %v", got, want)
	}
}
