// Package member is a node from the moment that it belongs to a cluster.
//
//	member.go      its parts, and the duties that it runs
//	layout.go      its copy of the layout: how that is changed, learned and saved
//	history.go     which layouts it believes, and what it does about another history
//	lone.go        holding back lone voters until the layout is known to be current
//	tails.go       holding back rebooted replicas until the homes of unconfirmed steps have answered
//	links.go       connections to and from other nodes' replicas
//	processes.go   refusing a process whose place another has taken
//	replaced.go    stopping the lone voters of such a process
//	freeze.go      pausing lone voters after a freeze, in which the process may have been replaced
//	detours.go     tunnels through a third node, where a link is cut
//	fitness.go     measuring links, so that replicas can compare themselves
//	reach.go       asking for the lead of a node that takes no new connections
//	secrets.go     proving who calls, where a certificate cannot
//	status.go      asking nodes how they are, for operators and for the controller
//	rebuild.go     asking a group whether it can do without a damaged replica
//	disk.go        finding out whether the disk has failed
//	stopped.go     finding out whether a stopped replica leaves its group short
//	seeds.go       having the layout know all that --join names
//	admission.go   letting new nodes in
//	succession.go  making a group anew, after an operator's recovery
package member

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/access"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/gossip"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/node/mesh"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/node/replicas"
	"keelson.dev/keelson/internal/wire/transport"
)

// Config is what a member needs from its process.
type Config struct {
	replicas.Machine
	Addr, Zone string
	// Seeds are the nodes that it was told to join.
	Seeds []string
	// Founded says that the cluster has just been founded, so that no layout can be newer than the identity's.
	Founded  bool
	Peers    peers.Client
	Refusals *gateway.Refusals
	// Describe gives a new status, with what the process knows of itself.
	Describe func() *api.NodeStatus
	// Learned hears of each newer layout, once that is in effect. It must not block.
	Learned func(*api.Layout)
	// Receipts is that of mesh.Config.
	Receipts func(gateway.Sender) gateway.Sender
}

// Member ties a gateway, replicas, gossip and a keyring to one copy of the layout.
//
// A new layout takes effect at once in memory, and is passed on. The disk follows behind (keepDisk),
// so a slow one delays no other node.
type Member struct {
	ID       uint32
	Gateway  *gateway.Gateway
	Replicas *replicas.Set
	Gossip   *gossip.Gossip
	Keyring  *access.Keyring
	// Driver carries the requests of gRPC and JSON clients, and trusted the node's own, as to the directory.
	Driver, trusted *driver.Driver
	writer          *directory.Writer

	cfg Config
	// life ends before Close.
	life       context.Context
	running    sync.WaitGroup
	applicants chan *applicant
	// introduced is closed once the node has asked around whether it is still part of the cluster.
	introduced chan struct{}

	diverged divergedNodes
	lone     loneVoters
	tails    tails
	// vouches is signalled when an operator has vouched for a replica of the directory that has peers.
	vouches chan struct{}
	// mustBranch is that of nodepb.Identity.
	mustBranch atomic.Bool
	disk       diskProbe
	stops      stops

	// process tells this one from any other that runs as the same node.
	process   string
	processes processes
	// replaced is set while another process answers at this node's address.
	replaced atomic.Bool
	// cutOff is set while a node with a lone voter reaches no other, and touch is when one last answered on an old connection.
	cutOff  atomic.Bool
	touch   atomic.Pointer[time.Time]
	freezes freezes
	// drainedAreOff is that of mayBeMinority. A restart sets it, as an operator's word that nothing has replaced the node.
	drainedAreOff atomic.Bool

	mesh    *mesh.Mesh
	reach   reach
	detours *detour.Table
	// pings are by node, and measurements by a node and the others of a group.
	pings        recent[uint32, time.Duration]
	measurements recent[string, *nodepb.Measurement]
	// tunnels counts those of other nodes that lead through this one.
	tunnels atomic.Int32

	layout atomic.Pointer[api.Layout]
	halted atomic.Pointer[string]
	// mu orders changes of the layout and of halted. Each closes and replaces outdated.
	mu       sync.Mutex
	outdated chan struct{}
	// saving is held while the layout is written to the disk, and saved is the last that was.
	saving sync.Mutex
	saved  *nodepb.Identity
	// savedVersion is that of the layout on the disk, and can be read while a save hangs.
	savedVersion atomic.Uint64
	// kept is the last that keepDisk has saved, and belongs to that.
	kept *api.Layout
}

