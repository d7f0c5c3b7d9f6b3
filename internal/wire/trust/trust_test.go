package trust

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(a *Authority, role Role, name string) string {
	return must(a.Issue(Holder{role, []string{name}}, time.Hour))
}

// serve answers with the caller's role and token, and accepts upgrades at /up.
func serve(t *testing.T, certs *Certs) (addr string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	if certs != nil {
		listener = certs.Listen(listener)
	}
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/up" {
			fmt.Fprint(w, RoleOf(r), r.Header.Get("Authorization"))
		} else if conn, err := transport.Accept(w, r); err == nil {
			conn.Close()
		}
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// ask returns what the server said, or else the error. A batched connection must fare the same.
func ask(t *testing.T, c Client, addr string) string {
	t.Helper()
	conn, dialErr := c.Dial(t.Context(), addr, "/up", nil)
	response, err := c.HTTP(0).Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, URL(addr), nil)))
	if err == nil && dialErr == nil {
		defer conn.Close()
		defer response.Body.Close()
		return string(must(io.ReadAll(response.Body)))
	}
	if err == nil || dialErr == nil || !strings.Contains(withoutClock(err), withoutClock(dialErr)) {
		t.Fatalf("a request met %v, and an upgrade %v", err, dialErr)
	}
	return dialErr.Error()
}

// withoutClock leaves out the second at which a certificate was checked, which two attempts need not share.
func withoutClock(err error) string {
	return regexp.MustCompile(`current time \S+`).ReplaceAllString(err.Error(), "current time")
}

// showing is a holder who has not checked its own certificate, as Load would.
func showing(trusted, own string) *Certs {
	c := must(load(nil, filepath.Join(trusted, CAFile)))
	unchecked := &contents{raw: [][]byte{nil, read(own, CertFile), read(own, KeyFile)}, cas: c.current.cas}
	_ = unchecked.parseOwn(nil)
	c.current.own = unchecked.own
	return c
}

// webServer is what a CA that signs for more than the cluster might give to another program on the same machine.
func webServer(t *testing.T, a *Authority) (dir string) {
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	cert, key, err := certify(template, &a.ca)
	dir = t.TempDir()
	if err := errors.Join(err, create(dir, file{CertFile, cert, 0o600}, file{KeyFile, key, 0o600})); err != nil {
		t.Fatal(err)
	}
	return dir
}

// elsewhere makes every address lead to addr, and look like another machine's.
func elsewhere(addr string) transport.Network {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, addr)
		return farSocket{socket}, err
	}
}

type farSocket struct{ net.Conn }

