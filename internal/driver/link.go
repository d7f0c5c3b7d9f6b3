package driver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
	"keelson.dev/keelson/internal/trust"
)

const (
	// sweepEvery is how often attempts are checked for their time-outs.
	sweepEvery = 250 * time.Millisecond
	// While there are only long waits, or none, up to this many sweeps are made as one.
	napSweeps = 20
	// dialStagger is how long a node that does not answer delays the try of the next.
	dialStagger = 200 * time.Millisecond
	// The Driver moves on from a node through which nothing has worked for nodePatience, or one
	// partition has not for partitionPatience. The fault may lie elsewhere, and a move sends every
	// outstanding request again, so the second is long, and the first doubles while moves don't help.
	nodePatience      = 750 * time.Millisecond
	partitionPatience = 10 * time.Second
)

// link is one connection to one node.
type link struct {
	addr     string
	conn     *transport.Conn
	greeting *api.Answer
	early    [][]byte      // what came along with the greeting
	used     chan struct{} // has a token if an attempt has begun since watch last looked
	broken   chan struct{} // closed when nothing more will be received
	replaced chan struct{} // closed when the Driver has another link, or is closed
}

// tend keeps the Driver connected until it is closed, and closes it if its token has ended.
func (d *Driver) tend(current *link) {
	for patience := nodePatience; current != nil; {
		patience = d.watch(current, patience)
		next, err := d.dial(d.life, d.candidates(current.addr))
		if next != nil {
			d.use(next)
		} else if isBadToken(err) { // or else the Driver has been closed
			d.end(&stopped{Refusal(err), ErrClosed})
		}
		for _, lane := range d.routes.Load().lanes {
			lane.trouble.end()
		}
		d.trouble.end()
		old := current
		d.running.Go(func() { d.retire(old) })
		current = next
	}
}

// retire ends a link's attempts, so that they are made again on the next. If the link still works,
// commands with a deadline first get time for their refusals to arrive, which keeps their outcomes
// known, unless their partition proves to work on the next (note).
func (d *Driver) retire(l *link) {
	for _, lane := range d.routes.Load().lanes {
		lane.abort(func(c *call) bool { return c.link == l && (!c.bounded || c.wire.Command == nil) })
	}
	select {
	case <-l.broken:
	case <-d.life.Done():
	case <-time.After(firstPatience):
	}
	// Close comes first: whatever was sent on this link is then in a lane, to be found.
	_ = l.conn.Close()
	<-l.broken
	close(l.replaced)
	for _, lane := range d.routes.Load().lanes {
		lane.abort(func(c *call) bool { return c.link == l })
	}
}

func (d *Driver) use(l *link) {
	d.learn(l.greeting.Layout)
	d.link.Store(l)
	go d.receive(l)
}

// watch times attempts out, and returns when the link should be replaced, with the patience for the next.
func (d *Driver) watch(l *link, patience time.Duration) time.Duration {
	for nap := false; ; {
		sweeps := d.awaitSweep(l, nap)
		if sweeps == 0 {
			return nodePatience
		}
		nap = true
		d.lookouts.sweep()
		routes := d.routes.Load()
		var stuck bool
		for _, lane := range routes.lanes {
			// A node that is cut off takes seconds to refuse a request, so waiting counts as trouble.
			awaited, urgent := lane.sweep(sweeps)
			nap = nap && !awaited && !urgent
			if awaited {
				d.trouble.begin()
			}
			if lane.worksOn.Load() == l {
				patience = nodePatience
			}
			stuck = lane.trouble.lasted() > partitionPatience || stuck
		}
		stuck = d.trouble.lasted() > patience || stuck
		if stuck && len(routes.layout.Nodes) > 1 {
			return min(2*patience, partitionPatience)
		}
	}
}

// awaitSweep returns how many sweeps are due, or 0 if the link or the Driver has ended. A nap ends
// with the first sweep after an attempt has begun.
func (d *Driver) awaitSweep(l *link, nap bool) int64 {
	var slept int64
	if began := time.Now(); nap {
		select {
		case <-d.life.Done():
		case <-l.broken:
		case <-l.used:
		case <-time.After((napSweeps - 1) * sweepEvery):
		}
		slept = min(int64(time.Since(began)/sweepEvery), napSweeps-1)
	}
	select {
	case <-d.life.Done():
	case <-l.broken:
	case <-time.After(sweepEvery):
		return slept + 1
	}
	return 0
}

func (d *Driver) receive(l *link) {
	defer close(l.broken)
	var a api.Answer
	var err error
	for messages := l.early; err == nil; messages, err = l.conn.Receive() {
		for _, message := range messages {
			a = api.Answer{}
			if a.UnmarshalVTUnsafe(message) != nil {
				return
			}
			if a.Layout != nil {
				d.learn(a.Layout)
			} else if lane := d.routes.Load().lanes[laneOf(a.Tag)]; lane != nil {
				lane.deliver(a.Tag, answer{heard: true, reply: a.Reply, index: a.Index, partition: a.Partition, resent: a.Resent})
			}
		}
	}
}

