package access_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func errorOf[T any](_ T, err error) error { return err }

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type cluster struct {
	*nodetest.Cluster
	t *testing.T
	// ctx only keeps a broken test from hanging.
	ctx context.Context
}

func start(t *testing.T, opts nodetest.Options) cluster {
	t.Helper()
	t.Parallel()
	opts.Secure = true
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return cluster{nodetest.Start(t, opts), t, ctx}
}

func (c cluster) token(name string, right api.Right) trust.Client {
	c.t.Helper()
	return c.Token(&api.CreateToken{Name: name, Right: right, Namespace: api.DefaultNamespace})
}

// revoke gives the nodes that did not confirm.
func (c cluster) revoke(name string) []string {
	c.t.Helper()
	revocation, err := apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Revoke(c.ctx, &api.RevokeToken{Name: name, MadeTokens: api.MadeTokens_MADE_TOKENS_END})
	c.must(err)
	return revocation.Unconfirmed
}

func (c cluster) sdk(holder trust.Client, node int) *keelson.Client {
	c.t.Helper()
	client, err := keelson.Connect(c.ctx, keelson.Options{Addr: c.Addrs[node], Token: holder.Token, CA: filepath.Join(c.CertsDir, trust.CAFile)})
	c.must(err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// judged is what a node says to a token.
func (c cluster) judged(holder trust.Client, node int) api.Code {
	_, err := apiconnect.NewTokensClient(holder.At(c.Addrs[node])).WhoAmI(c.ctx, &api.Empty{})
	if err != nil && driver.WireRefusal(err) == nil {
		c.t.Fatal(err)
	}
	return driver.WireRefusal(err).GetCode()
}

// awaitAccepted waits until a node has heard of a new token. Until then it may answer unavailable, if the directory is slow, and nothing else.
func (c cluster) awaitAccepted(holder trust.Client, node int) {
	c.t.Helper()
	var code api.Code
	c.Await("the node to hear of the token", func() bool { code = c.judged(holder, node); return code != api.Code_CODE_UNAVAILABLE })
	c.want("a new token", code, accepted)
}

func (c cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c cluster) want(what string, got, want any) {
	c.t.Helper()
	if got != want {
		c.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

const accepted, unauthenticated = api.Code_CODE_UNSPECIFIED, api.Code_CODE_UNAUTHENTICATED

var (
	counters = keelson.NewCounters("")
	jobs     = keelson.NewQueue[int]("jobs")
	events   = keelson.NewStreams[int]("")
	counting = keelson.NewWorkflow[string, int]("counting")
)

func countingWorker(client *keelson.Client, between func()) *keelson.Worker {
	worker := keelson.NewWorker(client, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)})
	counting.Handle(worker, func(run *keelson.Run, key string) (sum int, err error) {
		for i := 0; i < 3 && err == nil; i++ {
			sum, err = keelson.Commit(run, "count", func(tx *keelson.Tx) (int, error) {
				if i == 1 {
					between()
				}
				return i + 1, errorOf(counters.AddTx(tx, key, 1))
			})
		}
		return sum, err
	})
	return worker
}

func TestRevokingEndsAllThatATokenHasOpenOnEveryNode(t *testing.T) {
	c := start(t, nodetest.Options{Nodes: 3, Partitions: 2})
	holder, other := c.token("app", api.Right_RIGHT_WORKER), c.sdk(c.token("other", api.Right_RIGHT_WRITE), 1)
	var open sync.WaitGroup
	ends := func(what string, wait func() error) {
		open.Go(func() {
			if err := wait(); driver.WireRefusal(err).GetCode() != unauthenticated || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("%s ended with %v", what, err)
			}
		})
	}
	for i, addr := range c.Addrs {
		client := c.sdk(holder, i)
		watch, err := apiconnect.NewKeysClient(holder.At(addr)).Watch(c.ctx, &api.WatchRequest{Prefix: true})
		c.must(err)
		c.want("the watch has begun", watch.Receive(), true)
		ends("a watch over HTTP", func() error { return drain(watch) })
		follow, err := apiconnect.NewStreamsClient(holder.At(addr)).Follow(c.ctx, &api.ReadRequest{Stream: "s"})
		c.must(err)
		ends("a follower over HTTP", func() error { return drain(follow) })
		ends("a pop over HTTP", func() error {
			_, err := apiconnect.NewQueuesClient(holder.At(addr)).Pop(c.ctx, &api.PopRequest{Queue: "jobs", WaitMs: 30_000})
			return err
		})
		ends("a worker", func() error { return countingWorker(client, nil).Run(c.ctx) })
		ends("a wait for a run", func() error { _, err := counting.Await(c.ctx, client, "never"); return err })
		for _, route := range []string{"", "parked"} {
			ends("a pop", func() error { _, err := jobs.Pop(c.ctx, client, keelson.PopOptions{Route: route}); return err })
		}
		ends("a consumer group", func() error {
			return events.Consume(c.ctx, client, "group", keelson.GroupOptions{Streams: []string{"s"}}, nil)
		})
	}
	c.must(counters.Put(c.ctx, other, "before", 1))
	c.want("nodes that did not confirm", len(c.revoke("app")), 0)
	for i := range c.Addrs {
		c.want("the token, right after", c.judged(holder, i), unauthenticated)
	}
	open.Wait()
	c.must(counters.Put(c.ctx, other, "after", 1))
}

func TestRevokingClosesAClientsLinksToLeaders(t *testing.T) {
	c := start(t, nodetest.Options{Nodes: 3, Partitions: 3})
	holder := c.token("app", api.Right_RIGHT_WRITE)
	var links atomic.Int64
	holder.Network = func(ctx context.Context, network, addr string) (net.Conn, error) {
		links.Add(1)
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	d, err := driver.Connect(c.ctx, driver.Options{Addrs: c.Addrs[:1], Client: holder})
	c.must(err)
	defer d.Close()
	put := func(i int) error {
		return errorOf(d.Do(c.ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint(i)}}}}}))
	}
	puts := 0
	c.Await("a second link", func() bool { puts++; c.must(put(puts)); return links.Load() > 1 })
	for i := range 30 {
		c.must(put(i))
	}
	c.want("nodes that did not confirm", len(c.revoke("app")), 0)
	for i := range 30 {
		c.want("a put", driver.Refusal(put(i)).GetCode(), unauthenticated)
	}
}

