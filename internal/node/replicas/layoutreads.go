package replicas

import (
	"context"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// layoutReadDelay is how long a read of the directory waits for other leaders to want one too.
const layoutReadDelay = 100 * time.Millisecond

// layoutReads lets a node's leaders share their reads of the directory. Each makes one a second, and the layout grows with
// their number. The zero value is ready.
type layoutReads struct {
	mu sync.Mutex
	// next has not begun, so it will be linearizable for whoever joins it.
	next *layoutRead
}

type layoutRead struct {
	done   chan struct{}
	layout *api.Layout
	err    error
}

// fetchLayout is hosting.Config.FetchLayout.
func (s *Set) fetchLayout(ctx context.Context) (*api.Layout, error) {
	if !s.cfg.Mesh.HasManyPartitions() {
		return s.cfg.Layouts.FetchLayout(ctx)
	}
	return s.layoutReads.share(ctx, s.cfg.Layouts.FetchLayout)
}

// share has the first caller read for all. If its context ends they all fail, and ask again.
func (r *layoutReads) share(ctx context.Context, fetch func(context.Context) (*api.Layout, error)) (*api.Layout, error) {
	r.mu.Lock()
	isFirst := r.next == nil
	if isFirst {
		r.next = &layoutRead{done: make(chan struct{})}
	}
	read := r.next
	r.mu.Unlock()
	if isFirst {
		time.Sleep(layoutReadDelay)
		r.mu.Lock()
		r.next = nil
		r.mu.Unlock()
		read.layout, read.err = fetch(ctx)
		close(read.done)
	}
	select {
	case <-read.done:
		return read.layout, read.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
