package access_test

import (
	"errors"
	"net/http"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestAnotherClusterPassesNoJudgmentOnAToken(t *testing.T) {
	c := start(t, nodetest.Options{Nodes: 1})
	holder := c.token("app", api.Right_RIGHT_WRITE)
	c.revoke("app")
	for cluster, want := range map[string]int{"": http.StatusUnauthorized, "another": http.StatusServiceUnavailable} {
		_, err := holder.Dial(c.ctx, c.Addrs[0], api.CallsPath, http.Header{api.ClusterHeader: {cluster}})
		if refusal, ok := errors.AsType[*transport.Refusal](err); !ok || refusal.Status != want {
			t.Errorf("a client of the cluster %q got %v, want %d", cluster, err, want)
		}
	}
}
