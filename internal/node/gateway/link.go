package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

const (
	// patience is how long a call waits for a link before it is answered UNAVAILABLE.
	patience = 1500 * time.Millisecond
	// redialDelay separates attempts on one node.
	redialDelay = 50 * time.Millisecond
	// A route ends if it has no calls at a look. Looks are this far apart while it has a link, and while it seeks one.
	linkedLooks  = 10 * time.Minute
	seekingLooks = patience / 3
)

// run seeks a link and uses it, again and again, until the route ends.
func (r *route) run() {
	for {
		ctx, cancel := context.WithCancel(r.gateway.ctx)
		r.mu.Lock()
		hosts := r.hosts
		r.reseek = cancel
		r.mu.Unlock()
		if link, node := r.seekWhileWanted(ctx, hosts); link != nil {
			r.use(ctx, link, node)
		}
		cancel()
		if r.gateway.ctx.Err() != nil || r.end() {
			return
		}
	}
}

// follow keeps the route to the nodes that the layout names.
func (r *route) follow(layout *api.Layout) {
	hosts := layout.Partition(r.to.Partition).Hosts()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reseek != nil && !slices.Equal(hosts, r.hosts) && (r.link == nil || !slices.Contains(hosts, r.linked)) {
		r.reseek()
	}
	r.hosts = hosts
}

// seekWhileWanted answers the calls that wait too long meanwhile, and returns nil once none is left.
func (r *route) seekWhileWanted(ctx context.Context, hosts []uint32) (*transport.Conn, uint32) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.gateway.running.Go(func() {
		defer cancel()
		for pause(ctx, seekingLooks); ctx.Err() == nil && !r.isEmpty(); pause(ctx, seekingLooks) {
			late, _ := r.remove(func(_ uint64, p pending) bool { return r.link == nil && time.Since(p.waitingSince) > patience })
			refuse(late, api.Errorf(api.Code_CODE_UNAVAILABLE,
				"partition %d has no leader that this node can reach: see `keelson cluster status`", r.to.Partition))
		}
	})
	return r.seek(ctx, hosts)
}

// seek returns nil only when ctx ends.
func (r *route) seek(ctx context.Context, hosts []uint32) (winner *transport.Conn, at uint32) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var (
		dialing sync.WaitGroup
		first   sync.Once
	)
	for _, node := range hosts {
		dialing.Go(func() {
			for ctx.Err() == nil {
				link, err := r.gateway.dial(ctx, node, r.to)
				if err != nil {
					pause(ctx, redialDelay)
					continue
				}
				first.Do(func() { winner, at = link, node })
				if winner != link {
					link.Close()
				}
				found()
			}
		})
	}
	dialing.Wait()
	return winner, at
}

// use returns when the link breaks, which it does when ctx or the route ends.
func (r *route) use(ctx context.Context, link *transport.Conn, node uint32) {
	r.gateway.running.Go(func() {
		defer link.Close()
		for pause(ctx, linkedLooks); ctx.Err() == nil && !r.end(); {
			pause(ctx, linkedLooks)
		}
	})
	link.RestWhen(r.isEmpty)
	r.attach(link, node)
	for r.receive(link) == nil {
	}
	r.detach()
}

// attach sends all that is unanswered down a new link, in the order in which it came.
func (r *route) attach(link *transport.Conn, node uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.link, r.linked = link, node
	messages := make([]transport.Message, 0, len(r.pending))
	for _, tag := range slices.Sorted(maps.Keys(r.pending)) {
		p := r.pending[tag]
		p.sends++
		r.pending[tag] = p
		messages = append(messages, p.call(tag))
	}
	send(link, messages)
}

func (r *route) detach() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.link = nil
	now := time.Now()
	for tag, p := range r.pending {
		p.waitingSince = now
		r.pending[tag] = p
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
