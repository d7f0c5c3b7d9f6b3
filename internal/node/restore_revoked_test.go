package node_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestARestoreRevokesTheKeysOfTheNodesThatItLeavesOut(t *testing.T) {
	t.Parallel()
	old := proto.CloneOf(nodetest.Start(t, nodetest.Options{}).Node(0).Layout())
	empty := nodetest.Start(t, nodetest.Options{Secure: true, Empty: true})
	old.Nodes[0].Keys = []string{"gone", sure(apiconnect.NewClusterClient(empty.Client.At(empty.Addrs[0])).LocalStatus(t.Context(), &api.Empty{})).Key}
	wish := &api.Restore{Manifest: &api.Manifest{Backup: 1, Layout: old}, OperatorTimeMs: nowMs()}
	if keys := sure(apiconnect.NewBackupsClient(empty.Client.At(empty.Addrs[0])).Restore(t.Context(), wish)).Layout.RevokedKeys; !slices.Equal(keys, []string{"gone"}) {
		t.Errorf("the revoked keys are %v", keys)
	}
}

func TestARestoreWithoutTLSSparesTheKeysOfItsOwnAddresses(t *testing.T) {
	t.Parallel()
	old := proto.CloneOf(nodetest.Start(t, nodetest.Options{}).Node(0).Layout())
	empty := nodetest.Start(t, nodetest.Options{Empty: true})
	old.Nodes = []*api.Node{{Id: 1, Addr: "gone:1", Keys: []string{"gone"}}, {Id: 2, Addr: empty.Addrs[0], Keys: []string{"own"}}}
	wish := &api.Restore{Manifest: &api.Manifest{Backup: 1, Layout: old}, OperatorTimeMs: nowMs()}
	layout := sure(apiconnect.NewBackupsClient(empty.Client.At(empty.Addrs[0])).Restore(t.Context(), wish)).Layout
	if !slices.Equal(layout.RevokedKeys, []string{"gone"}) || !layout.Nodes[0].KeysPresumed {
		t.Errorf("the revoked keys are %v, and the nodes %v", layout.RevokedKeys, layout.Nodes)
	}
}

func TestARestoreRefusesANodeWhoseKeyTheBackupHasRevoked(t *testing.T) {
	old := proto.CloneOf(nodetest.Start(t, nodetest.Options{}).Node(0).Layout())
	empty := nodetest.Start(t, nodetest.Options{Nodes: 4, Secure: true, Empty: true})
	status, err := apiconnect.NewClusterClient(empty.Client.At(empty.Addrs[3])).LocalStatus(t.Context(), &api.Empty{})
	check(t, err)
	old.RevokedKeys = []string{status.Key}
	restore := func(addrs []string) error {
		wish := &api.Restore{Manifest: &api.Manifest{Backup: 1, Layout: old}, Addrs: addrs, OperatorTimeMs: nowMs()}
		_, err := apiconnect.NewBackupsClient(empty.Client.At(empty.Addrs[0])).Restore(t.Context(), wish)
		return err
	}
	if err := restore(empty.Addrs); err == nil || !strings.Contains(err.Error(), "revoked") || !strings.Contains(err.Error(), empty.Addrs[3]) {
		t.Errorf("the restore gave %v", err)
	}
	check(t, restore(empty.Addrs[:3]))
}