func (farSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestWhoIsLetInAsWhatAndWhatTheOthersAreTold(t *testing.T) {
	ours, theirs := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	node, operator := issue(ours, Node, "db1"), issue(ours, Operator, "alice")
	expired := must(ours.Issue(Holder{Node, []string{"old"}}, -time.Minute))
	secure, plain := serve(t, must(Load(node, nil))), serve(t, nil)
	ca := filepath.Join(node, CAFile)
	onlyCA := must(NewClient("", ca, ""))
	for _, c := range []struct {
		name       string
		client     Client
		addr, want string
	}{
		{"a node", must(NewClient("", "", node)), secure, "^keelson-node$"},
		{"an operator", must(NewClient("", "", operator)), secure, "^keelson-operator$"},
		{"nobody", onlyCA, secure, "^$"},
		{"a token", must(NewClient("secret\n", ca, "")), secure, "^Bearer secret$"},
		{"a token, which outranks a folder", must(NewClient("secret", "", operator)), secure, "^Bearer secret$"},
		{"a certificate without a role", Client{Certs: showing(node, issue(ours, "keelson-nodes", "x"))}, secure, "^$"},
		{"by the node's name", Client{Certs: onlyCA.Certs, Network: elsewhere(secure)}, "db1:1", "^$"},
		{"by another name", Client{Certs: onlyCA.Certs, Network: elsewhere(secure)}, "db2:1", "valid for db1, localhost, not db2.*unauthenticated, not applied"},
		{"plain to TLS", Client{}, secure, "needs TLS.*--ca.*unauthenticated, not applied"},
		{"TLS to plain", onlyCA, plain, "does not speak TLS.*unauthenticated, not applied"},
		{"the wrong CA", must(NewClient("", "", issue(theirs, Operator, "bob"))), secure, "not among our CAs.*unauthenticated, not applied"},
		{"another cluster's node", Client{Certs: showing(node, issue(theirs, Node, "db1"))}, secure, "refused our certificate.*unknown cert.*unauthenticated"},
		{"an expired caller", Client{Certs: showing(node, expired)}, secure, "refused our certificate.*expired.*unauthenticated"},
		{"an expired caller that shows nothing", Client{Certs: showing(node, expired), Anonymous: true}, secure, "^$"},
		{"an expired node", onlyCA, serve(t, showing(node, expired)), "has expired.*unauthenticated, not applied"},
		{"an operator who poses as a node", onlyCA, serve(t, showing(node, operator)), "not to be trusted.*unauthenticated"},
		{"another server on a node's host, to a node", must(NewClient("", "", node)), serve(t, showing(node, webServer(t, ours))), "is not a node's.*unauthenticated"},
		{"a token in the clear", Client{Token: "secret", Network: elsewhere(plain)}, "db1:1", "token was not sent.*unauthenticated"},
	} {
		if got := ask(t, c.client, c.addr); !regexp.MustCompile(c.want).MatchString(got) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestWhatIsGivenOutranksTheEnvironment(t *testing.T) {
	dir := issue(must(NewAuthority(t.TempDir())), Operator, "alice")
	t.Setenv("KEELSON_TOKEN", "secret")
	t.Setenv("KEELSON_CERTS", "/nowhere")
	if c := must(NewClient("", "", dir)); c.Token != "" || c.Certs.Own() == nil {
		t.Errorf("with a folder: %+v", c)
	}
	if c := must(NewClient("", filepath.Join(dir, CAFile), "")); c.Token != "secret" || c.Certs.Own() != nil {
		t.Errorf("with a CA: %+v", c)
	}
}

type logBook struct {
	sync.Mutex
	text strings.Builder
}

func (b *logBook) Write(line []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.text.Write(line)
}

func (b *logBook) take() string {
	b.Lock()
	defer b.Unlock()
	defer b.text.Reset()
	return b.text.String()
}

func write(t *testing.T, path string, parts ...[]byte) {
	t.Helper()
	if err := os.WriteFile(path, bytes.Join(parts, nil), 0o600); err != nil {
		t.Fatal(err)
	}
}

func read(path ...string) []byte { return must(os.ReadFile(filepath.Join(path...))) }

func TestFilesThatCannotBeUsedChangeNothingAndAreLoggedOnce(t *testing.T) {
	ours, theirs := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	dir, next, book := issue(ours, Node, "db1"), must(ours.Issue(Holder{Node, []string{"next", "db1"}}, time.Hour)), new(logBook)
	certs := must(Load(dir, slog.New(slog.NewTextHandler(book, nil))))
	addr, client := serve(t, certs), must(NewClient("", "", issue(ours, Operator, "alice")))
	if err := certs.CheckNode("db1:7420"); err != nil {
		t.Fatal(err)
	}
	pair := func(from string) map[string][]byte {
		return map[string][]byte{CertFile: read(from, CertFile), KeyFile: read(from, KeyFile)}
	}
	first := pair(dir)
	first[CAFile] = ours.bundle
	for complaint, files := range map[string]map[string][]byte{
		"tls.crt: it must hold whole": {CertFile: read(next, CertFile)[:200]},
		"ca.crt: it must hold whole":  {CAFile: slices.Concat(ours.bundle, theirs.bundle[:200])},
		"at least one":                {CAFile: nil},
		"does not match":              {CertFile: read(next, CertFile)},
		"does not vouch":              {CAFile: theirs.bundle},
		"unknown authority":           pair(issue(theirs, Node, "db1")),
		"does not name the address":   pair(issue(ours, Node, "db2")),
		"it expired at":               pair(must(ours.Issue(Holder{Node, []string{"old"}}, -time.Minute))),
		"is for a keelson-operator":   pair(issue(ours, Operator, "bob")),
	} {
		for name, data := range files {
			write(t, filepath.Join(dir, name), data)
		}
		if got, logged := ask(t, client, addr), book.take(); got != string(Operator) || strings.Count(logged, "\n") != 1 || !strings.Contains(logged, complaint) {
			t.Errorf("%s: the caller got %q, and the log %q", complaint, got, logged)
		}
		for name, data := range first {
			write(t, filepath.Join(dir, name), data)
		}
		ask(t, client, addr)
	}
	for name, data := range pair(next) {
		write(t, filepath.Join(dir, name), data)
	}
	client.Network = elsewhere(addr)
	if got := ask(t, client, "next:1"); got != string(Operator) || !strings.Contains(book.take(), "new certificates are in use") {
		t.Errorf("after a renewal: %q", got)
	}
}

// Kubernetes points each file at ..data/, and swaps that link.
func TestACAIsReplacedThroughALinkThatIsSwapped(t *testing.T) {
	old, next, mount := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir())), t.TempDir()
	swap := func(from *Authority, name string, bundle ...[]byte) {
		dir := issue(from, Node, name)
		write(t, filepath.Join(dir, CAFile), bundle...)
		if err := errors.Join(os.Symlink(dir, mount+"/..new"), os.Rename(mount+"/..new", mount+"/..data")); err != nil {
			t.Fatal(err)
		}
	}
	swap(old, "first", old.bundle)
	for _, name := range []string{CAFile, CertFile, KeyFile} {
		if err := os.Symlink("..data/"+name, filepath.Join(mount, name)); err != nil {
			t.Fatal(err)
		}
	}
	addr, both := serve(t, must(Load(mount, nil))), t.TempDir()
	write(t, filepath.Join(both, CAFile), old.bundle, next.bundle)
	before, after := Client{Certs: showing(both, issue(old, Node, "a"))}, Client{Certs: showing(both, issue(next, Node, "b"))}
	expect := func(stage string, wantBefore, wantAfter bool) {
		t.Helper()
		if a, b := ask(t, before, addr), ask(t, after, addr); a == string(Node) != wantBefore || b == string(Node) != wantAfter {
			t.Errorf("%s: a peer of the old CA got %q, and one of the new %q", stage, a, b)
		}
	}
	expect("at first", true, false)
	swap(old, "second", old.bundle, next.bundle)
	expect("with both CAs", true, true)
	swap(next, "third", next.bundle)
	expect("with the new CA", false, true)
}

func TestAnAuthorityOverwritesNothingAndKeepsItsKeysPrivate(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority(dir))
	node := issue(a, Node, "db1")
	key := read(node, KeyFile)
	_, twice := NewAuthority(dir)
	_, again := must(OpenAuthority(dir)).Issue(Holder{Operator, []string{"db1"}}, time.Hour)
	_, outside := a.Issue(Holder{Node, []string{"../db2"}}, time.Hour)
	_, long := a.Issue(Holder{Node, []string{"db3"}}, 2*caLifetime)
	if twice == nil || again == nil || outside == nil || long == nil || !bytes.Equal(key, read(node, KeyFile)) || !bytes.Equal(a.bundle, read(dir, CAFile)) {
		t.Errorf("got %v; %v; %v; %v", twice, again, outside, long)
	}
	for _, path := range []string{filepath.Join(dir, CAKeyFile), filepath.Join(node, KeyFile)} {
		if mode := must(os.Stat(path)).Mode(); mode&0o077 != 0 {
			t.Errorf("%s is %v", path, mode)
		}
	}
}
