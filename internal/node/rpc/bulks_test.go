package rpc_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

func TestNoConditionOrGuardOfABulkActionIsDropped(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{}).Addrs[0])
	want := func(status int, text, method, body string, header ...string) {
		t.Helper()
		request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, g.url+"/keelson.v1.Bulks/"+method, strings.NewReader(body)))(g)
		request.Header.Set("Content-Type", "application/json")
		if header != nil {
			request.Header.Set(header[0], header[1])
		}
		response := must(g.http.Do(request))(g)
		defer response.Body.Close()
		if got := string(must(io.ReadAll(response.Body))(g)); response.StatusCode != status || !strings.Contains(got, text) {
			t.Errorf("%s %.100s %q: %s: %s", method, body, header, response.Status, got)
		}
	}
	pause := func(condition string) string {
		return `{"id": "b", "action": "ACTION_PAUSE", "filter": {"unfinished": true, ` + condition + `}}`
	}
	for _, empty := range []string{`"idPrefix": ""`, `"id_prefix": ""`, `"workflow": ""`, `"tags": []`, `"createdBeforeMs": 0`, `"status": 0`} {
		want(http.StatusBadRequest, "is empty", "Start", pause(empty))
	}
	for _, uids := range []string{`[]`, `[""]`} {
		want(http.StatusBadRequest, "is empty", "Start", `{"id": "b", "action": "ACTION_PAUSE", "filter": {"unfinished": true}, "uids": `+uids+`}`)
	}
	want(http.StatusBadRequest, "is null", "Start", pause(`"workflow": null`))
	sound := pause(`"idPrefix": "a", "failing": false`)
	want(http.StatusBadRequest, "no idempotency key", "Start", sound, rpc.IdempotencyHeader, "k")
	want(http.StatusBadRequest, "no idempotency key", "Stop", `{"id": "b"}`, rpc.IdempotencyHeader, "k")
	want(http.StatusBadRequest, "is empty", "List", `{}`, rpc.StaleHeader, "")
	want(http.StatusBadRequest, "is empty", "List", `{}`, "Keelson-Change", "")
	want(http.StatusBadRequest, "too_large", "Stop", `{"id": "`+strings.Repeat("x", 513)+`"}`)
	want(http.StatusOK, "idPrefix", "Start", sound)
}
