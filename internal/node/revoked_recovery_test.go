package node_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// uninformed is the index of the node that misses a revocation.
const uninformed = 2

// missedRevocation revokes an admin's token while one node is cut off. put writes at another node.
func missedRevocation(t *testing.T) (cluster *nodetest.Cluster, stolen trust.Client, put func(time.Duration) error, mend func()) {
	var cutOff atomic.Pointer[string]
	cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Secure: true, Configure: func(i int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if cut := cutOff.Load(); cut != nil && (i == uninformed) != (addr == *cut) {
				return nil, errors.New("the link is cut")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	ctx := t.Context()
	stolen = cluster.Token(&api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces})
	writer := cluster.Token(&api.CreateToken{Name: "writer", Right: api.Right_RIGHT_WRITE, Namespace: api.DefaultNamespace})
	put = func(patience time.Duration) (err error) {
		for began := time.Now(); time.Since(began) < patience; {
			if _, err = apiconnect.NewKeysClient(writer.At(cluster.Addrs[0])).Put(ctx, &api.Put{Key: "k"}); err == nil {
				break
			}
		}
		return err
	}
	if err := put(time.Minute); err != nil {
		t.Fatal(err)
	}
	cluster.Await("the tokens at every node", func() bool { return len(cluster.Node(uninformed).Layout().Tokens) == 2 })
	cutOff.Store(&cluster.Addrs[uninformed])
	cluster.Restart(uninformed) // which ends the links that it had

	operator, err := trust.NewClient("", "", filepath.Join(cluster.CertsDir, "operator"))
	if err != nil {
		t.Fatal(err)
	}
	revocation, err := apiconnect.NewTokensClient(operator.At(cluster.Addrs[0])).Revoke(ctx, &api.RevokeToken{Name: "stolen"})
	if err != nil || !slices.Equal(revocation.Unconfirmed, cluster.Addrs[uninformed:]) {
		t.Fatal(revocation, err)
	}
	return cluster, stolen, put, func() { cutOff.Store(nil) }
}

func TestARevokedAdminsTokenAtANodeThatIsCutOffCannotStopTheNodesThatHaveConfirmed(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	cluster, stolen, put, mend := missedRevocation(t)
	thief := apiconnect.NewClusterClient(stolen.At(cluster.Addrs[uninformed]))
	_, recovered := thief.Recover(ctx, &api.Recover{GiveUp: []uint32{1, 2}, Confirm: true, OperatorTimeMs: nowMs()})
	_, vouched := thief.Vouch(ctx, &api.Vouch{OperatorTimeMs: nowMs()})
	_, vouchedForAll := thief.VouchAll(ctx, &api.VouchAll{Without: []uint32{1, 2}, OperatorTimeMs: nowMs()})
	for _, err := range []error{recovered, vouched, vouchedForAll} {
		if err == nil || !strings.Contains(err.Error(), "operator's certificate") {
			t.Fatalf("the revoked token got %v", err)
		}
	}
	mend()
	cluster.Await("the node to hear of the revocation", func() bool {
		return cluster.Node(uninformed).Layout().Version >= cluster.Node(0).Layout().Version
	})
	if err := put(time.Minute); err != nil {
		t.Errorf("the two nodes that had confirmed the revocation take no more writes: %v", err)
	}
}

func TestANodeThatIsCutOffGivesARevokedTokenNoProfile(t *testing.T) {
	t.Parallel()
	cluster, stolen, _, _ := missedRevocation(t)
	isServed := func(who trust.Client, path string) bool {
		client, url := who.At(cluster.Addrs[uninformed])
		response := sure(client.Do(sure(http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/debug/pprof/"+path, nil))))
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	for _, path := range []string{"goroutine", "profile?seconds=1", "trace?seconds=0.01"} {
		if isServed(stolen, path) {
			t.Errorf("the revoked token has got %s", path)
		}
	}
	if !isServed(cluster.Client, "goroutine") {
		t.Error("the operator gets no profile of a node that is cut off")
	}
}

func TestANodeThatIsCutOffLetsARevokedTokenNearNoBackupCopy(t *testing.T) {
	t.Parallel()
	cluster, stolen, _, _ := missedRevocation(t)
	ctx, thief := t.Context(), apiconnect.NewBackupsClient(stolen.At(cluster.Addrs[uninformed]))
	_, listed := thief.ListCopy(ctx, &api.Copy{Backup: 1, Partition: 1})
	_, read := thief.ReadCopy(ctx, &api.Chunk{Backup: 1, Partition: 1, Name: "file"})
	_, released := thief.KeepCopies(ctx, &api.KeepCopies{Backup: 1, Release: true})
	for _, err := range []error{listed, read, released} {
		// A backup tries again after UNAVAILABLE, and so outlasts an election in the directory.
		if refusal := driver.WireRefusal(err); refusal.GetCode() != api.Code_CODE_UNAVAILABLE || !strings.Contains(refusal.Message, "revoked") {
			t.Errorf("the revoked token got %v", err)
		}
	}
}
