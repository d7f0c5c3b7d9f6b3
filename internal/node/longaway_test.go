package node_test

import (
	"context"
	"fmt"
	"sync"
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

// Changes that compete, within one node and between two, meet conflicts.
func TestChangesThatCompeteBeginNoFurtherTimelines(t *testing.T) {
	c := operate(t, nodetest.Options{Nodes: 3})
	c.changeLayout(0)
	var all sync.WaitGroup
	for i := range 6 {
		all.Go(func() {
			for j := range 40 {
				wish := &api.CreateToken{Name: fmt.Sprint("job-", i, "-", j), Right: api.Right_RIGHT_READ, Namespace: "default"}
				if _, err := apiconnect.NewTokensClient(c.Client.At(c.Addrs[i%2])).Create(t.Context(), wish); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	c.changeLayout(0)
	// They are the founding's and the other node's. An election may cost a few more.
	if ancestors := c.Node(0).Layout().Ancestors; len(ancestors) > 8 {
		t.Errorf("the changes of two nodes have left %d timelines", len(ancestors))
	}
}
