package backup_test

import (
	"context"
	"net"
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
