package cli

import (
	"io"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestARequestThatTimesOutSaysWhereToLook(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	cluster.Stop(1)
	cluster.Stop(2)
	_, err := shell{t, cluster.Addrs[0]}.run(io.Discard, "kv get k --timeout 3s")
	if err == nil || asMessage(err).Code != api.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "`keelson cluster status`") {
		t.Errorf("without a majority, got %v", err)
	}
}
