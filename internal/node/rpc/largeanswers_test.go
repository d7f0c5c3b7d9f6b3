package rpc_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// headerMeter notes the last answer, whose trailers are there once its body has been read.
type headerMeter struct {
	connect.HTTPClient
	last *http.Response
}

func (m *headerMeter) Do(r *http.Request) (_ *http.Response, err error) {
	m.last, err = m.HTTPClient.Do(r) //nolint:bodyclose // the caller closes it
	return m.last, err
}

// size counts as HTTP/2 does.
func (m *headerMeter) size() (bytes int) {
	for _, header := range []http.Header{m.last.Header, m.last.Trailer} {
		for name, values := range header {
			for _, value := range values {
				bytes += len(name) + len(value) + 32
			}
		}
	}
	return bytes
}

func TestAFailedSwapFitsInTheHeadersThatGRPCsLibrariesTake(t *testing.T) {
	t.Parallel()
	const grpcDefault = 8 << 10
	g := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: nodetest.InMemory}).Addrs[0])
	meter, key := &headerMeter{HTTPClient: g.http}, strings.Repeat("\u200b", api.MaxNameBytes/3)
	for protocol, option := range map[string]connect.ClientOption{
		"gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb(), "JSON": connect.WithProtoJSON(),
	} {
		keys := apiconnect.NewKeysClient(meter, g.url, option)
		for _, size := range []int{0, 1 << 10, 100_000} {
			must(keys.Put(g.ctx, &api.Put{Key: key, Value: make([]byte, size)}))(g)
			_, err := keys.Put(g.ctx, &api.Put{Key: key, IfVersion: new(uint64(0))})
			wire, _ := errors.AsType[*connect.Error](err)
			if connect.CodeOf(err) != connect.CodeAborted || len(wire.Details()) != 1 {
				t.Fatalf("%s, %d bytes: got %v", protocol, size, err)
			}
			if meter.size() > grpcDefault {
				t.Errorf("%s, %d bytes: the headers have %d bytes", protocol, size, meter.size())
			}
			refusal := must(wire.Details()[0].Value())(g).(*api.Error)
			omitted := protocol != "JSON" && size > 1<<10
			if omitted {
				size = 0
			}
			if got := refusal.Current; got.Key != key || got.Version == 0 || len(got.Value) != size || refusal.ValueOmitted != omitted {
				t.Errorf("%s: got %d bytes at version %d, and omitted is %t", protocol, len(got.Value), got.Version, refusal.ValueOmitted)
			}
		}
	}
}

func TestRunsOfOneMillisecondAreListedOverSeveralPages(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 2, Configure: nodetest.InMemory}).Addrs[0])
	var want []string
	for route := range 4 {
		batch := new(api.Transaction)
		for i := range 12 { // Some ids are the beginnings of others.
			want = append(want, fmt.Sprintf("{%d}%d", route, i))
			start := &api.Start{RunId: want[len(want)-1], Workflow: "w"}
			batch.Effects = append(batch.Effects, &api.Effect{Kind: &api.Effect_Start{Start: start}})
		}
		must(apiconnect.NewTransactionsClient(g.http, g.url).Commit(g.ctx, batch))(g)
	}
	slices.Sort(want)
	workflows := apiconnect.NewWorkflowsClient(g.http, g.url, connect.WithGRPC())
	for _, limit := range []int{1, 5} {
		var got []string
		for list := (&api.ListRuns{Limit: uint32(limit)}); len(got) == 0 || len(list.Page) > 0 && len(got) <= len(want); {
			page := must(workflows.List(g.ctx, list))(g)
			if len(page.Runs) > limit {
				t.Fatalf("a page has %d runs, and the limit is %d", len(page.Runs), limit)
			}
			for _, run := range page.Runs {
				got = append(got, run.RunId)
			}
			list.Page = page.NextPage
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("with a limit of %d, listed %v", limit, got)
		}
	}
}
