package access

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

func create(layout *api.Layout, name string) (*api.NewToken, api.Code) {
	created, refusal := Create(layout, &api.CreateToken{Name: name, Right: api.Right_RIGHT_READ, Namespace: "ns"}, Caller{}, time.Now())
	layout.Version++
	return created, refusal.GetCode()
}

func full() (layout *api.Layout, last *api.NewToken) {
	layout = new(api.Layout)
	for i := range api.MaxTokens {
		last, _ = create(layout, fmt.Sprint("token", i))
	}
	return layout, last
}

func TestOnlyATokenThatIsOverMakesRoom(t *testing.T) {
	layout, _ := full()
	for _, step := range []struct {
		revoke, create string
		want           api.Code
	}{
		{"", "new", api.Code_CODE_TOO_LARGE},
		{"token7", "token8", api.Code_CODE_CONFLICT},
		{"token9", "token9", 0},
		{"", "new", 0},
		{"", "newer", api.Code_CODE_TOO_LARGE},
	} {
		_, _ = Revoke(layout, &api.RevokeToken{Name: step.revoke}, time.Now()) // "" is refused
		if _, code := create(layout, step.create); code != step.want || len(layout.Tokens) != api.MaxTokens {
			t.Fatalf("%+v: %v, and %d tokens", step, code, len(layout.Tokens))
		}
	}
}

func TestMadeUpTokensShareTheirReadsOfTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetches int
		keyring := NewKeyring(new(api.Layout), func(context.Context) (*api.Layout, error) { fetches++; return nil, nil })
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				if _, refusal := keyring.Identify(t.Context(), "keelson_9_X"); refusal != errUnknown {
					t.Error(refusal)
				}
			})
			time.Sleep(catchUpGap / 100)
		}
		if callers.Wait(); fetches < 10 || fetches > 12 {
			t.Errorf("%d reads in ten times the gap", fetches)
		}
	})
}

func TestANodeAsksTheDirectoryBeforeItTrustsTheTokensOnItsDisk(t *testing.T) {
	saved := new(api.Layout)
	created, _ := create(saved, "app")
	saved.Version++
	newest := proto.CloneOf(saved)
	_, _ = Revoke(newest, &api.RevokeToken{Name: "app"}, time.Now())
	var keyring *Keyring
	keyring = NewKeyring(saved, func(context.Context) (*api.Layout, error) { keyring.SetLayout(newest); return newest, nil })
	if _, refusal := keyring.Identify(t.Context(), created.Secret); refusal != errRevoked {
		t.Errorf("got %v", refusal)
	}
}

func TestASuspendedTokenIsNotRefusedForGoodWithoutTheDirectory(t *testing.T) {
	saved := new(api.Layout)
	created, _ := create(saved, "app")
	saved.Version, saved.Tokens[0].Suspended = 1, true
	keyring := NewKeyring(saved, func(context.Context) (*api.Layout, error) { return nil, context.DeadlineExceeded })
	if _, refusal := keyring.Identify(t.Context(), created.Secret); refusal.GetCode() != api.Code_CODE_UNAVAILABLE {
		t.Errorf("got %v", refusal)
	}
}

func TestARevokedTokenIsNotReinstated(t *testing.T) {
	layout := &api.Layout{Tokens: []*api.Token{{Name: "stolen", Suspended: true, RevokedAtMs: 1}, {Name: "good", Suspended: true}}}
	for _, names := range [][]string{nil, {"good", "stolen"}, {"good", "misspelled"}} {
		if _, refusal := Reinstate(layout, &api.ReinstateTokens{Names: names}); refusal == nil || !layout.Tokens[1].Suspended {
			t.Errorf("%v: got %v and %v", names, refusal, layout)
		}
	}
	if list, _ := Reinstate(layout, &api.ReinstateTokens{All: true}); len(list.Tokens) != 1 || layout.Tokens[1].Suspended || !layout.Tokens[0].Suspended {
		t.Errorf("got %v and %v", list, layout)
	}
}

// pipe is a listener with one connection.
type pipe chan net.Conn

func (p pipe) Addr() net.Addr { return new(net.TCPAddr) }
func (p pipe) Close() error   { return nil }

func (p pipe) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestAStreamThatNobodyReadsEndsWithItsTokenToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standing, revoke := context.WithCancel(t.Context())
		mux := NewMux(func(*http.Request) (Caller, *api.Error) { return Caller{Standing: standing}, nil }, nil)
		ended := make(chan struct{})
		mux.HandleFunc("/", AnyToken, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(make([]byte, 1<<20)) // blocks
			close(ended)
		})
		near, far := net.Pipe()
		defer near.Close()
		listener := make(pipe, 1)
		listener <- far
		close(listener)
		_ = http.Serve(listener, mux) // returns once it has the connection
		_, _ = io.WriteString(near, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		synctest.Wait()
		revoke()
		<-ended
	})
}

// BenchmarkAGuardedRoute is what a token adds to a unary call, or to the opening of a connection.
func BenchmarkAGuardedRoute(b *testing.B) {
	layout, created := full()
	keyring := NewKeyring(layout, nil)
	mux := NewMux(func(r *http.Request) (Caller, *api.Error) { return keyring.Identify(r.Context(), SecretOf(r)) }, nil)
	for path, need := range map[string]Need{"/open": Anyone, "/guarded": Read} {
		mux.HandleFunc(path, need, func(http.ResponseWriter, *http.Request) {})
		r := httptest.NewRequestWithContext(b.Context(), http.MethodPost, path, nil)
		r.Header = http.Header{"Authorization": {"Bearer " + created.Secret}, NamespaceHeader: {"ns"}}
		b.Run(path[1:], func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				mux.ServeHTTP(nil, r)
			}
		})
	}
}
