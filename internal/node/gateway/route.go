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
	// Past these, a route refuses calls as OVERLOADED. The bytes always fit in a link's queue.
	routeCalls = 512 << 10
	routeBytes = transport.MaxQueuedBytes * 3 / 4

	// patience is how long a call waits for a link before it is answered UNAVAILABLE.
	patience = 1500 * time.Millisecond
	// redialDelay separates attempts on one node.
	redialDelay = 50 * time.Millisecond
	// A route that was not used for this long ends.
	idleTime = time.Minute
)

// route is the way to one target. It has no notion of who leads: it asks all of the partition's
// nodes for a link and takes the first that is granted. When the link breaks, falls silent or is
// closed by a deposed leader, it seeks another and sends again whatever is unanswered. That is
// safe, since reads change nothing and commands apply once.
type route struct {
	gateway *Gateway
	to      Target

	mu      sync.Mutex
	link    *transport.Conn // nil while seeking
	pending map[uint64]*pending
	bytes   int
	lastTag uint64
	ended   bool
}

type pending struct {
	// call carries the route's tag, and tag is the sender's.
	call *api.Call
	from Sender
	tag  uint64
	// waitingSince is when it last found itself without a link.
	waitingSince time.Time
	// sends counts the links that it has gone out on.
	sends int
}

func (p *pending) size() int {
	const framing = 32
	return len(p.call.Command) + len(p.call.Query) + len(p.call.Relay) + framing
}

// add reports false if the route has ended.
func (r *route) add(batch []*pending) bool {
	var refused []*pending
	messages := make([]transport.Message, 0, len(batch))

	r.mu.Lock()
	if r.ended {
		r.mu.Unlock()
		return false
	}
	link := r.link
	for _, p := range batch {
		if len(r.pending) >= routeCalls || r.bytes+p.size() > routeBytes {
			refused = append(refused, p)
			continue
		}
		r.lastTag++
		p.call.Tag, r.pending[r.lastTag] = r.lastTag, p
		r.bytes += p.size()
		if link == nil {
			p.waitingSince = time.Now()
		} else {
			p.sends++
			messages = append(messages, p.call)
		}
	}
	r.mu.Unlock()

	send(link, messages)
	if len(refused) > 0 {
		refuse(refused, api.Errorf(api.Code_CODE_OVERLOADED, "too many requests are waiting for partition %d: try again", r.to.Partition))
	}
	return true
}

func send(link *transport.Conn, messages []transport.Message) {
	if link != nil && len(messages) > 0 && link.SendNow(messages...) != nil {
		go link.Close()
	}
}

func refuse(calls []*pending, err *api.Error) {
	reply := err.Encoded()
	var answers grouped[Sender, *api.Answer]
	for _, p := range calls {
		answers.add(p.from, &api.Answer{Tag: p.tag, Reply: reply, Resent: p.sends > 0})
	}
	deliver(answers)
}

func deliver(answers grouped[Sender, *api.Answer]) {
	for _, group := range answers {
		group.key.Answer(group.items)
	}
}

// remove takes out the calls that pick chooses.
func (r *route) remove(pick func(*pending) bool) (removed []*pending, link *transport.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for tag, p := range r.pending {
		if pick(p) {
			delete(r.pending, tag)
			r.bytes -= p.size()
			removed = append(removed, p)
		}
	}
	return removed, r.link
}

func (r *route) withdraw(from Sender) {
	removed, link := r.remove(func(p *pending) bool { return p.from == from })
	messages := make([]transport.Message, len(removed))
	for i, p := range removed {
		messages[i] = &api.Call{Tag: p.call.Tag}
	}
	send(link, messages)
}

func (r *route) run() {
	ctx, cancel := context.WithCancel(r.gateway.ctx)
	defer cancel()
	r.gateway.running.Go(func() {
		r.tend(ctx)
		cancel()
	})
	for link := r.seek(ctx); link != nil; link = r.seek(ctx) {
		stop := context.AfterFunc(ctx, func() { link.Close() })
		r.attach(link)
		for r.receive(link) == nil {
		}
		r.detach()
		stop()
		link.Close()
	}
}