func drain[T any](stream *connect.ServerStreamForClient[T]) error {
	defer stream.Close()
	for stream.Receive() {
	}
	return stream.Err()
}

func TestExpiryEndsATokenAsRevokingDoes(t *testing.T) {
	c := start(t, nodetest.Options{})
	for ttl := int64(100); ; ttl *= 2 { // until one lasts long enough to be used
		holder := c.Token(&api.CreateToken{Name: "brief", Right: api.Right_RIGHT_READ, Namespace: "*", TtlMs: ttl})
		watch, err := apiconnect.NewKeysClient(holder.At(c.Addrs[0])).Watch(c.ctx, &api.WatchRequest{Key: "k"})
		c.must(err)
		began := watch.Receive()
		c.want("the end", driver.WireRefusal(drain(watch)).GetMessage(), "the token has expired")
		if c.Await("the clock", func() bool { return c.judged(holder, 0) == unauthenticated }); began {
			return
		}
	}
}

// deafConn loses what it receives once it is told to.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func TestAWriteWhoseAnswerIsLostBeforeItsTokenIsRevokedHasAnUnknownOutcome(t *testing.T) {
	c := start(t, nodetest.Options{})
	holder, observer := c.token("app", api.Right_RIGHT_WRITE), c.sdk(c.token("observer", api.Right_RIGHT_READ), 0)
	var deaf atomic.Bool
	revoked := make(chan struct{})
	holder.Network = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if deaf.Load() {
			<-revoked
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return deafConn{conn, &deaf}, err
	}
	d, err := driver.Connect(c.ctx, driver.Options{Addrs: c.Addrs, Client: holder})
	c.must(err)
	defer d.Close()
	add := func() *api.Error {
		_, err := d.Do(c.ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Add{Add: &api.Add{Key: "n", Delta: 1}}}}})
		return driver.Refusal(err)
	}
	deaf.Store(true)
	go func() {
		defer close(revoked)
		c.Await("the add", func() bool { n, _ := counters.Get(c.ctx, observer, "n"); return n == 1 })
		c.revoke("app")
	}()
	first, second := add(), add()
	c.want("the first: "+first.String(), first.GetCode() == unauthenticated && first.OutcomeUnknown, true)
	c.want("the second: "+second.String(), second.GetCode() == unauthenticated && !second.OutcomeUnknown, true)
}

