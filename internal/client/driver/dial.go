package driver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// dialStagger is how long a node that does not answer delays the try of the next.
const dialStagger = 200 * time.Millisecond

// candidates lists every known address in random order, so that a dead node's clients spread out. Those in the
// Driver's own zone take turns with the others: one of them should win, but if the whole zone is out, each costs a dialStagger.
// Those that are lost or on their way out come after the others, and the one that has just failed last.
func (d *Driver) candidates(failed string) []string {
	routes := d.routes.Load()
	const near, far, doubtful = 0, 1, 2
	ranks := map[string]int{}
	for _, addr := range d.opts.Addrs {
		ranks[addr] = far
	}
	for _, addr := range routes.removed {
		ranks[addr] = doubtful
	}
	for _, node := range routes.layout.Nodes {
		switch {
		case isDoubtful(node):
			ranks[node.Addr] = doubtful
		case d.opts.Zone != "" && node.Zone == d.opts.Zone:
			ranks[node.Addr] = near
		default:
			ranks[node.Addr] = far
		}
	}
	delete(ranks, failed)
	addrs := slices.Collect(maps.Keys(ranks))
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	var ranked [doubtful + 1][]string
	for _, addr := range addrs {
		ranked[ranks[addr]] = append(ranked[ranks[addr]], addr)
	}
	return slices.Concat(interleave(ranked[near], ranked[far]), ranked[doubtful], []string{failed})
}

func isDoubtful(node *api.Node) bool { return node.Lost || node.Duty == api.Duty_DUTY_REMOVE }

func interleave(a, b []string) (both []string) {
	for ; len(a) > 0 && len(b) > 0; a, b = a[1:], b[1:] {
		both = append(both, a[0], b[0])
	}
	return slices.Concat(both, a, b)
}

