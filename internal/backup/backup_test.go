package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
	"keelson.dev/keelson/internal/wire/trust"
)

func errorOf[T any](_ T, err error) error { return err }

const (
	unpaced = 1 << 40
	// Together, these are more than a chunk for each of two partitions.
	parcels, parcelBytes = 24, 200 << 10
)

var blobs = keelson.NewKeys[[]byte]("")

// site is a cluster, or the empty nodes for one.
type site struct {
	*testing.T
	*nodetest.Cluster
}

func start(t *testing.T, opts nodetest.Options) site { return site{t, nodetest.Start(t, opts)} }

func startEmpty(t *testing.T, nodes int) site {
	return start(t, nodetest.Options{Nodes: nodes, Empty: true})
}

func (s site) check(errs ...error) {
	s.Helper()
	if err := errors.Join(errs...); err != nil {
		s.Fatal(err)
	}
}

func (s site) connect() *keelson.Client {
	s.Helper()
	c, err := keelson.Connect(s.Context(), keelson.Options{Addr: strings.Join(s.Addrs, ",")})
	s.check(err)
	s.Cleanup(func() { _ = c.Close() })
	return c
}

func (s site) admin() apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(s.Client.At(s.Addrs[0]))
}

func parcel(i int) []byte {
	data := make([]byte, parcelBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data) // never fails
	return data
}

func (s site) putParcels() site {
	s.Helper()
	c := s.connect()
	for i := range parcels {
		s.check(blobs.Put(s.Context(), c, fmt.Sprint("parcel", i), parcel(i)))
	}
	return s
}

func (s site) requireParcels() {
	s.Helper()
	c := s.connect()
	for i := range parcels {
		if got, err := blobs.Get(s.Context(), c, fmt.Sprint("parcel", i)); !bytes.Equal(got, parcel(i)) {
			s.Fatalf("parcel %d is not as it was put: %v", i, err)
		}
	}
}

// call is one that a Job makes.
type call struct {
	method string
	node   int
	body   []byte
}

// meddler sees each call before it is sent, and may fail it.
type meddler struct {
	site
	next   http.RoundTripper
	before func(call) error
}

func (m meddler) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err == nil {
		err = m.before(call{path.Base(r.URL.Path), slices.Index(m.Addrs, r.URL.Host), body})
	}
	if err != nil {
		return nil, err
	}
	r = r.Clone(r.Context())
	r.Body = io.NopCloser(bytes.NewReader(body))
	return m.next.RoundTrip(r)
}

func (s site) job(dir string) backup.Job {
	return backup.Job{FS: vfs.Default, Dir: dir, Addrs: s.Addrs, Client: s.Client.HTTP(0), Progress: func(p backup.Progress) {
		if p.Warning != nil {
			s.Log(p.Warning)
		}
	}}
}

func (s site) meddledJob(dir string, before func(call) error) backup.Job {
	job := s.job(dir)
	job.Client.Transport = meddler{s, job.Client.Transport, before}
	return job
}

func newFolder(t *testing.T) string { return filepath.Join(t.TempDir(), "backup") }

func (s site) take() (dir string) {
	s.Helper()
	dir = newFolder(s.T)
	_, err := s.job(dir).Take(s.Context(), unpaced)
	s.check(err)
	return dir
}

func (s site) restore(dir string) site {
	s.Helper()
	_, err := s.job(dir).Restore(s.Context(), s.Addrs, 0)
	s.check(err)
	return s
}

// glob lists what matches in all nodes' folders.
func (s site) glob(pattern string) []string {
	found, err := filepath.Glob(filepath.Join(filepath.Dir(s.Dir(0)), "node*", pattern))
	s.check(err)
	return found
}

func (s site) awaitNoCopies() {
	s.Helper()
	s.Await("the copies to be deleted", func() bool { return len(s.glob("*/scratch/copy-*")) == 0 })
}

func requireCode(t *testing.T, err error, code api.Code) {
	t.Helper()
	if driver.Refusal(err).GetCode() != code {
		t.Fatalf("got %v, and not %s", err, code.Name())
	}
}

