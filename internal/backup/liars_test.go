package backup_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/backup/objects/s3"
	"keelson.dev/keelson/internal/lab/kit/s3test"
)

// dice are seeded, and any goroutine may roll them.
type dice struct {
	mu     sync.Mutex
	random *mathrand.Rand
}

func newDice(seed, stream uint64) *dice {
	return &dice{random: mathrand.New(mathrand.NewPCG(seed, stream))}
}

func (d *dice) roll(sides int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.random.IntN(sides)
}

var listedObject = regexp.MustCompile(`(?s)<Contents>.*?</Contents>`)

// liar stands before an S3 server. Most of its lists are wrong, and some of its other answers are lost, or are a gateway's, or deny an object.
type liar struct {
	*dice
	server http.Handler
	// lists has an earlier answer for each query.
	lists sync.Map
	// denied has the objects that it has called missing.
	denied sync.Map
}

// denies an object once at most, and never the first head. So a command that doubts it need not fail.
func (l *liar) denies(r *http.Request) bool {
	if r.Method != http.MethodGet || r.URL.RawQuery != "" || strings.HasSuffix(r.URL.Path, "/heads/0000000001") || l.roll(10) != 0 {
		return false
	}
	_, again := l.denied.LoadOrStore(r.URL.Path, true)
	return !again
}

func (l *liar) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if l.denies(r) {
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
		return
	}
	fault := l.roll(150)
	switch fault {
	case 0:
		fmt.Fprint(w, "<Error><Code>InternalError</Code></Error>")
		return
	case 1:
		fmt.Fprint(w, "<html><body>Back soon</body></html>")
		return
	case 2:
		w.WriteHeader(http.StatusNotFound)
		return
	}
	answer := httptest.NewRecorder()
	if l.server.ServeHTTP(answer, r); fault == 3 {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), answer.Header())
	body := answer.Body.Bytes()
	if r.URL.Query().Has("list-type") && answer.Code == http.StatusOK {
		body = l.falsify(r.URL.RawQuery, body)
		w.Header().Del("Content-Length")
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(body)
}

func (l *liar) falsify(query string, list []byte) []byte {
	earlier, _ := l.lists.LoadOrStore(query, list)
	switch l.roll(6) {
	case 0, 1, 2:
		return listedObject.ReplaceAll(list, nil)
	case 3:
		left := l.roll(1 + bytes.Count(list, []byte("<Contents>")))
		return listedObject.ReplaceAllFunc(list, func(object []byte) []byte {
			if left--; left < 0 {
				return nil
			}
			return object
		})
	case 4:
		return earlier.([]byte)
	}
	l.lists.Store(query, list)
	return list
}

// newLyingBucket gives one store as it is, and as a liar tells it.
func (s site) newLyingBucket(d *dice) (honest, lying objects.Store) {
	target, err := url.Parse(s3test.Shared(s).Endpoint)
	s.check(err)
	proxy := httptest.NewServer(&liar{dice: d, server: httputil.NewSingleHostReverseProxy(target)})
	s.Cleanup(proxy.Close)
	address := "s3://" + s3test.Bucket + "/" + rand.Text()
	honest, err1 := s3.Open(address, s3.Options{Endpoint: target.String()})
	lying, err2 := s3.Open(address, s3.Options{Endpoint: proxy.URL, Region: "us-east-1"})
	s.check(err1, err2)
	return honest, catalog.Witnessed(lying)
}

// detour sends some calls to another node than the one that they are for.
type detour struct {
	next  http.RoundTripper
	to    string
	takes func(*http.Request) bool
}

func (d detour) RoundTrip(r *http.Request) (*http.Response, error) {
	if d.takes(r) {
		r = r.Clone(r.Context())
		r.URL.Host, r.Host = d.to, d.to
	}
	return d.next.RoundTrip(r)
}

func (s site) detouredJob(store objects.Store, to site, takes func(*http.Request) bool) backup.Job {
	job := s.storeJob(store, nil)
	job.Client = &http.Client{Transport: detour{job.Client.Transport, to.Addrs[0], takes}}
	return job
}

// confirmed is an instant that a backup or a shipper has called safe, and the writes that it has.
type confirmed struct {
	at     time.Time
	length int
}

func TestNothingIsLostToALyingStoreOrToASecondClusterAtTheSameAddress(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, steps, calls := startInMemory(t, oneSmallNode), newDice(seed, 0), newDice(seed, 1)
			honest, lying := s.newLyingBucket(newDice(seed, 2))
			c := s.newChain()
			s.takeTo(lying)
			// The other is a restored copy, or a twin with the same terms. It has the same partitions, and a longer log.
			var other site
			if seed%2 == 0 {
				other = replayed(t, lying, time.Time{})
			} else {
				other = startInMemory(t, oneSmallNode)
			}
			other.newChain().grow(500)
			job := s.detouredJob(lying, other, func(*http.Request) bool { return calls.roll(8) == 0 })

			var safe []confirmed
			for step := range 8 {
				switch length := c.grow(1 + steps.roll(3)); steps.roll(3) {
				case 0:
					if _, err := job.Take(t.Context(), unpaced); err != nil { // It may have met only the other.
						t.Log(err)
					}
					s.check(errorOf(catalog.Pruning{Keep: 2, AbandonAfter: time.Hour, Warn: func(err error) { t.Error(err) }}.Run(t.Context(), lying)))
				default:
					safe = append(safe, confirmed{s.shipABase(job), length})
				}
				if step >= 5 && len(safe) > 2 {
					safe = safe[len(safe)-2:]
					s.check(s.look(lying).Prune(t.Context(), safe[0].at, func(err error) { t.Error(err) }))
				}
			}
			safe = append(safe, confirmed{s.shipABase(job), c.grow(0)})

			for b, err := range catalog.Backups(t.Context(), honest) {
				reading := s.storeJob(honest, nil)
				s.check(err)
				reading.Number = b.Number
				if s.check(errorOf(reading.Verify(t.Context()))); b.Manifest.Layout.ClusterId != s.Layout.ClusterId {
					t.Errorf("backup %d is of the other cluster", b.Number)
				}
			}
			if _, damage, err := s.look(lying).Spans(t.Context()); damage != nil || err != nil {
				t.Errorf("the archive has %v: %v", damage, err)
			}
			for _, instant := range safe {
				replayed(t, lying, instant.at).requireChain(instant.length)
			}
			replayed(t, lying, time.Time{}).requireChain(c.grow(0))
		})
	}
}

// shipABase runs a shipper until it has made a base and a later mark, whose time it gives. One that has met only a stranger is started again.
func (s site) shipABase(job backup.Job) (at time.Time) {
	s.Helper()
	for {
		sh := s.shipJob(job, func(how *backup.Shipping) { how.BaseEvery = 500 * time.Millisecond })
		s.Await("a base and a mark", func() bool {
			select {
			case <-sh.ended:
				return true
			default:
			}
			now := sh.Shipped()
			at = now.Restorable
			return now.Bases > 0 && at.After(now.Based)
		})
		if err := sh.stop(); !errors.Is(err, catalog.ErrStranger) {
			if s.check(err); sh.Shipped().Gaps > 0 {
				s.Error("the archive has had a gap")
			}
			return at
		}
	}
}
