package simulation

import (
	"cmp"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

const (
	namespace = api.DefaultNamespace
	// patience is virtual time, and far more than any recovery should take.
	patience = 2 * time.Minute
	// The nodes above the servers are clients: some users, some workers, and the auditor.
	userNodes, workerNodes = 2, 3
)

// shape is drawn once for a run.
type shape struct {
	// What the cluster is founded with.
	nodes, partitions, replicas int
	// olderFormat is the one that it is founded in, or 0 for the newest.
	olderFormat uint32
	// sizes are the numbers of replicas that a partition may be given.
	sizes []int
	// changeable is the chance that a fault comes just after a change of the cluster.
	changeable float64

	flushBytes   int
	keepLogBytes int64
	// filePerTable has small stores write the files of large ones.
	filePerTable bool
	// catalogBytes is each store's budget for finding the rows of its shelf.
	catalogBytes int
	aheadRows    int
	// These are for each store's filters.
	filterBytes, filterPieceKeys int
	rows                         rowsPlan
	// wander is the chance that a call goes to any replica, and not to the supposed leader.
	wander float64
	// window, unless it is nil, takes the place of the leaders' own.
	window *partition.Window
	// pacing does the same for their intakes.
	pacing *partition.Pacing
	// lingeringFlushes are still running when a split comes.
	lingeringFlushes bool
}

// cluster is one run: the servers, and what is known to be true about them.
type cluster struct {
	*virtual.World
	shape
	// layout is the directory's, and the last of layouts.
	layout  *api.Layout
	layouts []*api.Layout
	// directoryBack is when the directory will answer again. deaf nodes hear of no layout.
	directoryBack time.Duration
	deaf          map[uint32]bool
	// cramped is a server whose disk has no room for a snapshot beside an old state.
	cramped uint32
	// laggard is a server that logs and does not apply, or 0.
	laggard uint32
	// down servers are dead or removed, and are not started again.
	down map[uint32]bool
	// stray is a server that runs from a folder with another history, and so runs no replica here. The others know it.
	stray uint32
	// overrides counts recoveries, and vouches for a node. Only a run that was planned before doubtEnds may be held for one.
	overrides int
	doubtEnds time.Duration

	servers map[uint32]*server // those that are up
	clients map[uint32]*client
	groups  map[uint32]*group
	// routes has two for each of the first partitions, in the partitions' order.
	routes []string

	keys    keys
	streams streams
	jobs    jobs
	runs    runs
	carts   carts
	tenders tenders
	backups backups
	replays replays
	limits  limits

	// serial numbers tags, tokens and moments.
	serial uint64
	// winding is set when clients should begin nothing new. busy counts those that have yet to stop.
	winding bool
	busy    int
	// awaited is what the auditor is waiting for, for the report if it never comes.
	awaited string
	// onWrite, if set, is called once, as the next command is acknowledged by a node.
	onWrite func(node uint32)
	// onFork is the same for the next fork that a node applies.
	onFork func(node uint32)

	counts map[string]int
	trace  hash.Hash64
	log    io.Writer
	// verbose adds every request and its reply to the log.
	verbose bool

	// messages counts those that servers have received. A short scenario bounds them, or a storm would take hours to play out.
	messages, maxMessages int
	// vouched is set once an operator has vouched for a disk.
	vouched bool
}

// zoneOf puts nodes and clients in two zones or in none, so that leaders meet polls that are near, far and neither.
func zoneOf(id uint32) string { return []string{"a", "b", "a", "b", ""}[id%5] }

func newCluster(w *virtual.World, s shape, log io.Writer) *cluster {
	c := &cluster{
		World: w, shape: s, log: log, trace: fnv.New64a(), counts: map[string]int{},
		servers: map[uint32]*server{}, clients: map[uint32]*client{}, groups: map[uint32]*group{},
		deaf: map[uint32]bool{}, down: map[uint32]bool{},
		keys: newKeys(), streams: newStreams(), jobs: newJobs(), runs: newRuns(),
	}
	init := &api.Init{Partitions: uint32(s.partitions), Replicas: uint32(s.replicas)}
	for _, id := range idsFrom(1, maxServers) {
		w.Node(id).Drift = []time.Duration{-490, 490, 0}[id%3]
	}
	for id := range s.nodes {
		init.Addrs = append(init.Addrs, fmt.Sprint("node:", id+1))
	}
	var err *api.Error
	// Lone replicas are spread in any format here, as they are during a move or after a recovery.
	c.layout, err = directory.PlanIn(format.Oldest, init)
	c.require(err == nil, protocol, "plan the cluster: %v", err)
	c.layout.Format = cmp.Or(s.olderFormat, format.Newest)
	// The audit reads every key's changes from the first on, and a backlog behind a limit can outlast the default window.
	// This one is still shorter than a wrong clock's error, so changes that are dropped early would show.
	c.layout.Settings.WatchWindowMs = (50 * time.Minute).Milliseconds()
	for _, n := range c.layout.Nodes {
		n.Zone = zoneOf(n.Id)
	}
	c.layouts = []*api.Layout{c.layout}
	for _, id := range c.serverIDs() {
		c.require(saveLayout(c.Node(id).Disk(), c.layout) == nil, protocol, "save node %d's layout", id)
	}
	for _, p := range c.layout.DataPartitions() {
		c.groups[p.Id] = newGroup()
		c.routes = append(c.routes, c.findRoute(p, "a"), c.findRoute(p, "b"))
		for _, id := range p.Nodes {
			err := replica.Found(c.Node(id).Disk(), folderOf(p.Id), id, p.Nodes, c.layout.Format)
			c.require(err == nil, protocol, "found partition %d: %v", p.Id, err)
		}
	}
	c.note("%+v", s)
	c.start(c.serverIDs()...)
	return c
}

// newWorld has room for the largest cluster and its clients.
func newWorld(seed uint64) *virtual.World { return virtual.New(seed, auditorID) }

const (
	maxServers    = 7
	firstUserID   = maxServers + 1
	firstWorkerID = firstUserID + userNodes
	auditorID     = firstWorkerID + workerNodes
)

func idsFrom(first uint32, n int) (ids []uint32) {
	for i := range uint32(n) {
		ids = append(ids, first+i)
	}
	return ids
}

// serverIDs are those of the nodes that are in the cluster.
func (c *cluster) serverIDs() (ids []uint32) {
	for _, node := range c.layout.Nodes {
		ids = append(ids, node.Id)
	}
	return ids
}

func (c *cluster) findRoute(p *api.Partition, prefix string) string {
	for n := 0; ; n++ {
		if route := fmt.Sprint(prefix, n); c.layout.Owner(api.RouteSlot(namespace, route)) == p {
			return route
		}
	}
}

// start starts those of the servers that are down.
func (c *cluster) start(ids ...uint32) {
	for _, id := range ids {
		if c.Node(id).Process() == nil && !c.down[id] {
			c.note("start %d", id)
			c.Node(id).Start(func(p *virtual.Process) virtual.Program { return newServer(c, id, p) })
		}
	}
}

func (c *cluster) stopAll() {
	for _, id := range idsFrom(1, auditorID) {
		c.Node(id).PowerCut()
	}
}

func (c *cluster) next() uint64 {
	c.serial++
	return c.serial
}

// token is a payload that no other write has.
func (c *cluster) token(kind string) string { return fmt.Sprint(kind, "-", c.next()) }

func pick[T any](c *cluster, among []T) T { return among[c.Rand.IntN(len(among))] }

// upTo draws a duration, as often from the first hundredth or tenth of the range as from all of it.
func (c *cluster) upTo(limit time.Duration) time.Duration {
	return c.Draw(virtual.Span{Max: limit / pick(c, []time.Duration{1, 10, 100})})
}

func (c *cluster) note(format string, args ...any) {
	fmt.Fprintf(c.log, "%12v %s\n", c.Now(), fmt.Sprintf(format, args...))
}
