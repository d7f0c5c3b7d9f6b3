// Package node is one process of a cluster, with one port and one data folder.
//
// A node begins empty, unless its folder has an identity. It gets one by being founded or by joining, and
// from then on package member does its work: the replicas that the layout places on it, and a gateway to all others.
//
//	node.go        starting and stopping
//	server.go      the port; routes.go lists all that it serves and to whom, and origin.go keeps web pages out
//	handlers.go    waiting for requests to end before the folder is given up
//	founding.go    an empty node is made part of a new cluster
//	joining.go     an empty node finds its place in one that runs
//	membership.go  becoming a member, and passing other nodes' calls on to it
//	health.go      what the node says of itself to probes, scrapes and operators; grpchealth.go is for gRPC clients
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/node/remote"
	"keelson.dev/keelson/internal/node/resources"
	"keelson.dev/keelson/internal/wire/transport"
	"keelson.dev/keelson/internal/wire/trust"
)

// Config is one node. Only Dir and Listener are needed.
type Config struct {
	Dir      string
	Listener net.Listener
	// Advertise is the address that other nodes and clients use, by default the listener's.
	Advertise string
	// Join are nodes of the cluster that this one joins, if its folder is empty. If it holds the directory's
	// only replica, it waits for them after a reboot.
	Join []string
	// Zone names what the node may fail together with. If it is empty, the node keeps the one it has.
	Zone string
	// WitnessDir is a folder in memory, outside Dir: see package witness. Without one, a restarted
	// replica must hear from all of its peers.
	WitnessDir string
	// WasKilled says that the last process on Dir is known not to have crashed by itself. A quarantine is then tried sooner.
	WasKilled bool
	// KilledFromOutside adds that the kernel has not killed it for want of memory either. A quarantine then takes more deaths.
	KilledFromOutside bool
	// Certs secure the node: it then speaks only TLS, and asks clients for tokens.
	//
	// They keep out strangers, for 3 to 8% more CPU. They are off because somebody must make them first, and without them a
	// node listens only on the loopback. Give them to every node that other machines can reach. See journal/design/trust.md.
	Certs *trust.Certs
	// Insecure lets a node without Certs listen beyond the loopback.
	//
	// It spares the certificates, and the 3 to 8% of the nodes' CPU that TLS and tokens cost. It is off because whoever
	// reaches the port may then do anything. Turn it on only in a network that nobody else can reach. See journal/design/trust.md.
	Insecure bool
	Logger   *slog.Logger
	// DroppedLogLines counts those that the Logger's output has not taken. It may be nil.
	DroppedLogLines func() uint64
	// Memory sizes the node's caches and budgets.
	Memory resources.Memory
	// ClientBytes bounds what all clients' connections hold together. 0 means their share of Memory.
	ClientBytes int64
	// KeepLog is how much log each replica keeps, as far as the disk allows. 0 means the default.
	KeepLog resources.LogSize
	// ScrubEvery is how often each replica reads all of its files to find damage. 0 means the default.
	ScrubEvery time.Duration
	// Rows says when followers take their leader's rows.
	Rows hosting.RowsMode

	// These stand between the node and its machine, so that tests can put faults there.
	FS   vfs.FS
	Now  func() time.Time
	Dial transport.Network
	Wrap func(http.Handler) http.Handler
	// Receipts stands before the answers to the relay batches that a peer's link has brought, which Wrap cannot tell from Raft's messages.
	Receipts func(gateway.Sender) gateway.Sender
	// Tune changes each replica's configuration, to make snapshots frequent, say.
	Tune func(*replica.Config)
	// CachesSharedBy leaves the replicas as much of the caches, and of the memory for changes, as one of so many busy ones would
	// have. So a test of one partition can stand for a node with several. 0 means 1.
	CachesSharedBy int
}

// Node belongs to no cluster until it is founded or joins one.
type Node struct {
	cfg    Config
	logger *slog.Logger
	folder folder.Folder
	lock   io.Closer
	server *http.Server
	lobby  *lobby.Lobby
	// handlers are the requests that the server is at work on.
	handlers handlers
	// workers are those that it runs for thin clients.
	workers *remote.Roster
	// refusals are those of the gateway, and those at the door.
	refusals gateway.Refusals
	// peers is how it reaches other nodes.
	peers     peers.Client
	operators access.Operators
	peerKeys  access.Peers

	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
	// stopping keeps new clients and leads away.
	stopping  atomic.Bool
	readiness readiness

	// member is nil while the node is empty.
	member atomic.Pointer[member.Member]
	// mu orders the ways of becoming a member, and Close.
	mu    sync.Mutex
	empty emptiness
}

// finishTime is how long Stop lets requests finish.
const finishTime = 500 * time.Millisecond

