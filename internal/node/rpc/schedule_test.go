package rpc_test

import (
	"fmt"
	"io"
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
		`{"name": "nightly", "zone": "UTC"}`:          http.StatusBadRequest,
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

func TestAZoneAndOnlyTheLatestNeedFormat13(t *testing.T) {
	t.Parallel()
	for format, want := range map[uint32]string{12: "uses something of format 13, and the cluster has format 12", 13: "{}"} {
		addr := nodetest.Start(t, nodetest.Options{Format: format}).Addrs[0]
		g := dial(t, addr)
		for _, option := range []string{`"zone": "America/Chicago"`, `"onlyLatest": true`} {
			body := fmt.Sprintf(`{"name": "nightly", "cron": "0 2 * * *", "workflow": "invoices", %s}`, option)
			request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, "http://"+addr+"/keelson.v1.Workflows/Schedule", strings.NewReader(body)))(g)
			request.Header.Set("Content-Type", "application/json")
			response := must(g.http.Do(request))(g)
			answer := string(must(io.ReadAll(response.Body))(g))
			if response.Body.Close(); !strings.Contains(answer, want) {
				t.Errorf("%s in format %d: got %s", option, format, answer)
			}
		}
	}
}
