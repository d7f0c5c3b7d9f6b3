// Package clustertest gives a test a cluster of real processes.
package clustertest

import (
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
)

// Start builds the node's program if need be, and starts a cluster that ends with the test.
// The test fails if a node ends by itself, and a failed test shows the end of each node's log.
func Start(t testing.TB, opts cluster.Options) *cluster.Cluster {
	t.Helper()
	opts.Dir = t.TempDir()
	c, err := cluster.Start(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		for _, n := range c.All() {
			if t.Failed() {
				t.Logf("the end of %s's log:\n%s", n.Name, n.LogTail())
			}
		}
	})
	return c
}
