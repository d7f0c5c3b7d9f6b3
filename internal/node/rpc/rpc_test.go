package rpc_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

func TestMain(m *testing.M) {
	if os.Getenv(curlStandIn) != "" {
		curl(os.Args[2], os.Args[3:])
		return
	}
	m.Run()
}

func curl(url string, args []string) {
	header := http.Header{}
	flags := flag.NewFlagSet("curl", flag.ExitOnError)
	body, include := flags.String("d", "", ""), flags.Bool("i", false, "")
	flags.Func("H", "", func(line string) error {
		name, value, _ := strings.Cut(line, ": ")
		header.Add(name, value)
		return nil
	})
	_ = flags.Parse(args)
	request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(*body))
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	if *include {
		_ = response.Write(os.Stdout)
	} else {
		_, _ = io.Copy(os.Stdout, response.Body)
	}
}

// grpc calls one node with real gRPC, over HTTP/2 without TLS.
type grpc struct {
	*testing.T
	ctx  context.Context
	http *http.Client
	url  string
}

func dial(t *testing.T, addr string) grpc {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(func() { cancel(); transport.CloseIdleConnections() })
	return grpc{t, ctx, &http.Client{Transport: transport}, "http://" + addr}
}

func service[Client any](g grpc, open func(connect.HTTPClient, string, ...connect.ClientOption) Client) Client {
	return open(g.http, g.url, connect.WithGRPC())
}

// with gives the context for one call with these headers and values.
func (g grpc) with(pairs ...string) (context.Context, connect.CallInfo) {
	ctx, info := connect.NewClientContext(g.ctx)
	for pair := range slices.Chunk(pairs, 2) {
		info.RequestHeader().Set(pair[0], pair[1])
	}
	return ctx, info
}

func must[T any](value T, err error) func(grpc) T {
	return func(g grpc) T {
		g.Helper()
		if err != nil {
			g.Fatal(err)
		}
		return value
	}
}

// refusal is the gRPC code, and the Error in the details.
func refusal(_ any, err error) (connect.Code, *api.Error) {
	wire, ok := errors.AsType[*connect.Error](err)
	if !ok || len(wire.Details()) == 0 {
		return connect.CodeOf(err), nil
	}
	detail, _ := wire.Details()[0].Value()
	return wire.Code(), detail.(*api.Error)
}

func TestReflectionDescribesEveryService(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{}).Addrs[0])
	stream := grpcreflect.NewClient(g.http, g.url, connect.WithGRPC()).NewStream(g.ctx)
	defer stream.Close()
	services := must(stream.ListServices())(g)
	if len(services) != 10 || !slices.Contains(services, apiconnect.ClusterName) {
		t.Errorf("the services are %v", services)
	}
	for _, name := range services {
		must(stream.FileContainingSymbol(name))(g)
	}
}