func TestARunGoesOnExactlyOnceUnderTheNextToken(t *testing.T) {
	c := start(t, nodetest.Options{Partitions: 2})
	old, next := c.sdk(c.token("old", api.Right_RIGHT_WORKER), 0), c.sdk(c.token("next", api.Right_RIGHT_WORKER), 0)
	c.must(errorOf(counting.Start(c.ctx, old, "run", "n", keelson.StartOptions{})))
	err := countingWorker(old, func() { c.revoke("old") }).Run(c.ctx)
	c.want("the old worker is told", errors.Is(err, keelson.ErrUnauthenticated), true)

	working, stop := context.WithCancel(c.ctx)
	var worker sync.WaitGroup
	defer worker.Wait()
	defer stop()
	worker.Go(func() { _ = countingWorker(next, func() {}).Run(working) })
	steps, err := counting.Await(c.ctx, next, "run")
	sum, read := counters.Get(c.ctx, next, "n")
	c.must(errors.Join(err, read))
	c.want("steps, and their sum", [2]int{steps, int(sum)}, [2]int{3, 3})
}

func TestTooLowARightIsNotRetried(t *testing.T) {
	c := start(t, nodetest.Options{Partitions: 2})
	reader, writer := c.sdk(c.token("reader", api.Right_RIGHT_READ), 0), c.sdk(c.token("writer", api.Right_RIGHT_WRITE), 0)
	_, popped := jobs.Pop(c.ctx, reader, keelson.PopOptions{})
	limited := jobs.SetLimit(c.ctx, writer, keelson.Limit{Concurrency: 1})
	for what, err := range map[string]error{
		"a put":                counters.Put(c.ctx, reader, "k", 1),
		"a pop, without a job": popped,
		"a worker":             countingWorker(writer, nil).Run(c.ctx),
		"a limit":              limited,
	} {
		if !errors.Is(err, keelson.ErrDenied) || !errors.Is(err, keelson.ErrNotApplied) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestTokensAreCheckedWithoutTheDirectoryEvenAfterARestart(t *testing.T) {
	c := start(t, nodetest.Options{Nodes: 2, Partitions: 2, Replicas: 1})
	keeper := int(c.Layout.Partition(directory.ID).Nodes[0] - 1)
	other, key := 1-keeper, "k"
	for c.Layout.Owner(api.NameSlot(api.DefaultNamespace, key)).Nodes[0] != uint32(other+1) {
		key += "k"
	}
	good, revoked := c.token("good", api.Right_RIGHT_WRITE), c.token("revoked", api.Right_RIGHT_WRITE)
	c.want("nodes that did not confirm", len(c.revoke("revoked")), 0)
	c.Stop(keeper)
	c.Restart(other)
	c.must(counters.Put(c.ctx, c.sdk(good, other), key, 1))
	c.want("the revoked token", c.judged(revoked, other), unauthenticated)
}

// moat stands between the last of four nodes and the others.
type moat struct {
	mu                sync.Mutex
	addr              string
	inbound, outbound bool // what it stops
	conns             []net.Conn
	// links has the local addresses of those conns that have become links.
	links sync.Map
}

func (m *moat) configure(i int, cfg *node.Config) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i == 3 {
		m.addr = cfg.Listener.Addr().String()
	}
	cfg.Wrap = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, member.LinksPath) {
				m.links.Store(r.RemoteAddr, nil)
			}
			next.ServeHTTP(w, r)
		})
	}
	cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.inbound && addr == m.addr || m.outbound && i == 3 {
			return nil, errors.New("cut off")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err == nil && i == 3 {
			m.conns = append(m.conns, conn)
		}
		return conn, err
	}
}

func (m *moat) stop(inbound, outbound bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inbound, m.outbound = inbound, outbound
	for _, conn := range m.conns {
		conn.Close()
	}
}

// deafen stops new connections, and leaves the node its links. It ends the node's other calls, since one
// that is answered late would bring it the news.
func (m *moat) deafen() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inbound, m.outbound = true, true
	for _, conn := range m.conns {
		if _, isLink := m.links.Load(conn.LocalAddr().String()); !isLink {
			conn.Close()
		}
	}
}

