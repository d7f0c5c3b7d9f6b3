package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// patience is how long a call waits for a link before it is answered UNAVAILABLE.
	patience = 1500 * time.Millisecond
	// redialDelay separates attempts on one node.
	redialDelay = 50 * time.Millisecond
	// A route ends if it has no calls at a look. Looks are this far apart while it has a link, and while it seeks one.
	linkedLooks  = 10 * time.Minute
	seekingLooks = patience / 3
	// suspectAfter is how long a link must have brought nothing before a client's word is enough to drop it.
	suspectAfter = 250 * time.Millisecond
	// suspectAgainAfter is how long the same word about the same node then counts for nothing. It outlasts any commit.
	suspectAgainAfter = 10 * time.Second
	// nearHeadStart is how much sooner the replicas in the gateway's own zone are asked to take stale reads. It is
	// longer than a leader holds back its offer to take them.
	nearHeadStart = 50 * time.Millisecond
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

// runDirect is run for a direct target. Its calls never wait for a leader, since their clients have another way.
// If this node has been cut off from the others, that way works and this one will not.
func (r *route) runDirect() {
	g := r.gateway
	for {
		ctx, cancel := context.WithCancel(g.ctx)
		if link, err := g.dial(ctx, g.node, r.to); err == nil {
			r.use(ctx, link, g.node)
		}
		cancel()
		calls, _ := r.remove(func(uint64, pending) bool { return true })
		refuse(calls, api.Errorf(api.Code_CODE_UNAVAILABLE, "node %d does not lead partition %d", g.node, r.to.Partition))
		if g.ctx.Err() != nil || r.end() {
			return
		}
	}
}

// doubt drops a quiet link to a node that has failed a client. The caller holds mu.
//
// The client has been sending straight to that node, so this link has rested, and nothing has watched it. To wait
// for its silence now would double the time that the client needs to get over a leader that has frozen.
//
// A node that then grants a new link is only slow. Clients go on suspecting it until it answers, which it never
// would if each of its links were dropped in less time than a commit takes.
func (r *route) doubt(node uint32) {
	if r.link == nil || r.linked != node || r.reseek == nil || time.Since(r.heardAt) <= suspectAfter {
		return
	}
	if r.doubted != node || time.Since(r.doubtedAt) > suspectAgainAfter {
		r.link, r.doubted, r.doubtedAt = nil, node, time.Now()
		r.reseek()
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
func (r *route) seekWhileWanted(ctx context.Context, hosts []uint32) (Link, uint32) {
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
func (r *route) seek(ctx context.Context, hosts []uint32) (winner Link, at uint32) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var (
		dialing sync.WaitGroup
		first   sync.Once
	)
	for _, node := range hosts {
		dialing.Go(func() {
			if r.to.Follower && r.gateway.hasNearer(hosts, node) {
				pause(ctx, nearHeadStart)
			}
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

// hasNearer tells whether a node lies outside the gateway's zone, and one of hosts within it.
func (g *Gateway) hasNearer(hosts []uint32, node uint32) bool {
	layout := g.layout.Load()
	own := layout.Node(g.node).GetZone()
	isNear := func(id uint32) bool { return layout.Node(id).GetZone() == own }
	return !isNear(node) && slices.ContainsFunc(hosts, isNear)
}

// use returns when the link breaks, which it does when ctx or the route ends.
func (r *route) use(ctx context.Context, link Link, node uint32) {
	r.gateway.running.Go(func() {
		defer link.Close()
		for pause(ctx, linkedLooks); ctx.Err() == nil && !r.end(); {
			pause(ctx, linkedLooks)
		}
	})
	r.withdraw() // The leader may have granted this link only because this node has just heard of a revocation.
	r.attach(link, node)
	var scratch grouped[Sender, *api.Answer]
	link.listen(func(answers []*api.Answer) { r.deliver(answers, node, &scratch) }, r.isEmpty)
	r.detach()
}

// attach sends all that is unanswered down a new link, in the order in which it came.
func (r *route) attach(link Link, node uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.link, r.linked, r.heardAt = link, node, time.Now()
	calls := make([]*api.Call, 0, r.pending.len())
	for tag, p := range r.pending.all() {
		p.sends++
		calls = append(calls, p.call(tag))
	}
	slices.SortFunc(calls, func(a, b *api.Call) int { return cmp.Compare(a.Tag, b.Tag) })
	send(link, calls)
}

func (r *route) detach() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.link = nil
	now := time.Now()
	for _, p := range r.pending.all() {
		p.waitingSince = now
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
