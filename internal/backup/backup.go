// Package backup takes a backup of a running cluster, verifies one, and restores one to empty nodes.
// It is the client of the Backups service. docs/backup.md says what a backup holds.
package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/trust"
)

const (
	// copiesAtOnce bounds the copies that are being read, sent or checked.
	copiesAtOnce = 8
	// These bound a question, a call that moves a chunk, and one for which a node asks others.
	questionTime = 3 * time.Second
	chunkTime    = 30 * time.Second
	longCallTime = 90 * time.Second
)

// Job is a backup's folder, and the cluster that it comes from or goes to.
type Job struct {
	FS  vfs.FS
	Dir string
	// Addrs are tried in turn. All other nodes are called at the addresses that they advertise.
	Addrs  []string
	Client *http.Client // of a trust.Client
	// Progress is called from many goroutines, one at a time.
	Progress func(Progress)
}

// Progress is how far a stage has come, in bytes. With a Warning, it tells of trouble that may be overcome.
type Progress struct {
	Stage       string
	Done, Total int64
	Warning     error
}

// meter counts the bytes of one stage.
type meter struct {
	mu   sync.Mutex
	now  Progress
	tell func(Progress)
}

func (j Job) meter(stage string, total int64) *meter {
	return &meter{now: Progress{Stage: stage, Total: total}, tell: j.Progress}
}

func (m *meter) add(done, total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now.Done, m.now.Total = m.now.Done+done, m.now.Total+total
	m.tell(m.now)
}

func (m *meter) warn(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tell(Progress{Stage: m.now.Stage, Warning: err})
}

// counter is a meter as an io.Writer, which fails once ctx has ended.
type counter struct {
	ctx context.Context
	*meter
}

func (c counter) Write(data []byte) (int, error) {
	c.add(int64(len(data)), 0)
	return len(data), c.ctx.Err()
}

// Verify reads the whole backup and changes nothing. It needs no cluster.
func (j Job) Verify(ctx context.Context) (*api.Manifest, error) {
	manifest, err := archive.Open(j.FS, j.Dir)
	if err != nil {
		return nil, err
	}
	read := j.meter("verifying", archive.Size(manifest.Copies...))
	return manifest, each(ctx, manifest.Copies, func(ctx context.Context, c *api.Copy) error {
		return archive.Check(j.FS, archive.CopyDir(j.FS, j.Dir, c.Partition), c, counter{ctx, read})
	})
}

// each ends at the first error.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(copiesAtOnce)
	for _, item := range items {
		all.Go(func() error { return do(ctx, item) })
	}
	return all.Wait()
}

// nodeError is a call that failed. Any other error is this machine's own.
type nodeError struct {
	addr string
	// cause is an *api.Error if the node has refused.
	cause error
}

func (e *nodeError) Error() string { return fmt.Sprintf("%s: %v", e.addr, e.cause) }
func (e *nodeError) Unwrap() error { return e.cause }

func isNodeError(err error) bool {
	_, is := errors.AsType[*nodeError](err)
	return is
}

// mayPass tells whether the same call may do better later, or at another node.
func mayPass(err error) bool {
	refusal := driver.Refusal(err)
	return isNodeError(err) && (refusal == nil || refusal.Code.Retryable())
}

type method[Request, Response any] func(apiconnect.BackupsClient, context.Context, Request) (Response, error)

func call[Request, Response any](ctx context.Context, j Job, addr string, patience time.Duration, m method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := m(apiconnect.NewBackupsClient(j.Client, trust.URL(addr)), ctx, request)
	if refusal := driver.WireRefusal(err); refusal != nil {
		return response, &nodeError{addr, refusal}
	} else if wire, ok := errors.AsType[*connect.Error](err); ok {
		return response, &nodeError{addr, wire.Unwrap()}
	}
	return response, err
}

// callAny is for a call that is safe to repeat, and that any node can answer.
func callAny[Request, Response any](ctx context.Context, j Job, patience time.Duration, m method[Request, Response], request Request) (response Response, err error) {
	err = errors.New("there is no address to connect to")
	for _, addr := range j.Addrs {
		if response, err = call(ctx, j, addr, patience, m, request); !mayPass(err) {
			break
		}
	}
	return response, err
}