func TestARestoredClusterHasTheOldStateAndANewIdentityOnAnyNumberOfNodes(t *testing.T) {
	t.Parallel()
	ctx, old := t.Context(), start(t, nodetest.Options{Nodes: 3, Partitions: 2}).putParcels()
	_, err := old.admin().Configure(ctx, &api.Configure{WatchWindowMs: new(int64(123_000))})
	limit := keelson.Limit{EachKey: true, Concurrency: 7}
	old.check(err, keelson.NewQueue[string]("mails").SetLimit(ctx, old.connect(), limit))
	old.Split(1)
	dir := old.take()
	old.awaitNoCopies()
	old.Await("the time of the backup", func() bool { return old.Node(2).Layout().BackedUpMs != 0 })
	lost, err := blobs.Swap(ctx, old.connect(), "late", 0, nil)
	old.check(err)
	session := old.askStale("new")

	for nodes, replicas := range map[int]uint32{1: 1, 4: 3} {
		restored := startEmpty(t, nodes).restore(dir)
		restored.requireParcels()
		layout := restored.Node(0).Layout()
		if layout.ClusterId == old.Layout.ClusterId || layout.Replicas != replicas || layout.Settings.WatchWindowMs != 123_000 || len(layout.DataPartitions()) != 3 {
			t.Fatalf("the layout is %v", layout)
		}
		if version, err := blobs.Swap(ctx, restored.connect(), "late", 0, nil); err != nil || version <= lost {
			t.Fatalf("a key that had version %d after the backup gets %d: %v", lost, version, err)
		}
		var limits []keelson.LimitInfo
		for info, err := range restored.connect().Limits(ctx) {
			restored.check(err)
			limits = append(limits, info)
		}
		if !slices.Equal(limits, []keelson.LimitInfo{{Queue: "mails", Limit: limit}}) {
			t.Errorf("the limits are %v", limits)
		}
		if answer := restored.askStale(session); !strings.Contains(answer, "another cluster") {
			t.Errorf("a session of the old cluster gets %q", answer)
		}

		// It goes on like any other cluster.
		restored.Split(3)
		for i := range nodes {
			restored.Restart(i)
		}
		if left := restored.glob("restoring-*"); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
		startEmpty(t, 1).restore(restored.take()).requireParcels()
	}
}

// askStale gives the session's next header, or else the error.
func (s site) askStale(session string) string {
	ctx, info := connect.NewClientContext(s.Context())
	info.RequestHeader().Set(rpc.SessionHeader, session)
	info.RequestHeader().Set(rpc.StaleHeader, "true")
	if _, err := apiconnect.NewKeysClient(s.Client.At(s.Addrs[0])).Get(ctx, &api.Get{Key: "parcel0"}); err != nil {
		return err.Error()
	}
	return info.ResponseHeader().Get(rpc.SessionHeader)
}

// distant delays all that is written to a connection.
type distant struct{ net.Conn }

func (d distant) Write(data []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return d.Conn.Write(data)
}

// Each writer goes round and round some keys, and so links their partitions in a way that the cluster cannot see.
func TestBackupsAtTheSameTimeEachHoldAPrefixOfWhatAClientDid(t *testing.T) {
	t.Parallel()
	t.Run("lone replicas in format 12", func(t *testing.T) { requirePrefixesInBackups(t, 1) })
	t.Run("three replicas", func(t *testing.T) { requirePrefixesInBackups(t, 3) })
}

