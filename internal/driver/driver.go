// Package driver is the client's half of the protocol: one connection to any node, requests that
// apply once however often they are sent, and reads and pops that span partitions. The Go SDK, the
// command line and a node's own HTTP API all stand on it.
package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
	"keelson.dev/keelson/internal/trust"
)

// connectTimeout bounds Connect when the caller's context does not.
const connectTimeout = 10 * time.Second

// Options say where the cluster is.
type Options struct {
	// Addrs are tried in order. After that, any node of the cluster may be used.
	Addrs []string
	// Client has the TLS settings and the token.
	Client trust.Client
	// Dial opens the batched connection to a node. Nil means with Client.
	Dial func(ctx context.Context, addr string) (*transport.Conn, error)
}

// Driver sends commands and queries. It is safe for concurrent use.
//
// A request is carried by its caller's goroutine, which encodes it, makes attempts until one
// settles it, and decodes the reply. The Driver's own two goroutines only end attempts: one hands
// out answers, and the other times attempts out and replaces the connection. All that requests
// share is kept by partition, in a lane, so a busy or a dead partition holds up no other.
type Driver struct {
	opts   Options
	routes atomic.Pointer[routes]
	link   atomic.Pointer[link]
	// grant is what its token allows, and sessionPrefix ties its sessions to that. Every node names the same.
	grant         *api.Grant
	sessionPrefix []byte
	// barred is why the last dialing was refused, if that is something for a person to mend.
	barred atomic.Pointer[api.Error]
	// clockMs is what to add to this machine's clock to get the cluster's.
	clockMs atomic.Int64
	// hearsay counts the steps with effects that it has been told of. Those may lie in a partition that
	// has given it no index since, so the next stale read in each is made linearizable.
	hearsay  atomic.Uint64
	trouble  streak
	calls    sync.Pool
	lookouts lookouts
	lines    lines
	seats    seats

	life     context.Context // ends at Close
	end      context.CancelCauseFunc
	running  sync.WaitGroup
	learning sync.Mutex // orders changes to routes
}

// routes is a layout with a lane for each partition. It is replaced, never changed.
type routes struct {
	layout   *api.Layout
	lanes    map[uint32]*lane
	replaced chan struct{}
	// removed are those of Options.Addrs that were once in the layout.
	removed []string
}

// Connect returns once a node has told it the cluster's layout. It keeps trying until ctx ends, or
// for ten seconds if ctx has no deadline, unless every node has refused for good. After that ctx no longer matters.
func Connect(ctx context.Context, opts Options) (*Driver, error) {
	if len(opts.Addrs) == 0 {
		return nil, api.Errorf(api.Code_CODE_INVALID, "there is no address to connect to")
	}
	if opts.Dial == nil {
		if err := CheckAddrs(opts.Addrs); err != nil {
			return nil, err
		}
		opts.Dial = func(ctx context.Context, addr string) (*transport.Conn, error) {
			return opts.Client.Dial(ctx, addr, api.CallsPath, nil)
		}
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, connectTimeout)
		defer cancel()
	}
	d := &Driver{opts: opts}
	d.calls.New = func() any { return &call{ended: make(chan answer, 1)} }
	d.routes.Store(&routes{replaced: make(chan struct{})})
	d.lookouts.all = map[[2]string]*lookout{}
	first, err := d.dial(ctx, opts.Addrs)
	if refusal := d.barred.Load(); refusal != nil {
		return nil, refusal
	} else if err != nil {
		return nil, &stopped{api.Errorf(api.Code_CODE_UNAVAILABLE, "no node could be reached: %v", err), ctx.Err()}
	}
	d.life, d.end = context.WithCancelCause(context.Background())
	d.grant, d.sessionPrefix = first.greeting.Grant, first.greeting.SessionPrefix
	d.use(first)
	d.running.Go(func() { d.tend(first) })
	return d, nil
}

// Layout is the newest that any node has sent. It must not be changed.
func (d *Driver) Layout() *api.Layout { return d.routes.Load().layout }

