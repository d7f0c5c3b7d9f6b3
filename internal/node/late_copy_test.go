package node_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAFirstCopyThatAProxyHeldDoesNotApplyAfterItsRepeatWasRefused(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	direct, url := c.Client.At(c.Addrs[0])
	runs := apiconnect.NewWorkflowsClient(direct, url)
	sure(runs.Start(t.Context(), &api.Start{RunId: "offer", Workflow: "offer"}))
	sure(runs.Terminate(t.Context(), &api.ControlRequest{RunId: "offer"}))

	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	held := make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		onward := sure(http.NewRequestWithContext(t.Context(), r.Method, url+r.URL.Path, bytes.NewReader(sure(io.ReadAll(r.Body)))))
		onward.Header = r.Header.Clone()
		held <- onward
		hangUp()
	}))
	defer proxy.Close()
	signal := &api.Signal{RunId: "offer", Name: "accept", Key: "click"}
	_, _ = apiconnect.NewWorkflowsClient(direct, proxy.URL).Signal(ctx, signal) // It gets no answer.
	if _, err := runs.Signal(t.Context(), signal); driver.WireRefusal(err).GetCode() != api.Code_CODE_RUN_ENDED {
		t.Fatalf("the repeat gives %v", err)
	}

	sure(runs.Start(t.Context(), &api.Start{RunId: "offer", Workflow: "offer", IfEnded: api.IdPolicy_ID_POLICY_REPLACE}))
	response := sure(direct.Do(<-held))
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		t.Error("the next run has taken a signal whose sender was told that it was not applied")
	}
}

func TestAKeyedNotFoundKeepsItsStatusAndSaysThatTheOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	direct, url := c.Client.At(c.Addrs[0])
	for _, test := range []struct{ method, more, outcome string }{
		{"Signal", "", "not-applied"}, {"Signal", `, "key": "k"`, "unknown"}, {"Update", "", "not-applied"}, {"Update", `, "updateId": "u"`, "unknown"},
	} {
		body := strings.NewReader(`{"runId": "none", "name": "accept"` + test.more + "}")
		response := sure(direct.Post(url+"/keelson.v1.Workflows/"+test.method, "application/json", body))
		response.Body.Close()
		if h := response.Header; response.StatusCode != http.StatusNotFound || h.Get("Keelson-Code") != "not_found" || h.Get("Keelson-Outcome") != test.outcome {
			t.Errorf("%v: got %s with %v", test, response.Status, h)
		}
	}
}