// Start returns once the node listens. It owns cfg.Listener, also if it fails.
func Start(cfg Config) (*Node, error) {
	cfg.Advertise = cmp.Or(cfg.Advertise, cfg.Listener.Addr().String())
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	n := &Node{
		cfg:    cfg,
		folder: folder.Folder{FS: cfg.FS, Dir: cfg.Dir},
		logger: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		peers:  peers.Client{Client: trust.Client{Certs: cfg.Certs, Network: cfg.Dial}},
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.lobby = n.newLobby()
	n.leaveFilesFor(0)
	n.workers = remote.NewRoster()
	n.server = n.newServer()
	listener := n.lobby.Listen(cfg.Listener)
	if cfg.Certs != nil {
		listener = cfg.Certs.Listen(listener)
	}
	if err := n.open(); err != nil {
		return nil, errors.Join(err, n.Close(), cfg.Listener.Close())
	}
	n.running.Go(func() {
		if err := n.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.logger.Error("the node no longer listens", "error", err)
		}
	})
	return n, nil
}

func (n *Node) open() (err error) {
	if refusal := directory.CheckNode(n.Addr(), n.cfg.Zone); refusal != nil {
		return errors.New(refusal.Message)
	}
	if refusal := driver.Refusal(driver.CheckAddrs(n.cfg.Join)); refusal != nil {
		return fmt.Errorf("--join: %s", refusal.Message)
	}
	if err := n.checkSecurity(); err != nil {
		return err
	}
	if n.lock, err = n.folder.Lock(); err != nil {
		return err
	}
	identity, err := n.folder.LoadIdentity()
	if errors.Is(err, folder.ErrDamagedIdentity) {
		n.logger.Error("the node will learn who it is from its peers", "error", err)
	} else if err != nil {
		return err
	}
	if identity == nil {
		n.running.Go(n.seekCluster)
		return nil
	}
	if err := n.checkPlace(identity.Node, identity.Layout); err != nil {
		return err
	}
	return n.become(identity, false)
}

func (n *Node) checkSecurity() error {
	switch addr := n.cfg.Listener.Addr(); {
	case n.cfg.Certs != nil && n.cfg.Insecure:
		return errors.New("--certs and --insecure contradict each other: leave one out")
	case n.cfg.Certs != nil:
		return n.cfg.Certs.CheckNode(n.Addr())
	case !n.cfg.Insecure && !trust.IsLoopback(addr):
		return fmt.Errorf("anybody who can reach %s could read and change everything: "+
			"give --certs a folder from `keelson certs init`, or accept that with --insecure", addr)
	}
	return nil
}

// Done is closed when the node cannot go on, and should be closed. Err then says why.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err is nil until Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Addr is the address that the node advertises.
func (n *Node) Addr() string { return n.cfg.Advertise }

// Layout is nil while the node is empty.
func (n *Node) Layout() *api.Layout {
	if m := n.member.Load(); m != nil {
		return m.Layout()
	}
	return nil
}

// NextTimer is when the first delay of a queue's jobs in a partition ends, or zero. It lets a test skip the clock.
func (n *Node) NextTimer(ctx context.Context, partition uint32, namespace, queue string) (time.Time, error) {
	m, err := n.asMember()
	if err != nil {
		return time.Time{}, err
	}
	hosted := m.Replicas.Get(partition)
	if hosted == nil {
		return time.Time{}, fmt.Errorf("node %d has no replica of partition %d", m.ID, partition)
	}
	ms, err := hosted.NextTimer(ctx, namespace, queue)
	if ms == 0 {
		return time.Time{}, err
	}
	return time.UnixMilli(ms), nil
}

// Stop is Close for a node that has time. It passes on what it leads, so that its clients see no
// election, hands back the runs of its remote workers, and lets unary requests finish.
// Other clients move to another node when it has closed.
func (n *Node) Stop() error {
	n.stopping.Store(true)
	var dismissing sync.WaitGroup
	dismissing.Go(func() { n.workers.Dismiss(n.ctx) })
	if m := n.member.Load(); m != nil {
		m.Replicas.Each(func(hosted *hosting.Hosted) { hosted.HandOver(n.ctx) })
	}
	dismissing.Wait()
	ctx, cancel := context.WithTimeout(n.ctx, finishTime)
	defer cancel()
	_ = n.server.Shutdown(ctx) // Close ends what is left
	return n.Close()
}

// Close stops the node at once. It flushes nothing, since all that was acknowledged is in the logs.
func (n *Node) Close() error {
	n.mu.Lock()
	n.cancel(nil)
	n.mu.Unlock()
	err := n.server.Close()
	n.running.Wait()
	if m := n.member.Swap(nil); m != nil {
		m.Close()
	}
	n.handlers.close() // Some write to the folder, which is not ours once it is unlocked.
	if n.lock != nil {
		err = errors.Join(err, n.lock.Close())
		n.lock = nil
	}
	return err
}
