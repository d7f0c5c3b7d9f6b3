package rpc_test

import (
	"net/http"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAScheduleWithoutAnExpressionIsNoRemoval(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	g := dial(t, addr)
	for body, status := range map[string]int{
		`{"name": "nightly", "workflow": "invoices"}`: http.StatusBadRequest,
		`{"name": "nightly", "input": "W10="}`:        http.StatusBadRequest,
		`{"name": "nightly"}`:                         http.StatusOK,
	} {
		request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, "http://"+addr+"/keelson.v1.Workflows/Schedule", strings.NewReader(body)))(g)
		request.Header.Set("Content-Type", "application/json")
		response := must(g.http.Do(request))(g)
		response.Body.Close()
		if response.StatusCode != status {
			t.Errorf("%s: got %s", body, response.Status)
		}
	}
}
