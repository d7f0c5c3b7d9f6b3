package node_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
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
	before, err := removed.Dial(t.Context(), cluster.Addrs[0], api.CallsPath, nil)
	check(t, err)
	defer before.Close()
	_, err = apiconnect.NewClusterClient(cluster.Client.At(cluster.Addrs[0])).SetDuty(t.Context(), &api.SetDuty{Node: 2, Duty: api.Duty_DUTY_REMOVE})
	check(t, err)
	mustBeRemoved(t, cluster.Node(1))
	if _, err := apiconnect.NewKeysClient(removed.At(cluster.Addrs[0])).Put(t.Context(), &api.Put{Key: "k"}); err == nil {
		t.Fatal("the removed node's certificate has written a key")
	}
	for err == nil { // Its open connection ends too.
		_, err = before.Receive()
	}
	cluster.Restart(0)
	layout := cluster.Node(0).Layout()
	application := &nodepb.Application{ClusterId: layout.ClusterId, Addr: cluster.Addrs[1]}
	_, err = nodepbconnect.NewAdmissionClient(removed.At(cluster.Addrs[0])).Admit(t.Context(), application)
	if err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("its application to join gave %v", err)
	}
}

// Nodes believe the layouts of those that they call, and their --join may still name the address.
func TestNoNodeCallsTheHolderOfARevokedKey(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	caller := trust.Client{Certs: cluster.Issue(trust.Node, "caller")}
	status, err := apiconnect.NewClusterClient(caller.At(cluster.Addrs[0])).LocalStatus(t.Context(), &api.Empty{})
	check(t, err)
	caller.Certs.SetRevoked([]string{status.Key})
	_, err = apiconnect.NewClusterClient(caller.At(cluster.Addrs[0])).LocalStatus(t.Context(), &api.Empty{})
	if err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the call gave %v", err)
	}
}

func TestACertificateThatNodesShareOutlastsTheRemovalOfOne(t *testing.T) {
	var shared trust.Client
	cluster := nodetest.Start(t, nodetest.Options{Secure: true, Configure: func(i int, cfg *node.Config) {
		if i == 1 || i == 2 {
			cfg.Certs = shared.Certs
		}
	}})
	shared.Certs = cluster.Issue(trust.Node, "127.0.0.1")
	cluster.AddNode()
	cluster.AddNode()
	cluster.Await("the key of node 3", func() bool { return len(cluster.Node(0).Layout().Node(3).GetKeys()) > 0 })
	_, err := apiconnect.NewClusterClient(cluster.Client.At(cluster.Addrs[0])).SetDuty(t.Context(), &api.SetDuty{Node: 2, Duty: api.Duty_DUTY_REMOVE})
	check(t, err)
	mustBeRemoved(t, cluster.Node(1))
	_, err = apiconnect.NewKeysClient(shared.At(cluster.Addrs[0])).Put(t.Context(), &api.Put{Key: "k"})
	check(t, err)
}
