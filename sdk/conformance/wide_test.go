package conformance

import (
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
)

func TestTypeScriptWorkersShareOutManyPartitions(t *testing.T) {
	inTypeScript(t, cluster.Options{Nodes: 1, Partitions: 24}).run("node", "--test", "dist/test/wide.js")
}
