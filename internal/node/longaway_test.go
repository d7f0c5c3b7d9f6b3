//go:build open

package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// While a node is down, short-lived tokens are made through the other two in turn, as behind a load balancer.
func TestANodeCatchesUpHoweverManyChangesOfTheLayoutItHasMissed(t *testing.T) {
	t.Parallel()
	for _, changes := range []int{50, 1100} {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			t.Parallel()
			c := nodetest.Start(t, nodetest.Options{Nodes: 3})
			put := func(through int) error {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				_, err := apiconnect.NewKeysClient(c.Client.At(c.Addrs[through])).Put(ctx, &api.Put{Key: "k"})
				return err
			}
			if err := put(2); err != nil {
				t.Fatal(err)
			}
			c.Stop(2)
			for i := range changes {
				wish := &api.CreateToken{Name: fmt.Sprint("job-", i), Right: api.Right_RIGHT_READ, Namespace: "default", TtlMs: 1000}
				if _, err := apiconnect.NewTokensClient(c.Client.At(c.Addrs[i%2])).Create(t.Context(), wish); err != nil {
					t.Fatal(err)
				}
			}
			c.Restart(2)
			if err := put(2); err != nil {
				status, _ := apiconnect.NewClusterClient(c.Client.At(c.Addrs[2])).LocalStatus(t.Context(), &api.Empty{})
				t.Errorf("the node is back with its own disk, and serves nothing: %v\nit says: %s", err, status.GetDivergence())
			}
		})
	}
}
