package node_test

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func askHealth(t *testing.T, addr, method, contentType, body string) io.Reader {
	t.Helper()
	client, url := trust.Client{}.At(addr)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/grpc.health.v1.Health/"+method, strings.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

// watchHealth gives a function that reads the watch's messages, up to one with a status.
func watchHealth(t *testing.T, addr, service string) (await func(status string)) {
	t.Helper()
	request := `{"service": "` + service + `"}`
	stream := askHealth(t, addr, "Watch", "application/connect+json", string([]byte{0, 0, 0, 0, byte(len(request))})+request)
	return func(status string) {
		t.Helper()
		for head := make([]byte, 5); ; {
			if _, err := io.ReadFull(stream, head); err != nil {
				t.Fatalf("the watch ended before %s: %v", status, err)
			}
			message, _ := io.ReadAll(io.LimitReader(stream, int64(binary.BigEndian.Uint32(head[1:]))))
			if strings.Contains(string(message), status) {
				return
			}
		}
	}
}

func TestHealthKnowsItsServices(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	watchHealth(t, addr, "keelson.v1.Keys")("STATUS_SERVING")
	watchHealth(t, addr, "acme.v1.Ping")("SERVICE_UNKNOWN")
	answer, _ := io.ReadAll(askHealth(t, addr, "Check", "application/json", `{"service": "acme.v1.Ping"}`))
	if !strings.Contains(string(answer), `"not_found"`) {
		t.Errorf("an unknown service is %s", answer)
	}
}

func TestAWatchOfHealthFollowsTheMajority(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	await := watchHealth(t, cluster.Addrs[0], "")
	await("STATUS_SERVING")
	cluster.Stop(1)
	cluster.Stop(2)
	await("STATUS_NOT_SERVING")
	cluster.Restart(1)
	await("STATUS_SERVING")
}