func TestANodeThatHasNotHeardAsksAndOneThatCannotIsReported(t *testing.T) {
	var m moat
	c := start(t, nodetest.Options{Nodes: 3, Configure: m.configure})
	far := c.AddNode()
	m.stop(true, false)
	holder := c.token("app", api.Right_RIGHT_READ)
	c.want("a token that nobody has told the node of", c.judged(holder, far), accepted)
	forged := holder
	forged.Token = "keelson_99999_X"
	c.want("one that claims to be newer still", c.judged(forged, far), unauthenticated)

	m.stop(true, true)
	c.want("a new token, on a node that is cut off", c.judged(c.token("new", api.Right_RIGHT_READ), far), api.Code_CODE_UNAVAILABLE)
	c.want("who did not confirm", strings.Join(c.revoke("app"), " "), c.Addrs[far])
	c.want("the revoked token there", c.judged(holder, far), accepted)
	m.stop(false, false)
	c.Await("the node to hear by itself", func() bool { return c.judged(holder, far) == unauthenticated })
	c.want("who did not confirm the second time", len(c.revoke("app")), 0)
}

func TestANodeThatIsSlowToConfirmARevocationIsAskedAgain(t *testing.T) {
	var asked atomic.Bool
	c := start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if i == 2 && strings.HasSuffix(r.URL.Path, "/Confirm") && !asked.Swap(true) {
					_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that the caller has given up.
					<-r.Context().Done()
					return
				}
				next.ServeHTTP(w, r)
			})
		}
	}})
	holder := c.token("app", api.Right_RIGHT_READ)
	c.want("nodes that did not confirm", len(c.revoke("app")), 0)
	c.want("whether the first question was held", asked.Load(), true)
	c.want("the revoked token on the slow node", c.judged(holder, 2), unauthenticated)
}

// A node whose certificate has expired, or which has run out of descriptors, keeps its connections and can make no more.
func TestANodeThatMissesARevocationIsNoWayIntoTheOthers(t *testing.T) {
	var m moat
	c := start(t, nodetest.Options{Nodes: 3, Configure: m.configure})
	far := c.AddNode()
	thief := c.Token(&api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_ADMIN, Namespace: "*"})
	c.awaitAccepted(thief, far)
	keys, tokens := apiconnect.NewKeysClient(thief.At(c.Addrs[far])), apiconnect.NewTokensClient(thief.At(c.Addrs[far]))
	steal := func(ctx context.Context, name string) (put, create error) {
		var both sync.WaitGroup
		both.Go(func() { _, put = keys.Put(ctx, &api.Put{Key: name}) })
		both.Go(func() {
			_, create = tokens.Create(ctx, &api.CreateToken{Name: name, Right: api.Right_RIGHT_ADMIN, Namespace: "*"})
		})
		both.Wait()
		return put, create
	}
	c.must(errors.Join(steal(c.ctx, "before")))
	m.deafen()
	c.want("who did not confirm", strings.Join(c.revoke("stolen"), " "), c.Addrs[far])
	c.want("the revoked token there", c.judged(thief, far), accepted)
	briefly, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if put, create := steal(briefly, "after"); put == nil || create == nil {
		t.Fatalf("with the revoked token, a put gave %v, and making another token %v", put, create)
	}
}

func TestNodesThatConfirmARevocationLateBreakTheirLinksToo(t *testing.T) {
	var m moat
	c := start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		m.configure(i, cfg)
		var asked atomic.Bool
		wrap := cfg.Wrap
		cfg.Wrap = func(next http.Handler) http.Handler {
			return wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/Confirm") && !asked.Swap(true) {
					_, _ = io.Copy(io.Discard, r.Body)
					<-r.Context().Done()
					return
				}
				next.ServeHTTP(w, r)
			}))
		}
	}})
	far := c.AddNode()
	thief := c.Token(&api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_ADMIN, Namespace: "*"})
	c.awaitAccepted(thief, far)
	keys, tokens := apiconnect.NewKeysClient(thief.At(c.Addrs[far])), apiconnect.NewTokensClient(thief.At(c.Addrs[far]))
	steal := func(ctx context.Context, name string) (put, create error) {
		var both sync.WaitGroup
		both.Go(func() { _, put = keys.Put(ctx, &api.Put{Key: name}) })
		both.Go(func() {
			_, create = tokens.Create(ctx, &api.CreateToken{Name: name, Right: api.Right_RIGHT_ADMIN, Namespace: "*"})
		})
		both.Wait()
		return put, create
	}
	c.must(errors.Join(steal(c.ctx, "before")))
	m.deafen()
	c.want("who did not confirm", strings.Join(c.revoke("stolen"), " "), c.Addrs[far])
	c.want("the revoked token there", c.judged(thief, far), accepted)
	briefly, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if put, create := steal(briefly, "after"); put == nil || create == nil {
		t.Fatalf("with the revoked token, a put gave %v, and making another token %v", put, create)
	}
}