// candidates lists every known address in random order, so that a dead node's clients spread out.
// Those that are lost or on their way out come after the others, and the one that has just failed last.
func (d *Driver) candidates(failed string) []string {
	routes := d.routes.Load()
	doubtful := map[string]bool{}
	for _, addr := range d.opts.Addrs {
		doubtful[addr] = slices.Contains(routes.removed, addr)
	}
	for _, node := range routes.layout.Nodes {
		doubtful[node.Addr] = node.Lost || node.Duty == api.Duty_DUTY_REMOVE
	}
	delete(doubtful, failed)
	addrs := slices.Collect(maps.Keys(doubtful))
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	var first, last []string
	for _, addr := range addrs {
		if doubtful[addr] {
			last = append(last, addr)
		} else {
			first = append(first, addr)
		}
	}
	return slices.Concat(first, last, []string{failed})
}

// dial goes through addrs again and again, until one answers, ctx ends, or the token is refused, which
// nothing can mend. Only the first dialing also ends when all have refused for any other lasting
// reason: later, a service should outlast a mistake with certificates.
func (d *Driver) dial(ctx context.Context, addrs []string) (*link, error) {
	var pause Backoff
	reason := ctx.Err()
	for ctx.Err() == nil {
		l, errs := d.race(ctx, addrs)
		if l != nil {
			d.barred.Store(nil)
			return l, nil
		}
		if i := slices.IndexFunc(errs, isBadToken); i >= 0 {
			d.barred.Store(Refusal(errs[i]))
			return nil, errs[i]
		}
		err := errors.Join(errs[len(errs)-1], ctx.Err())
		if i := slices.IndexFunc(errs, isFinal); i >= 0 {
			d.barred.Store(Refusal(errs[i]))
		}
		if d.link.Load() == nil && !slices.ContainsFunc(errs, func(err error) bool { return !isFinal(err) }) {
			return nil, err
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		_ = pause.Wait(ctx) // the loop looks at ctx
	}
	return nil, reason
}

func isFinal(err error) bool {
	refusal := Refusal(err)
	return refusal != nil && !refusal.Code.Retryable()
}

func isBadToken(err error) bool {
	return Refusal(err).GetCode() == api.Code_CODE_UNAUTHENTICATED && !errors.As(err, new(trust.Mismatch))
}

// race tries each address once, and does not wait for a slow one to fail before it tries the next. It
// takes the word of two nodes that the token is bad. One might have a wrong clock, and think it expired.
func (d *Driver) race(ctx context.Context, addrs []string) (winner *link, errs []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		link *link
		err  error
	}
	results := make(chan result)
	for running := 0; running > 0 || len(addrs) > 0 && ctx.Err() == nil; {
		var next <-chan time.Time
		if len(addrs) > 0 && ctx.Err() == nil {
			go func(addr string) {
				l, err := d.open(ctx, addr)
				results <- result{l, err}
			}(addrs[0])
			running = running + 1
			addrs = addrs[1:]
			next = time.After(dialStagger)
		}
		select {
		case <-next:
		case r := <-results:
			running--
			switch {
			case r.err != nil:
				if isBadToken(r.err) && slices.ContainsFunc(errs, isBadToken) {
					cancel()
				}
				errs = append(errs, r.err)
			case winner == nil:
				winner = r.link
				cancel()
			default:
				_ = r.link.conn.Close()
			}
		}
	}
	if len(errs) == 0 {
		errs = append(errs, ctx.Err())
	}
	return winner, errs
}

// open connects to one node, and reads its greeting.
func (d *Driver) open(ctx context.Context, addr string) (*link, error) {
	conn, err := d.opts.Dial(ctx, addr)
	if refusal, ok := errors.AsType[*transport.Refusal](err); ok && refusal.Status == http.StatusUnauthorized {
		err = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "%s", refusal.Message)
	}
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	messages, err := conn.Receive()
	if !stop() {
		err = ctx.Err()
	}
	var greeting api.Answer
	if err == nil {
		err = greeting.UnmarshalVT(messages[0])
	}
	if err == nil {
		err = d.accept(greeting.Layout)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("connect to %s: %w", addr, err)
	}
	return &link{addr: addr, conn: conn, greeting: &greeting, early: messages[1:], used: make(chan struct{}, 1),
		broken: make(chan struct{}), replaced: make(chan struct{})}, nil
}

func (d *Driver) accept(layout *api.Layout) error {
	if layout.Owner(api.Slots-1) == nil {
		return errors.New("the node belongs to no cluster yet")
	}
	if ours := d.Layout(); ours != nil && ours.ClusterId != layout.ClusterId {
		return fmt.Errorf("the node belongs to cluster %s, not %s", layout.ClusterId, ours.ClusterId)
	}
	if layout.Version < d.Layout().GetRecovered() {
		return errors.New("the node has not heard that the cluster was recovered, and may be one that was given up")
	}
	return nil
}

// streak measures, in sweeps, for how long requests have done nothing but fail or wait.
type streak struct{ sweeps atomic.Int64 }

func (s *streak) begin() { s.sweeps.CompareAndSwap(0, 1) }

func (s *streak) end() {
	if s.sweeps.Load() != 0 { // every success comes here, and should not write to shared memory
		s.sweeps.Store(0)
	}
}

// lasted is called once in each sweep.
func (s *streak) lasted() time.Duration {
	n := s.sweeps.Load()
	if n == 0 || !s.sweeps.CompareAndSwap(n, n+1) {
		return 0
	}
	return time.Duration(n) * sweepEvery
}