// FollowLayout is Layout, with a channel that is closed when there is a newer one.
func (d *Driver) FollowLayout() (*api.Layout, <-chan struct{}) {
	routes := d.routes.Load()
	return routes.layout, routes.replaced
}

// Addr is the address of the node that the Driver is connected to, or last was.
func (d *Driver) Addr() string { return d.link.Load().addr }

// At is trust.Client's, for that node.
func (d *Driver) At() (*http.Client, string) { return d.opts.Client.At(d.Addr()) }

// Indexes gives the highest log index that the Driver has seen in each partition.
func (d *Driver) Indexes() map[uint32]uint64 {
	routes, indexes := d.routes.Load(), map[uint32]uint64{}
	for _, partition := range routes.layout.DataPartitions() {
		indexes[partition.Id] = routes.lanes[partition.Id].index.Load()
	}
	return indexes
}

// Close ends the connection, and with it every request that is outstanding.
func (d *Driver) Close() error {
	d.end(ErrClosed)
	d.running.Wait()
	return nil
}

// learn adopts a layout, unless it has a newer one.
func (d *Driver) learn(layout *api.Layout) {
	d.learning.Lock()
	defer d.learning.Unlock()
	old := d.routes.Load()
	if old.layout != nil && layout.Version <= old.layout.Version {
		return
	}
	next := &routes{layout: layout, lanes: make(map[uint32]*lane, len(layout.Partitions)), replaced: make(chan struct{})}
	for id, lane := range old.lanes {
		next.lanes[id] = lane
	}
	for _, partition := range layout.Partitions {
		if next.lanes[partition.Id] == nil {
			next.lanes[partition.Id] = newLane(partition.Id, d.sessionPrefix)
		}
	}
	for _, addr := range d.opts.Addrs {
		if layout.NodeAt(addr) == nil && (old.layout.NodeAt(addr) != nil || slices.Contains(old.removed, addr)) {
			next.removed = append(next.removed, addr)
		}
	}
	d.routes.Store(next)
	close(old.replaced)
}

// lane is that of the slot's owner, or nil if there is no such slot.
func (d *Driver) lane(slot uint32) *lane {
	routes := d.routes.Load()
	if owner := routes.layout.Owner(slot); owner != nil {
		return routes.lanes[owner.Id]
	}
	return nil
}

// ErrClosed is the cause of a request's failure after Close.
var ErrClosed = errors.New("the client is closed")

// stopped is the error of a request that was given up: what is known of it, and why it was.
type stopped struct {
	known *api.Error
	cause error
}

func (s *stopped) Error() string   { return s.known.Error() }
func (s *stopped) Unwrap() []error { return []error{s.known, s.cause} }

// giveUp explains a request that cause has ended. last is its latest refusal, if it had one.
func giveUp(cause error, last *api.Error, unknown bool) error {
	known := &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: cause.Error(), OutcomeUnknown: unknown}
	if isBadToken(cause) {
		known.Code = Refusal(cause).Code
		known.Message = Refusal(cause).Message
	} else if last != nil {
		known.Code = last.Code
		known.Message = fmt.Sprintf("%v, after: %s", cause, last.Message)
	}
	return &stopped{known, cause}
}

// Refusal is the *api.Error in an error from this package, or nil.
func Refusal(err error) *api.Error {
	refusal, _ := errors.AsType[*api.Error](err)
	return refusal
}

// ParseAddrs splits a list of addresses at commas and spaces.
func ParseAddrs(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

// CheckAddrs refuses addresses that no amount of trying could reach.
func CheckAddrs(addrs []string) error {
	for _, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil || strings.Contains(addr, "/") {
			return api.Errorf(api.Code_CODE_INVALID, "the address %q must be a HOST:PORT, such as %s", addr, api.DefaultAddr)
		}
	}
	return nil
}

// Err is nil until the Driver is closed. It then matches ErrClosed, and has a Refusal if that was for its token.
func (d *Driver) Err() error { return context.Cause(d.life) }

// withCause adds the reason that ctx was given when it was canceled, if there is one.
func withCause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return err
}