// No revocation asks a node that has left the layout.
func TestARemovedNodeThatHasNotHeardIsNoWayIntoTheOthers(t *testing.T) {
	var m moat
	c := start(t, nodetest.Options{Nodes: 3, Configure: m.configure})
	far := c.AddNode()
	thief := c.token("stolen", api.Right_RIGHT_WRITE)
	c.awaitAccepted(thief, far)
	keys := apiconnect.NewKeysClient(thief.At(c.Addrs[far]))
	_, err := keys.Put(c.ctx, &api.Put{Key: "before"})
	c.must(err)
	m.deafen()
	id := c.Node(far).Layout().LastNode
	_, err = apiconnect.NewClusterClient(c.Client.At(c.Addrs[0])).SetDuty(c.ctx, &api.SetDuty{Node: id, Duty: api.Duty_DUTY_REMOVE})
	c.must(err)
	c.Await("the removal", func() bool { return c.Node(0).Layout().Removed(id) })
	c.want("who did not confirm", len(c.revoke("stolen")), 0)
	briefly, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := keys.Put(briefly, &api.Put{Key: "after"}); err == nil {
		t.Fatal("the revoked token could write")
	}
}

// The node would soon hear of it, but must not pass the token's calls on meanwhile.
func TestAGatewayThatHasMissedARevocationIsGrantedNoLink(t *testing.T) {
	c := start(t, nodetest.Options{})
	c.token("app", api.Right_RIGHT_WRITE)
	c.revoke("app")
	peer, layout := trust.Client{Certs: c.Issue(trust.Node, "peer")}, c.Node(0).Layout()
	dial := func(purpose string, version uint64) error {
		conn, err := peer.Dial(c.ctx, c.Addrs[0], member.LinksPath+"1/"+purpose, http.Header{
			"Keelson-Cluster": {layout.ClusterId}, "Keelson-From": {"9"}, "Keelson-To": {"1"}, "Keelson-Layout": {fmt.Sprint(version)},
			"Keelson-Timeline": {fmt.Sprint(layout.Timeline)},
		})
		if err == nil {
			conn.Close()
		}
		return err
	}
	for _, purpose := range []string{"leader", "follower"} {
		c.Await("a link for one that has heard", func() bool { return dial(purpose, layout.Revoked) == nil })
		c.want("one that has not is refused", strings.Contains(fmt.Sprint(dial(purpose, layout.Revoked-1)), "yet to hear"), true)
	}
}

func TestAnOperatorsConnectionsEndWithTheCertificate(t *testing.T) {
	c := start(t, nodetest.Options{})
	for life := 2 * time.Second; ; life *= 2 { // until one lasts long enough to be used
		dir, err := c.Authority.Issue(trust.Holder{Role: trust.Operator, Names: []string{life.String()}}, life)
		c.must(err)
		operator, err := trust.NewClient("", "", dir)
		if err != nil {
			continue
		}
		kept := operator.HTTP(1)
		defer kept.CloseIdleConnections()
		tokens := apiconnect.NewTokensClient(kept, trust.URL(c.Addrs[0]))
		_, asked := tokens.WhoAmI(c.ctx, &api.Empty{})
		calls, dialed := operator.Dial(c.ctx, c.Addrs[0], api.CallsPath, nil)
		if asked != nil || dialed != nil {
			continue
		}
		defer context.AfterFunc(c.ctx, func() { calls.Close() })()
		for err == nil {
			_, err = calls.Receive()
		}
		calls.Close()
		c.must(c.ctx.Err())
		c.Await("the connection that was kept to be of no use", func() bool {
			_, err := tokens.WhoAmI(c.ctx, &api.Empty{})
			return strings.Contains(fmt.Sprint(err), "certificate has expired")
		})
		return
	}
}

type transcript struct {
	mu sync.Mutex
	bytes.Buffer
}

func (w *transcript) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Buffer.Write(p)
}