func TestErrorsCarryTheirCodeAndDetails(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Partitions: 2}).Addrs[0])
	keys := service(g, apiconnect.NewKeysClient)
	must(keys.Put(g.ctx, &api.Put{Key: "a", Value: []byte("1")}))(g)
	if code, e := refusal(keys.Put(g.ctx, &api.Put{Key: "a", IfVersion: new(uint64)})); code != connect.CodeAborted || string(e.GetCurrent().GetValue()) != "1" {
		t.Errorf("a failed swap: %v, %v", code, e)
	}
	if code, e := refusal(keys.Put(g.ctx, &api.Put{Key: "a", Value: make([]byte, api.MaxValueBytes+1)})); e.GetCode() != api.Code_CODE_TOO_LARGE {
		t.Errorf("a large value: %v, %v", code, e)
	}
	if code, e := refusal(keys.Put(g.ctx, &api.Put{Key: "a", Value: make([]byte, 3*api.MaxCommandBytes)})); e.GetCode() != api.Code_CODE_TOO_LARGE {
		t.Errorf("a request too large to read: %v, %v", code, e)
	}
	for _, test := range []struct {
		header, value string
		want          api.Code
	}{
		{rpc.NamespaceHeader, "other", api.Code_CODE_NOT_FOUND},
		{rpc.NamespaceHeader, api.DirectoryNamespace, api.Code_CODE_INVALID},
		{rpc.NamespaceHeader, strings.Repeat("n", 100), api.Code_CODE_TOO_LARGE},
		{rpc.StaleHeader, "maybe", api.Code_CODE_INVALID},
		{rpc.SessionHeader, "1:x", api.Code_CODE_INVALID},
	} {
		ctx, _ := g.with(test.header, test.value)
		if code, e := refusal(keys.Get(ctx, &api.Get{Key: "a"})); e.GetCode() != test.want || e.OutcomeUnknown {
			t.Errorf("%s: %s gave %v, %v", test.header, test.value, code, e)
		}
	}
	empty := &api.Transaction{Effects: []*api.Effect{{}}, Conditions: []*api.Condition{{}}}
	if code, e := refusal(service(g, apiconnect.NewTransactionsClient).Commit(g.ctx, empty)); e.GetCode() != api.Code_CODE_INVALID {
		t.Errorf("empty operations: %v, %v", code, e)
	}
}

func TestACallThatIsOverBeforeItBeginsSaysThatItWasNotApplied(t *testing.T) {
	t.Parallel()
	const stoppingHeader = "Test-Stopping"
	// A node that stops cancels the contexts of the requests that it is still reading.
	cancelMarked := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			if r.Header.Get(stoppingHeader) != "" {
				cancel()
			}
			next.ServeHTTP(w, r.WithContext(ctx))
		})
	}
	g := dial(t, nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.Wrap = cancelMarked }}).Addrs[0])
	for _, header := range []string{"Connect-Timeout-Ms", stoppingHeader} {
		request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, g.url+"/keelson.v1.Keys/Put", strings.NewReader(`{"key": "a"}`)))(g)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(header, "0")
		response := must(g.http.Do(request))(g)
		response.Body.Close()
		code, outcome := response.Header.Get(rpc.CodeHeader), response.Header.Get(rpc.OutcomeHeader)
		if response.StatusCode != http.StatusServiceUnavailable || code != "unavailable" || outcome != "not-applied" {
			t.Errorf("with %s: %s, the code %q and the outcome %q", header, response.Status, code, outcome)
		}
	}
	if _, e := refusal(service(g, apiconnect.NewKeysClient).Get(g.ctx, &api.Get{Key: "a"})); e.GetCode() != api.Code_CODE_NOT_FOUND {
		t.Errorf("a put was applied after all: %v", e)
	}
}

func TestAnIdempotencyKeyAndASessionHoldAcrossNodes(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	session := "new"
	for i, addr := range cluster.Addrs {
		g := dial(t, addr)
		keys := service(g, apiconnect.NewKeysClient)
		if i > 0 {
			ctx, _ := g.with(rpc.SessionHeader, session, rpc.StaleHeader, "true")
			if kv := must(keys.Get(ctx, &api.Get{Key: "a"}))(g); string(kv.Value) != "1" {
				t.Errorf("node %d read %v", i+1, kv)
			}
		}
		ctx, info := g.with(rpc.SessionHeader, session, rpc.IdempotencyHeader, "once")
		if sum := must(keys.Add(ctx, &api.Add{Key: "a", Delta: 1}))(g).Number; sum != 1 {
			t.Errorf("through node %d the sum is %d", i+1, sum)
		}
		if session = info.ResponseHeader().Get(rpc.SessionHeader); !strings.HasPrefix(session, "1:") || session == "1:0" {
			t.Fatalf("the session is %q", session)
		}
	}
	// No replica has come as far as this session, so none may answer. It harms no other caller.
	g := dial(t, cluster.Addrs[0])
	keys := service(g, apiconnect.NewKeysClient)
	ctx, _ := g.with(rpc.SessionHeader, "1:999999", rpc.StaleHeader, "true")
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if kv, err := keys.Get(ctx, &api.Get{Key: "a"}); err == nil {
		t.Errorf("a session from the future read %v", kv)
	}
	ctx, _ = g.with(rpc.StaleHeader, "true")
	must(keys.Get(ctx, &api.Get{Key: "a"}))(g)
}

