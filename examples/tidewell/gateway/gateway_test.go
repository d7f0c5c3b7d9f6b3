package gateway

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

// serve runs a gateway on a ledger for the length of one function.
func serve(t *testing.T, ledger string, behavior Behavior, use func(*Client)) {
	t.Helper()
	server, err := Open(ledger, 1, func() Behavior { return behavior })
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	use(NewClient(listener.Addr().String()))
}

func TestAKeyIsChargedOnceThroughFailuresAndRestarts(t *testing.T) {
	ledger := filepath.Join(t.TempDir(), "ledger")
	for _, behavior := range []Behavior{{FailBefore: 1}, {FailAfter: 1}} {
		serve(t, ledger, behavior, func(c *Client) {
			if err := c.Charge(t.Context(), "k1", "b1"); err == nil || errors.Is(err, ErrDeclined) {
				t.Errorf("%+v: got %v, want an error to retry", behavior, err)
			}
		})
	}
	serve(t, ledger, Behavior{Decline: 1}, func(c *Client) {
		if err := c.Charge(t.Context(), "k1", "b1"); err != nil {
			t.Errorf("the key that was charged: %v", err)
		}
		if err := c.Charge(t.Context(), "k2", "b2"); !errors.Is(err, ErrDeclined) {
			t.Errorf("a new key: got %v, want a decline", err)
		}
		var got []Outcome
		if err := c.Ledger(t.Context(), func(e Entry) { got = append(got, e.Outcome) }); err != nil {
			t.Fatal(err)
		}
		if want := []Outcome{Unavailable, Charged, Repeated, Declined}; !slices.Equal(got, want) {
			t.Errorf("the ledger has %v, want %v", got, want)
		}
	})
}

func TestRequestsFailIndependently(t *testing.T) {
	serve(t, filepath.Join(t.TempDir(), "ledger"), Behavior{FailBefore: 0.5}, func(c *Client) {
		const payments = 1000
		failures := 0
		for i := range payments {
			for id := strconv.Itoa(i); failures < 2*payments && c.Charge(t.Context(), id, id) != nil; {
				failures++
			}
		}
		if failures < payments*8/10 || failures > payments*12/10 {
			t.Errorf("%d payments met %d failures, want about one each", payments, failures)
		}
	})
}

func TestAClientKeepsToItsShareOfTheConnections(t *testing.T) {
	const share, charges = 2, 200
	var opened atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	client := NewClientAmong(server.Listener.Addr().String(), maxServed/share)
	var all sync.WaitGroup
	for i := range charges {
		all.Go(func() {
			if err := client.Charge(t.Context(), strconv.Itoa(i), "b"); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if got := opened.Load(); got > charges/10 { // A stall can end an idle one.
		t.Errorf("a client with a share of %d has opened %d connections", share, got)
	}
}