// dial goes through addrs again and again, until one answers, ctx ends, or the token is refused, which
// nothing can mend. Only the first dialing also ends when all have refused for any other lasting
// reason: later, a service should outlast a mistake with certificates.
func (d *Driver) dial(ctx context.Context, addrs []string) (*link, error) {
	var pause Backoff
	var warnedAt time.Time
	reason := ctx.Err()
	for unnamedRounds := 0; ctx.Err() == nil; {
		l, errs, refusers := d.dialEach(ctx, addrs)
		if l != nil {
			d.dialRefusal.Store(nil)
			return l, nil
		}
		if i := slices.IndexFunc(errs, isStranger); i >= 0 && ctx.Err() == nil && time.Since(warnedAt) >= strangerWarningGap {
			warnedAt = time.Now()
			slog.Warn("keelson: another cluster answers in place of this client's. If yours has been restored, restart this program", "error", errs[i])
		}
		// A client that reaches no node by its own address, as behind a load balancer, cannot count nodes, and counts rounds.
		// Each of those might have reached the same node, so its own clock must bear that node out.
		bad := slices.IndexFunc(errs, isBadToken)
		isCredible := func(err error) bool { return isBadToken(err) && !errors.As(err, new(fromClockAhead)) }
		if unnamedRounds++; refusers > 0 || !slices.ContainsFunc(errs, isCredible) {
			unnamedRounds = 0
		}
		if bad >= 0 && (d.paths.Load() == nil || refusers >= d.majority(addrs) || unnamedRounds >= 2) {
			d.dialRefusal.Store(Refusal(errs[bad]))
			return nil, errs[bad]
		}
		err := errors.Join(errs[len(errs)-1], ctx.Err())
		if i := slices.IndexFunc(errs, isLasting); i >= 0 {
			d.dialRefusal.Store(Refusal(errs[i]))
		}
		mayPass := slices.ContainsFunc(errs, func(err error) bool { return !isLasting(err) })
		if d.paths.Load() == nil && !mayPass {
			return nil, err
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		_ = pause.Wait(ctx) // the loop looks at ctx
	}
	return nil, reason
}

// strangerWarningGap spaces the warnings of a client that reaches only another cluster. It goes on trying, since its own may come back.
const strangerWarningGap = time.Minute

// isStranger goes by the words, since a node that is sent a token says so itself, with a status that means many things.
func isStranger(err error) bool { return strings.Contains(err.Error(), api.AnotherCluster) }

// majority is more than half of the cluster's nodes, or of addrs while those are not known.
func (d *Driver) majority(addrs []string) int {
	if layout := d.Layout(); layout != nil {
		return len(layout.Nodes)/2 + 1
	}
	return len(addrs)/2 + 1
}

// maxClockLead is how far a node's clock may be ahead of the client's before its word on a token is doubted.
const maxClockLead = time.Minute

// fromClockAhead is the refusal of a token by a node that may only think it expired.
type fromClockAhead struct{ error }

func (e fromClockAhead) Unwrap() error { return e.error }

// dialEach tries each address once, and does not wait for a slow one to fail before it tries the next. It
// takes the word of most nodes that the token is bad. Fewer might have wrong clocks, and think it expired.
// refusers is how many have said so. A node may have several addresses, so only the one in the layout counts.
func (d *Driver) dialEach(ctx context.Context, addrs []string) (winner *link, errs []error, refusers int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	enough := d.majority(addrs)
	type result struct {
		addr string
		link *link
		err  error
	}
	results := make(chan result)
	for running := 0; running > 0 || len(addrs) > 0 && ctx.Err() == nil; {
		var next <-chan time.Time
		if len(addrs) > 0 && ctx.Err() == nil {
			go func(addr string) {
				l, err := d.open(ctx, addr)
				results <- result{addr, l, err}
			}(addrs[0])
			running++
			addrs = addrs[1:]
			next = time.After(dialStagger)
		}
		select {
		case <-next:
		case r := <-results:
			running--
			switch {
			case r.err != nil:
				isNamed := func(node *api.Node) bool { return node.Addr == r.addr }
				if isBadToken(r.err) && (d.paths.Load() == nil || slices.ContainsFunc(d.Layout().Nodes, isNamed)) {
					if refusers++; refusers == enough {
						cancel()
					}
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
	return winner, errs, refusers
}

// open connects to one node, and reads its greeting.
func (d *Driver) open(ctx context.Context, addr string) (*link, error) {
	conn, err := d.opts.Dial(ctx, addr)
	if refusal, ok := errors.AsType[*transport.Refusal](err); ok && refusal.Status == http.StatusUnauthorized {
		err = api.Errorf(api.Code_CODE_UNAUTHENTICATED, "%s", refusal.Message)
		if time.Until(refusal.Date) > maxClockLead {
			err = fromClockAhead{err}
		}
	} else if ok && refusal.Status == http.StatusUpgradeRequired {
		err = api.Errorf(api.Code_CODE_INVALID, "%s", refusal.Message)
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
		err = d.checkLayout(greeting.Layout)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("connect to %s: %w", addr, err)
	}
	l := &link{
		addr: addr, node: greeting.Node, conn: conn, greeting: &greeting, early: messages[1:],
		broken: make(chan struct{}), replaced: make(chan struct{}),
	}
	l.version.Store(greeting.Layout.Version)
	return l, nil
}

// checkLayout refuses a node whose layout shows that it cannot serve this Driver.
func (d *Driver) checkLayout(layout *api.Layout) error {
	if layout.Owner(api.Slots-1) == nil {
		return errors.New("the node belongs to no cluster yet")
	}
	if ours := d.Layout(); ours != nil && ours.ClusterId != layout.ClusterId {
		return fmt.Errorf("the node %s, %s, and not to %s", api.AnotherCluster, layout.ClusterId, ours.ClusterId)
	}
	if layout.Version < d.Layout().GetRecovered() {
		return errors.New("the node has not heard that the cluster was recovered, and may be one that was given up")
	}
	// A node that is alone has admitted the next one itself, so it cannot merely have missed the news.
	// Only a later recovery of the directory can forget a node.
	if ours := d.Layout(); len(layout.Nodes) == 1 && layout.LastNode < ours.GetLastNode() && layout.Recovered <= ours.GetRecovered() {
		return errors.New("the node is alone and has not heard that the cluster has grown, so it may be running on an old folder")
	}
	return nil
}

// ParseAddrs splits a list of addresses at commas and spaces.
func ParseAddrs(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

// CheckAddrs refuses addresses that no amount of trying could reach.
func CheckAddrs(addrs []string) error {
	for _, addr := range addrs {
		if _, port, err := net.SplitHostPort(addr); err != nil || port == "" || strings.ContainsAny(addr, "/# \t\r\n") {
			return api.Errorf(api.Code_CODE_INVALID, "the address %q must be a HOST:PORT, such as %s", addr, api.DefaultAddr)
		}
	}
	return nil
}
