package rpc_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

// post gives the response's headers and trailers, unless it is a stream that stays open.
func (g grpc) post(path, kind string, body []byte, header http.Header) http.Header {
	request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, g.url+path, bytes.NewReader(body)))(g)
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Content-Type", kind)
	response := must(g.http.Do(request))(g)
	defer response.Body.Close()
	if !strings.HasSuffix(path, "/Follow") {
		_, _ = io.Copy(io.Discard, response.Body)
	}
	for name, values := range response.Trailer {
		response.Header[name] = values
	}
	return response.Header
}

func enveloped(flags byte, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

func TestTheLibraryGetsOnlyOnePlainMessage(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0])
	empty := enveloped(0, nil)
	for _, path := range []string{"/keelson.v1.Keys/Scan", "/keelson.v1.Tokens/WhoAmI", "/grpc.health.v1.Health/Check"} {
		for name, body := range map[string][]byte{
			"an end of stream": enveloped(2, []byte("{}")), "trailers": slices.Concat(empty, enveloped(0x80, nil)), "two messages": slices.Concat(empty, empty),
		} {
			if got := g.post(path, "application/grpc", body, nil); got.Get(rpc.CodeHeader) != "invalid" {
				t.Errorf("%s with %s: %v", path, name, got)
			}
		}
	}
	if got := g.post("/grpc.health.v1.Health/Check", "application/grpc", enveloped(0, make([]byte, 2000)), nil); got.Get(rpc.CodeHeader) != "too_large" {
		t.Errorf("a stranger's long body: %v", got)
	}
}

func TestWhatWouldBeIgnoredIsRefused(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0])
	put := []byte(`{"key": "k"}`)
	if got := g.post("/keelson.v1.Keys/Put?ifVersion=7", "application/json", put, nil); got.Get(rpc.CodeHeader) != "invalid" {
		t.Errorf("a query string: %v", got)
	}
	for _, name := range []string{rpc.IdempotencyHeader, rpc.NamespaceHeader, rpc.SessionHeader} {
		if got := g.post("/keelson.v1.Keys/Put", "application/json", put, http.Header{name: {""}}); got.Get(rpc.CodeHeader) != "invalid" {
			t.Errorf("an empty %s: %v", name, got)
		}
		if got := g.post("/keelson.v1.Keys/Put", "application/json", put, http.Header{name: {"new", "other"}}); got.Get(rpc.CodeHeader) != "invalid" {
			t.Errorf("two of %s: %v", name, got)
		}
	}
}

func TestEveryResponseCarriesTheSessionOn(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs[0])
	session := "new"
	call := func(method, kind string, body []byte) string {
		got := g.post("/keelson.v1."+method, kind, body, http.Header{rpc.SessionHeader: {session}}).Values(rpc.SessionHeader)
		if len(got) != 1 {
			t.Fatalf("%s answers with the sessions %q", method, got)
		}
		return got[0]
	}
	if session = call("Keys/Put", "application/json", []byte(`{"key": "k"}`)); session == "new" {
		t.Fatal("a write has left the session as it was")
	}
	for _, kind := range []string{"application/json", "application/x-www-form-urlencoded"} {
		if got := call("Keys/Put", kind, []byte(`{"kye": "k"}`)); got != session {
			t.Errorf("a refusal of %s has turned the session %q into %q", kind, session, got)
		}
	}
	// No index can cover what a stream will show, so its session names a partition that no layout has.
	session = call("Streams/Follow", "application/grpc", enveloped(0, api.Encode(&api.ReadRequest{Stream: "s"})))
	if got := call("Keys/Get", "application/json", []byte(`{"key": "k"}`)); !strings.Contains(got, "4294967295:1@") {
		t.Errorf("after a stream, the session is %q", got)
	}
}