func TestWatchAndFollowStream(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs[0])
	keys, streams := service(g, apiconnect.NewKeysClient), service(g, apiconnect.NewStreamsClient)
	watch := must(keys.Watch(g.ctx, &api.WatchRequest{Key: "k/", Prefix: true}))(g)
	defer watch.Close()
	follow := must(streams.Follow(g.ctx, &api.ReadRequest{Stream: "s"}))(g)
	defer follow.Close()
	if !watch.Receive() || watch.Msg().Cursor == "" {
		t.Fatalf("the watch began with %v, %v", watch.Msg(), watch.Err())
	}
	for i := range 5 {
		name := fmt.Sprint("k/", i)
		must(keys.Put(g.ctx, &api.Put{Key: name}))(g)
		must(streams.Append(g.ctx, &api.Append{Stream: "s", Records: [][]byte{[]byte(name)}}))(g)
		for watch.Receive() && len(watch.Msg().Changes) == 0 {
		}
		for follow.Receive() && len(follow.Msg().Records) == 0 {
		}
		if err := errors.Join(watch.Err(), follow.Err()); err != nil {
			t.Fatal(err)
		}
		if watch.Msg().Changes[0].Key.Key != name || string(follow.Msg().Records[0].Data) != name {
			t.Fatalf("after %s came %v and %v", name, watch.Msg(), follow.Msg())
		}
	}
}

func TestAWaitThatFindsNothingIsAnEmptyAnswer(t *testing.T) {
	t.Parallel()
	for _, partitions := range []int{1, 3} {
		g := dial(t, nodetest.Start(t, nodetest.Options{Partitions: partitions}).Addrs[0])
		read := must(service(g, apiconnect.NewStreamsClient).Read(g.ctx, &api.ReadRequest{Stream: "s", WaitMs: 20}))(g)
		poll := must(service(g, apiconnect.NewKeysClient).Poll(g.ctx, &api.WatchRequest{Prefix: true, WaitMs: 20}))(g)
		pop := must(service(g, apiconnect.NewQueuesClient).Pop(g.ctx, &api.PopRequest{Queue: "q", WaitMs: 20}))(g)
		if len(read.Records)+len(poll.Changes)+len(pop.Jobs) > 0 || poll.Cursor == "" {
			t.Errorf("got %v, %v and %v", read, poll, pop)
		}
	}
}

func TestFirstMistakesWithCurlAreExplained(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{}).Addrs[0])
	huge := strings.Repeat(" ", 3*api.MaxCommandBytes)
	for _, test := range []struct {
		path, kind string
		body       io.Reader
		want       string
		status     int
	}{
		{"/keys", "", nil, "/keelson.v1.SERVICE/METHOD", http.StatusNotFound},
		{"/keelson.v1.Keys/Get", "application/x-www-form-urlencoded", strings.NewReader("{}"), "application/json", http.StatusBadRequest},
		{"/keelson.v1.Keys/Put", "application/json", strings.NewReader(huge), "too_large", http.StatusBadRequest},
		{"/keelson.v1.Keys/Put", "application/json", io.MultiReader(strings.NewReader(huge)), "larger than", http.StatusTooManyRequests}, // of unknown length
	} {
		request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, g.url+test.path, test.body))(g)
		request.Header.Set("Content-Type", test.kind)
		response := must(g.http.Do(request))(g)
		body := must(io.ReadAll(response.Body))(g)
		if response.Body.Close(); response.StatusCode != test.status || !strings.Contains(string(body), test.want) {
			t.Errorf("%s as %q: %s, %s", test.path, test.kind, response.Status, body)
		}
	}
}

