package worker_test

import (
	"testing"

	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/node/nodetest"
)

func init() {
	worker.StartCluster = func(t *testing.T) ([]string, func(string, func() bool)) {
		cluster := nodetest.Start(t, nodetest.Options{Partitions: 1, Configure: nodetest.InMemory})
		return cluster.Addrs, cluster.Await
	}
}
