//go:build open

package node_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/trust"
)

func TestTheCertificateOfARemovedNodeGivesNoRights(t *testing.T) {
	var removed trust.Client
	cluster := nodetest.Start(t, nodetest.Options{Secure: true, Configure: func(i int, cfg *node.Config) {
		if i == 1 {
			cfg.Certs = removed.Certs
		}
	}})
	removed.Certs = cluster.Issue(trust.Node, "127.0.0.1")
	cluster.AddNode()
	_, err := apiconnect.NewClusterClient(cluster.Client.At(cluster.Addrs[0])).SetDuty(t.Context(), &api.SetDuty{Node: 2, Duty: api.Duty_DUTY_REMOVE})
	check(t, err)
	mustBeRemoved(t, cluster.Node(1))
	if _, err := apiconnect.NewKeysClient(removed.At(cluster.Addrs[0])).Put(t.Context(), &api.Put{Key: "k"}); err == nil {
		t.Error("the removed node's certificate has written a key")
	}
}