// New starts the replicas of an identity that is on the disk. The member lasts until life ends.
func New(life context.Context, cfg Config, identity *nodepb.Identity) (_ *Member, err error) {
	m := &Member{
		ID: identity.Node, cfg: cfg, life: life, kept: identity.Layout,
		applicants: make(chan *applicant, maxApplicants), introduced: make(chan struct{}), outdated: make(chan struct{}),
		diverged: divergedNodes{nodes: map[string]divergedNode{}},
		tails:    tails{wanted: make(chan struct{}, 1), hearings: map[uint32]hearing{}},
		vouches:  make(chan struct{}, 1),
		lone:     loneVoters{directoryWaits: make(chan struct{}, 1), anyWaits: make(chan struct{}, 1)},
	}
	m.process = rand.Text()
	m.processes = processes{life: life, whoIsAt: m.whoIsAt, byNode: map[uint32]map[string]*process{}, livesOn: func(node uint32) {
		cfg.Logger.Warn("a process runs as a node whose address leads to another, so it is refused: stop it", "peer", node)
	}}
	m.freezes = freezes{now: cfg.Now, noticed: make(chan struct{}, 1)}
	m.disk.wanted = make(chan struct{}, 1)
	m.layout.Store(identity.Layout)
	m.savedVersion.Store(identity.Layout.Version)
	m.halted.Store(&identity.Halted)
	m.lone.current.Store(cfg.Founded)
	_, drained := othersByDuty(identity.Layout, m.ID)
	m.drainedAreOff.Store(len(drained) > 0)
	if identity.MustBranch {
		m.mustBranch.Store(true)
		m.lone.vouched.Store(true)
		signal(m.vouches)
	}
	if identity.Halted != "" {
		cfg.Logger.Error(identity.Halted)
	}
	m.detours = detour.New(life, detour.Config{Ping: m.ping, Helpers: m.helpers, Logger: cfg.Logger})
	m.Gateway = gateway.New(m.ID, identity.Layout, m.dialLink)
	m.Gateway.Now = cfg.Now
	m.mesh = mesh.New(mesh.Config{
		Node: m.ID, Dial: m.dialNode, Forward: m.Gateway.Forward, Rounds: &m.Gateway.Clock.Rounds, Receipts: cfg.Receipts,
	}, identity.Layout)
	m.Replicas = replicas.New(replicas.Config{
		Machine: cfg.Machine, Node: m.ID, Layouts: m, Gateway: m.Gateway, Mesh: m.mesh, DialPeer: m.dialPeer, DialLane: m.dialLane, Started: m.controlFrom,
		HoldLoneVoter: m.holdLoneVoter, HoldTail: m.holdTail, HoldsNothing: m.holdsNothing, MayRebuild: m.mayRebuild, AskHosts: m.askHosts, Network: measured{m},
		MayBeReplaced: m.processes.mayBeReplaced, PauseLoneVoter: m.pauseLoneVoter, Reopen: m.reopen,
		// It cannot be m.Driver, whose room may be full of the very commands that wait for these reads.
		Ask: func(ctx context.Context, q *api.Query) (*api.Reply, error) { return m.trusted.Ask(ctx, q) },
	})
	m.Keyring = access.NewKeyring(identity.Layout, m.FetchLayout)
	m.Gossip = gossip.New(gossip.Config{
		Addr: cfg.Addr, Seeds: cfg.Seeds, Client: cfg.Peers.HTTP(0), Layout: m.Layout, Learn: m.learn, Diverged: m.hasDiverged,
	})
	if m.Driver, err = m.connect(gateway.Client{Refusals: cfg.Refusals}); err == nil {
		m.trusted, err = m.connect(gateway.Client{Refusals: cfg.Refusals, Trusted: true})
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	m.writer = directory.NewWriter(m.trusted)
	m.Replicas.Start(life)
	return m, nil
}

// Start begins the member's duties. Other nodes will call back, so the process must answer as this member by now.
func (m *Member) Start() {
	duties := []func(context.Context){
		m.keepDisk, m.Replicas.Keep, m.introduce, m.Gossip.Run, m.followDirectory, m.admitAll, m.register, m.checkSeeds,
		m.callUnheard, m.hearTails, m.confirmLayout, m.branchAfterVouch, m.probeDisk, m.relieveLeaders, m.callFollowers, m.checkPlace, m.keepInTouch,
		m.watchDrained, m.watchStops, m.freezes.watch,
	}
	for _, duty := range duties {
		m.running.Go(func() { duty(m.life) })
	}
}

// Close returns when all of the member's goroutines have ended, and its files are closed.
func (m *Member) Close() {
	for _, d := range []*driver.Driver{m.Driver, m.trusted} {
		if d != nil {
			d.Close()
		}
	}
	m.running.Wait()
	m.Gateway.Close()
	m.Replicas.Close()
	m.mesh.Close()
	m.detours.Wait()
	m.processes.wait()
}

// connect makes a client of the node's own gateway.
func (m *Member) connect(client gateway.Client) (*driver.Driver, error) {
	var connected atomic.Pointer[driver.Driver] // It is set before the first call.
	client.Awaits = func(tag uint64) bool { return connected.Load().Awaits(tag) }
	d, err := driver.Connect(m.life, driver.Options{
		Addrs:         []string{m.cfg.Addr},
		Shared:        true,
		DoubtClock:    !client.Trusted,
		OneConnection: true,
		Dial: func(context.Context, string) (*transport.Conn, error) {
			near, far := transport.Pipe()
			go m.Gateway.Serve(context.Background(), far, client)
			return near, nil
		},
		ReplyRoom: func(ctx context.Context) driver.ReplyRoom {
			if request := lobby.RequestOf(ctx); request != nil && !client.Trusted {
				return request
			}
			return nil
		},
		Arrival:      func(ctx context.Context) time.Time { return m.freezes.arrival(lobby.RequestOf(ctx).Began()) },
		OnCallerGone: m.Gateway.NoteCallerGone,
		Standing: func(ctx context.Context) context.Context {
			if client.Trusted { // It must finish a token's revocation of itself.
				return nil
			}
			return access.StandingOf(ctx)
		},
	})
	connected.Store(d)
	return d, err
}

// introduce asks the node's peers for a newer layout, before any replica here answers a client. Two nodes
// that were given up, and that come back together, would otherwise be a majority of their old groups.
func (m *Member) introduce(ctx context.Context) {
	layout := m.Layout()
	var addrs []string
	for _, p := range layout.PartitionsOn(m.ID) {
		for _, id := range p.Hosts() {
			addrs = append(addrs, layout.Addr(id))
		}
	}
	m.Gossip.Introduce(ctx, addrs)
	if ctx.Err() == nil {
		close(m.introduced)
	}
}