// seek returns nil only when ctx ends.
func (r *route) seek(ctx context.Context) *transport.Conn {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var (
		dialing sync.WaitGroup
		first   sync.Once
		winner  *transport.Conn
	)
	for _, node := range r.gateway.layout.Load().Partition(r.to.Partition).Nodes {
		dialing.Go(func() {
			for ctx.Err() == nil {
				link, err := r.gateway.dial(ctx, node, r.to)
				if err != nil {
					pause(ctx, redialDelay)
					continue
				}
				if first.Do(func() { winner = link }); winner != link {
					link.Close()
				}
				found()
			}
		})
	}
	dialing.Wait()
	return winner
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func (r *route) attach(link *transport.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.link = link
	messages := make([]transport.Message, 0, len(r.pending))
	for _, tag := range slices.Sorted(maps.Keys(r.pending)) {
		r.pending[tag].sends++
		messages = append(messages, r.pending[tag].call)
	}
	send(link, messages)
}

func (r *route) detach() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.link = nil
	now := time.Now()
	for _, p := range r.pending {
		p.waitingSince = now
	}
}

// receive passes on the next answers.
func (r *route) receive(link *transport.Conn) error {
	messages, err := link.Receive()
	if err != nil {
		return err
	}
	received := make([]api.Answer, len(messages))
	for i, message := range messages {
		if err := received[i].UnmarshalVTUnsafe(message); err != nil {
			return err
		}
	}
	var answers grouped[Sender, *api.Answer]
	var behind []*pending

	r.mu.Lock()
	for i := range received {
		answer := &received[i]
		p := r.pending[answer.Tag]
		if p == nil {
			continue
		}
		delete(r.pending, answer.Tag)
		r.bytes -= p.size()
		if answer.Behind {
			call := &api.Call{Slot: p.call.Slot, Query: p.call.Query}
			behind = append(behind, &pending{call: call, from: p.from, tag: p.tag})
			continue
		}
		answer.Tag, answer.Resent = p.tag, answer.Resent || p.sends > 1
		answers.add(p.from, answer)
	}
	r.mu.Unlock()

	deliver(answers)
	r.passOn(behind)
	return nil
}

// passOn takes reads that a follower could not answer to the leader.
func (r *route) passOn(reads []*pending) {
	switch {
	case len(reads) == 0:
	case r.to.Follower:
		r.gateway.forward(Target{Partition: r.to.Partition}, reads)
	default:
		refuse(reads, api.Errorf(api.Code_CODE_UNAVAILABLE,
			"no replica of partition %d that can be reached has applied the index that the read asks for", r.to.Partition))
	}
}

// tend answers the calls that have waited too long for a link, and returns when the route is idle.
func (r *route) tend(ctx context.Context) {
	usedAt, usedTag := time.Now(), uint64(0)
	for ctx.Err() == nil {
		pause(ctx, patience/3)
		r.mu.Lock()
		linked, busy := r.link != nil, len(r.pending) > 0 || r.lastTag != usedTag
		usedTag = r.lastTag
		r.mu.Unlock()

		switch {
		case busy && !linked:
			late, _ := r.remove(func(p *pending) bool { return r.link == nil && time.Since(p.waitingSince) > patience })
			refuse(late, api.Errorf(api.Code_CODE_UNAVAILABLE,
				"partition %d has no leader that this node can reach: see `keelson cluster status`", r.to.Partition))
		case busy:
			usedAt = time.Now()
		case time.Since(usedAt) > idleTime && r.end():
			return
		}
	}
}

func (r *route) end() bool {
	r.gateway.mu.Lock()
	defer r.gateway.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = len(r.pending) == 0; r.ended {
		delete(r.gateway.routes, r.to)
	}
	return r.ended
}