func TestAGroupSavesNoPositionBeyondTheEndOfAStream(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs[0])
	streams, transactions := service(g, apiconnect.NewStreamsClient), service(g, apiconnect.NewTransactionsClient)
	for _, name := range strings.Fields("a b c d e f g h") { // Some of these are not in the group's partition.
		must(streams.Append(g.ctx, &api.Append{Stream: name, Records: [][]byte{{1}, {2}}}))(g)
		must(streams.SyncGroup(g.ctx, &api.SyncGroup{Group: "g", Member: "m", AddStreams: []string{name}, LeaseMs: 120_000}))(g)
		beyond := []*api.Position{{Stream: name, Offset: 3}}
		for _, sync := range []*api.SyncGroup{{Group: "g", Member: "m", Holding: beyond}, {Group: "g", Member: "m", Releasing: beyond}} {
			if code, e := refusal(streams.SyncGroup(g.ctx, sync)); e.GetCode() != api.Code_CODE_INVALID {
				t.Errorf("%v: %v, %v", sync, code, e)
			}
			tx := &api.Transaction{Effects: []*api.Effect{{Kind: &api.Effect_SyncGroup{SyncGroup: sync}}}}
			if code, e := refusal(transactions.Commit(g.ctx, tx)); e.GetCode() != api.Code_CODE_INVALID {
				t.Errorf("%v: %v, %v", tx, code, e)
			}
		}
		atEnd := []*api.Position{{Stream: name, Offset: 2}}
		must(streams.SyncGroup(g.ctx, &api.SyncGroup{Group: "g", Member: "m", Holding: atEnd, LeaseMs: 120_000}))(g)
	}
	for _, s := range must(streams.DescribeGroup(g.ctx, &api.DescribeGroup{Group: "g"}))(g).Streams {
		if s.Offset != 2 {
			t.Errorf("the group has saved %v", s)
		}
	}
}

func TestANullIsNotTakenForAFieldThatWasLeftOut(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	g := dial(t, addr)
	for _, test := range []struct{ method, body, field string }{
		{"Keys/Put", `{"key": "k", "ifVersion": null}`, "ifVersion"},
		{"Keys/Put", `{"key": "k", "if_value" : null}`, "if_value"},
		{"Keys/Delete", `{"key": "k", "ifVersion": null}`, "ifVersion"},
		{"Keys/Add", `{"key": "k", "delta": -1, "min": null}`, "min"},
		{"Streams/Append", `{"stream": "s", "records": ["YQ=="], "ifEnd": null}`, "ifEnd"},
		{"Transactions/Commit", `{"conditions": null, "effects": [{"put": {"key": "k"}}]}`, "conditions"},
		{"Transactions/Commit", `{"conditions": [{"key": {"key": "k", "atMost": 1, "atLeast": null}}], "effects": [{"put": {"key": "k"}}]}`, "atLeast"},
		{"Workflows/Cancel", `{"runId": "r", "uid": null}`, "uid"},
		{"Keys/Put", `{"key": "\": null", "value": "null"}`, ""},
	} {
		url := "http://" + addr + "/keelson.v1." + test.method
		request := must(http.NewRequestWithContext(g.ctx, http.MethodPost, url, strings.NewReader(test.body)))(g)
		request.Header.Set("Content-Type", "application/json")
		response := must(g.http.Do(request))(g)
		body := string(must(io.ReadAll(response.Body))(g))
		response.Body.Close()
		refused := response.StatusCode == http.StatusBadRequest && strings.Contains(body, test.field+`\" is null`)
		if test.field == "" && response.StatusCode != http.StatusOK || test.field != "" && !refused {
			t.Errorf("%s %s: %s, %s", test.method, test.body, response.Status, body)
		}
	}
}