func TestASecretIsInNoLogNoErrorAndNoFile(t *testing.T) {
	var said transcript
	logger := slog.New(slog.NewTextHandler(&said, &slog.HandlerOptions{Level: slog.LevelDebug}))
	c := start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) { cfg.Logger = logger }})
	holder := c.token("app", api.Right_RIGHT_WRITE)
	random := holder.Token[strings.LastIndex(holder.Token, "_")+1:]
	client := c.sdk(holder, 1)
	c.must(counters.Put(c.ctx, client, "k", 1))

	fail := func(_ any, err error) {
		t.Helper()
		c.want("it has failed", err != nil, true)
		logger.Error(err.Error())
	}
	fail(apiconnect.NewClusterClient(holder.At(c.Addrs[0])).Status(c.ctx, &api.Empty{}))
	fail(apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Revoke(c.ctx, &api.RevokeToken{Name: holder.Token}))
	c.revoke("app")
	fail(nil, counters.Put(c.ctx, client, "k", 2))
	for _, token := range []string{holder.Token, holder.Token + "X", random, "keelson_99999_" + random} {
		wrong := trust.Client{Certs: holder.Certs, Token: token}
		fail(driver.Connect(c.ctx, driver.Options{Addrs: c.Addrs, Client: wrong}))
		fail(apiconnect.NewKeysClient(wrong.At(c.Addrs[2])).Get(c.ctx, &api.Get{Key: "k"}))
		fail(driver.Connect(c.ctx, driver.Options{Addrs: c.Addrs, Client: trust.Client{Token: token}}))
	}

	hash := c.Node(0).Layout().Tokens[0].Hash
	for i := range c.Addrs {
		c.Stop(i)
		var files [][]byte
		c.must(filepath.WalkDir(c.Dir(i), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			files = append(files, data)
			return err
		}))
		onDisk := func(what []byte) bool {
			return slices.ContainsFunc(files, func(data []byte) bool { return bytes.Contains(data, what) })
		}
		c.want("the hash is on the disk", onDisk(hash), true)
		c.want("the secret is on the disk", onDisk([]byte(random)), false)
	}
	c.want("the secret is in:\n"+said.String(), strings.Contains(said.String(), random), false)
}

// The clock by which tokens are judged is the machine's, which is here five minutes ahead of those that make log time.
func TestATokenThatIsMadeByAClockThatIsAheadLivesNoLonger(t *testing.T) {
	trueTime := func() time.Time { return time.Now().Add(-5 * time.Minute) }
	c := start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.Now = trueTime }})
	before := trueTime()
	created, err := apiconnect.NewTokensClient(c.Client.At(c.Addrs[0])).Create(c.ctx, &api.CreateToken{
		Name: "short", Right: api.Right_RIGHT_READ, Namespace: api.DefaultNamespace, TtlMs: time.Hour.Milliseconds(),
	})
	c.must(err)
	began := time.UnixMilli(created.Token.ExpiresAtMs).Add(-time.Hour)
	if began.Before(before.Add(-2*time.Second)) || began.After(trueTime().Add(2*time.Second)) {
		t.Fatalf("it was asked for at %v, and its hour began at %v", before, began)
	}
}

// noticedBody tells when a request has been let in, since only then is its body read.
type noticedBody struct {
	io.ReadCloser
	read func()
}

func (b noticedBody) Read(p []byte) (int, error) {
	b.read()
	return b.ReadCloser.Read(p)
}

func TestARevokedTokenRevokesNoOtherThroughANodeThatHearsLate(t *testing.T) {
	var m moat
	admitted, served := make(chan struct{}), make(chan struct{})
	c := start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		m.configure(i, cfg)
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if i == 3 && strings.HasSuffix(r.URL.Path, "/Revoke") {
					defer close(served)
					r.Body = noticedBody{r.Body, sync.OnceFunc(func() { close(admitted) })}
				}
				next.ServeHTTP(w, r)
			})
		}
	}})
	far := c.AddNode()
	app := c.token("app", api.Right_RIGHT_READ)
	thief := c.Token(&api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_ADMIN, Namespace: "*"})
	c.awaitAccepted(thief, far)
	m.stop(true, true)
	c.want("who did not confirm", strings.Join(c.revoke("stolen"), " "), c.Addrs[far])

	answer := make(chan error, 1)
	go func() {
		answer <- errorOf(apiconnect.NewTokensClient(thief.At(c.Addrs[far])).Revoke(c.ctx, &api.RevokeToken{Name: "app"}))
	}()
	<-admitted
	m.stop(false, false)
	<-served
	if err := <-answer; err == nil {
		t.Error("the revoked token's request succeeded")
	}
	c.want("the other token", c.judged(app, 0), accepted)
}
