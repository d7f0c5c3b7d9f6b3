package backup_test

import (
	"context"
	"net"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node/nodetest"
)

// The kernel of a frozen node takes connections, and nothing answers. A cut would wait 90 s for it.
func TestABackupDoesNotWaitLongForAFrozenNodeThatIsNamedFirst(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{})
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	s.check(err)
	defer frozen.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	job := s.job(newFolder(t))
	job.Addrs = append([]string{frozen.Addr().String()}, job.Addrs...)
	s.check(errorOf(job.Take(ctx, unpaced)))
}

// freezer answers nothing for one address once that has been asked for a cut.
type freezer struct {
	next   http.RoundTripper
	addr   string
	frozen atomic.Bool
}

func (f *freezer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == f.addr && (f.frozen.Load() || path.Base(r.URL.Path) == "Cut") {
		f.frozen.Store(true)
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return f.next.RoundTrip(r)
}

func TestABackupDoesNotWaitLongForANodeThatFreezesInTheCut(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	job := s.job(newFolder(t))
	job.Client.Transport = &freezer{next: job.Client.Transport, addr: s.Addrs[0]}
	s.check(errorOf(job.Take(ctx, unpaced)))
}