// requirePrefixesInBackups gives each of three partitions nodes of its own.
func requirePrefixesInBackups(t *testing.T, replicas int) {
	const writers, keys = 8, 6
	// The first node makes the cuts, and its orders reach the others late.
	old := start(t, nodetest.Options{Nodes: 3 * replicas, Partitions: 3, Replicas: replicas, Configure: func(i int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err == nil && i == 0 {
				conn = distant{conn}
			}
			return conn, err
		}
	}})
	counters, name := keelson.NewCounters(""), func(writer, key int) string { return fmt.Sprint(writer, "/", key) }
	client, err := keelson.Connect(t.Context(), keelson.Options{Addr: old.Addrs[replicas]})
	old.check(err)
	defer client.Close()
	writing, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	var acked [writers]atomic.Int64
	defer all.Wait()
	defer stop()
	for writer := range writers {
		all.Go(func() {
			for n := 0; errorOf(counters.Add(writing, client, name(writer, n%keys), 1)) == nil; n++ {
				acked[writer].Add(1)
			}
		})
	}
	var before [writers]int64
	for writer := range writers {
		old.Await("a round of writes", func() bool { before[writer] = acked[writer].Load(); return before[writer] >= keys })
	}
	dirs := []string{newFolder(t), newFolder(t), newFolder(t)}
	old.check(parallel.Each(dirs, func(dir string) error {
		_, err := old.job(dir).Take(t.Context(), unpaced)
		return err
	}))
	stop()

	for _, dir := range dirs {
		restored := startEmpty(t, 1).restore(dir).connect()
		for writer := range writers {
			var counts [keys]int64
			var sum int64
			for key := range keys {
				counts[key], err = counters.Get(t.Context(), restored, name(writer, key))
				old.check(err)
				sum += counts[key]
			}
			for key, count := range counts {
				if count != (sum+keys-1-int64(key))/keys || sum < before[writer] {
					t.Fatalf("writer %d had made %d writes before the backup, which has %v", writer, before[writer], counts)
				}
			}
		}
	}
}

func TestOnASecureClusterBothNeedAnAdminAndTokensAreCarriedOver(t *testing.T) {
	t.Parallel()
	ctx, old := t.Context(), start(t, nodetest.Options{Secure: true})
	secrets := map[api.Right]string{}
	for _, right := range []api.Right{api.Right_RIGHT_WORKER, api.Right_RIGHT_ADMIN} {
		created, err := apiconnect.NewTokensClient(old.Client.At(old.Addrs[0])).Create(ctx, &api.CreateToken{Name: right.String(), Right: right, Namespace: api.AllNamespaces})
		old.check(err)
		secrets[right] = created.Secret
	}
	holding := func(s site, right api.Right, dir string) backup.Job {
		client, err := trust.NewClient(secrets[right], "", filepath.Join(s.CertsDir, "operator"))
		s.check(err)
		job := s.job(dir)
		job.Client = client.HTTP(0)
		return job
	}
	dir := newFolder(t)
	_, err := holding(old, api.Right_RIGHT_WORKER, dir).Take(ctx, unpaced)
	requireCode(t, err, api.Code_CODE_DENIED)
	_, err = holding(old, api.Right_RIGHT_ADMIN, dir).Take(ctx, unpaced)
	old.check(err)

	// An empty node knows no token, so this takes the operator's certificate.
	restored := start(t, nodetest.Options{Nodes: 3, Secure: true, Empty: true})
	_, err = holding(restored, api.Right_RIGHT_ADMIN, dir).Restore(ctx, restored.Addrs, 3)
	requireCode(t, err, api.Code_CODE_UNAVAILABLE)

	// Either token may have been revoked after the backup.
	_, err = holding(restored.restore(dir), api.Right_RIGHT_ADMIN, newFolder(t)).Take(ctx, unpaced)
	requireCode(t, err, api.Code_CODE_UNAUTHENTICATED)
	_, err = apiconnect.NewTokensClient(restored.Client.At(restored.Addrs[2])).Reinstate(ctx, &api.ReinstateTokens{Names: []string{api.Right_RIGHT_ADMIN.String()}})
	restored.check(err)
	_, err = holding(restored, api.Right_RIGHT_ADMIN, newFolder(t)).Take(ctx, unpaced)
	restored.check(err)
	_, err = holding(restored, api.Right_RIGHT_WORKER, newFolder(t)).Take(ctx, unpaced)
	requireCode(t, err, api.Code_CODE_UNAUTHENTICATED)
}
