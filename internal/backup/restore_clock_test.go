package backup_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestARestoreIsRefusedUntilMostClocksAreRight(t *testing.T) {
	t.Parallel()
	dir := start(t, nodetest.Options{}).take()
	var skew atomic.Int64
	s := start(t, nodetest.Options{Nodes: 3, Empty: true, Configure: func(i int, cfg *node.Config) {
		if i > 0 {
			cfg.Now = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
		}
	}})
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		skew.Store(int64(wrong))
		if _, err := s.job(dir).Restore(t.Context(), s.Addrs, 0); err == nil || !strings.Contains(err.Error(), "set the wrong one right") {
			t.Fatalf("with clocks that are off by %v, the restore gives %v", wrong, err)
		}
	}
	skew.Store(0)
	if version := s.restore(dir).drawNumbers()[0]; version > uint64(time.Now().UnixMicro()) {
		t.Errorf("version %d is beyond the time", version)
	}
}

func TestARestoreDoesNotTakeASlowLookUpForAWrongClock(t *testing.T) {
	t.Parallel()
	dir, s := start(t, nodetest.Options{}).take(), start(t, nodetest.Options{Empty: true})
	far, job := s.Client, s.job(dir)
	far.Network = func(ctx context.Context, network, addr string) (net.Conn, error) {
		time.Sleep(1200 * time.Millisecond)
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	job.Client = far.HTTP(1)
	defer job.Client.CloseIdleConnections()
	_, err := job.Restore(t.Context(), s.Addrs, 0)
	s.check(err)
}

func TestARestoreReadsTheClocksAgainAfterAStall(t *testing.T) {
	t.Parallel()
	var stall sync.Once
	dir := start(t, nodetest.Options{}).take()
	start(t, nodetest.Options{Empty: true, Configure: func(_ int, cfg *node.Config) {
		cfg.Wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/Reserve") {
					stall.Do(func() { time.Sleep(1200 * time.Millisecond) })
				}
				next.ServeHTTP(w, r)
			})
		}
	}}).restore(dir)
}
