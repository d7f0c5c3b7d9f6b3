package cli

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The first address takes the request and never answers. Its copy reaches the cluster after a contrary command.
func TestALateCopyOfACommandThatFailedOverChangesNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	addr := c.Addrs[0]
	held := make(chan *http.Request, 1)
	stalled := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) != "Configure" {
			return
		}
		body, _ := io.ReadAll(r.Body)
		late, _ := http.NewRequestWithContext(t.Context(), r.Method, "http://"+addr+r.URL.Path, bytes.NewReader(body))
		late.Header = r.Header.Clone()
		held <- late
		panic(http.ErrAbortHandler)
	}))
	defer stalled.Close()
	configure := func(retention, addrs string) {
		t.Helper()
		if err := runCluster(t.Context(), "configure", "--stream-retention", retention, "--addr", addrs); err != nil {
			t.Fatal(err)
		}
	}
	// In the second round, the copy that is answered finds nothing to change.
	for _, before := range []string{"2h", "1h"} {
		configure(before, addr)
		for len(held) == 0 { // The other address can win the probe.
			configure("1h", stalled.Listener.Addr().String()+","+addr)
		}
		configure("0", addr)
		response, err := http.DefaultClient.Do(<-held)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		settings, err := apiconnect.NewClusterClient(c.Client.At(addr)).Configure(t.Context(), &api.Configure{})
		if err != nil || settings.StreamRetentionMs != 0 || response.Header.Get("Keelson-Code") != "conflict" {
			t.Errorf("the late copy gets %s, and leaves the settings %v, %v", response.Status, settings, err)
		}
	}
}

// Nothing would refuse the late copy of these, so the operator must hear that one may be on its way.
func TestAVouchOrARecoveryThatMayHaveBeenSentGoesToNoSecondNode(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Addrs[0]})
	var copies atomic.Int32
	stall := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if call := path.Base(r.URL.Path); call == "Recover" || call == "VouchAll" {
			copies.Add(1)
			panic(http.ErrAbortHandler)
		}
		node.ServeHTTP(w, r)
	})
	first, second := httptest.NewServer(stall), httptest.NewServer(stall)
	defer first.Close()
	defer second.Close()
	addrs := first.Listener.Addr().String() + "," + second.Listener.Addr().String()
	for _, args := range [][]string{{"recover"}, {"vouch", "--all"}} {
		err := runCluster(t.Context(), append(args, "--force", "--addr", addrs)...)
		var refusal *api.Error
		if n := copies.Swap(0); n != 1 || !errors.As(err, &refusal) || !refusal.OutcomeUnknown {
			t.Errorf("%s was sent %d times, and gives %v", args[0], n, err)
		}
	}
}

// The first node loses the directory in the middle of the change, as one does from which the directory moves away.
func TestACommandGoesOnToTheNextNodeIfOneCannotTellWhetherItApplied(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Addrs[0]})
	var doubts atomic.Int32 // how many copies are still to be answered so
	doubtful := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) != "Configure" || doubts.Add(-1) < 0 {
			node.ServeHTTP(w, r)
			return
		}
		node.ServeHTTP(httptest.NewRecorder(), r)
		wire := connect.NewError(connect.CodeUnavailable, errors.New("the directory is out of reach"))
		detail, _ := connect.NewErrorDetail(&api.Error{Code: api.Code_CODE_UNAVAILABLE, OutcomeUnknown: true})
		wire.AddDetail(detail)
		_ = connect.NewErrorWriter().Write(w, r, wire)
	})
	first, second := httptest.NewServer(doubtful), httptest.NewServer(doubtful)
	defer first.Close()
	defer second.Close()
	addrs := first.Listener.Addr().String() + "," + second.Listener.Addr().String()

	doubts.Store(1)
	if err := runCluster(t.Context(), "configure", "--stream-retention", "1h", "--addr", addrs); err != nil {
		t.Errorf("the second node could have answered, and the command gives %v", err)
	}
	doubts.Store(2)
	err := runCluster(t.Context(), "configure", "--stream-retention", "2h", "--addr", addrs)
	if refusal := new(api.Error); !errors.As(err, &refusal) || !refusal.OutcomeUnknown {
		t.Errorf("neither node can tell, and the command gives %v", err)
	}
}
