package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/wire/transport"
)

// Two nodes have one connection for the small messages of all their partitions (package mesh). Any other is for one partition
// and one purpose, so that back-pressure, bulk and the loss of leadership each touch only the traffic that they concern.
const (
	// LinksPath is followed by "PARTITION/PURPOSE".
	LinksPath    = "/keelson.node/links/"
	LinksPattern = LinksPath + "{partition}/{purpose}"

	nodeLink     = "node" // whose partition is ignored
	peerLink     = "peer"
	laneLink     = "lane"
	leaderLink   = "leader"
	followerLink = "follower"
)

// A dialer says who it is, whom it expects, and which layout it has.
const (
	clusterHeader  = api.ClusterHeader
	fromHeader     = "Keelson-From"
	fromAddrHeader = "Keelson-From-Addr"
	toHeader       = "Keelson-To"
	layoutHeader   = "Keelson-Layout"
	timelineHeader = "Keelson-Timeline"
	// processHeader is also in the answer to a ping.
	processHeader = "Keelson-Process"
	// succeededHeader is in the answer to a ping by a process that has had a successor.
	succeededHeader = "Keelson-Succeeded"
)

var (
	errNoReplica        = errors.New("this node has no replica of that partition")
	errMissedRevocation = errors.New("the caller has yet to hear that a token was revoked")
)

func (m *Member) dial(ctx context.Context, node uint32, way detour.Way, partition uint32, purpose string) (*transport.Conn, error) {
	layout := m.Layout()
	addr := layout.Addr(node)
	if addr == "" {
		return nil, fmt.Errorf("node %d is not in version %d of the layout", node, layout.Version)
	}
	return m.client(node, way).Dial(ctx, addr, fmt.Sprintf("%s%d/%s", LinksPath, partition, purpose), m.greeting(layout, node))
}

// greeting is what greet checks at the node that is dialed.
func (m *Member) greeting(layout *api.Layout, node uint32) http.Header {
	return http.Header{
		clusterHeader:  {layout.ClusterId},
		fromHeader:     {fmt.Sprint(m.ID)},
		fromAddrHeader: {m.cfg.Addr},
		toHeader:       {fmt.Sprint(node)},
		layoutHeader:   {fmt.Sprint(layout.Version)},
		timelineHeader: {fmt.Sprint(layout.Timeline)},
		processHeader:  {m.process},
		secretHeader:   {m.reach.secrets.toTell(node)},
	}
}

func (m *Member) dialPeer(ctx context.Context, node, partition uint32) (*transport.Conn, error) {
	return m.dialForRaft(ctx, node, partition, peerLink)
}

// dialLane takes no detour, since a follower does without rows.
func (m *Member) dialLane(ctx context.Context, node, partition uint32) (*transport.Conn, error) {
	return m.dial(ctx, node, detour.Way{}, partition, laneLink)
}

func (m *Member) dialNode(ctx context.Context, node uint32) (*transport.Conn, error) {
	return m.dialForRaft(ctx, node, 0, nodeLink)
}

// dialForRaft takes no detour, since Raft does without a link that is cut. It only has the link checked, so that the status names it
// and the controller can move the lead. But a replica whose disk is unproven may need a report from each of its peers.
func (m *Member) dialForRaft(ctx context.Context, node, partition uint32, purpose string) (*transport.Conn, error) {
	if m.detours.Detours()[node] != 0 && m.sharesUnproven(ctx, node) {
		return m.dialByAnyWay(ctx, node, partition, purpose)
	}
	conn, err := m.dial(ctx, node, detour.Way{}, partition, purpose)
	if refusal := new(*transport.Refusal); err != nil && !errors.As(err, refusal) && !errors.Is(err, context.Canceled) {
		m.detours.Check(node)
	}
	return conn, err
}

func (m *Member) dialByAnyWay(ctx context.Context, node, partition uint32, purpose string) (conn *transport.Conn, _ error) {
	err := m.detours.Try(ctx, node, func(ctx context.Context, way detour.Way) (err error) {
		conn, err = m.dial(ctx, node, way, partition, purpose)
		return err
	})
	return conn, err
}

// sharesUnproven is true if a replica here is unproven, and has a peer on that node.
func (m *Member) sharesUnproven(ctx context.Context, node uint32) bool {
	return slices.ContainsFunc(m.Layout().PartitionsOn(node), func(p *api.Partition) bool {
		hosted := m.Replicas.Get(p.Id)
		return hosted != nil && hosted.Status(ctx).Role == string(replica.RoleUnproven)
	})
}

// dialLink is the gateway's Dial.
func (m *Member) dialLink(ctx context.Context, node uint32, to gateway.Target) (gateway.Link, error) {
	if node == m.ID {
		return m.linkLocally(ctx, to)
	}
	purpose := leaderLink
	if to.Follower {
		purpose = followerLink
	}
	conn, err := m.dialByAnyWay(ctx, node, to.Partition, purpose)
	if err != nil {
		return nil, err
	}
	return gateway.Remote(conn), nil
}

func (m *Member) linkLocally(ctx context.Context, to gateway.Target) (gateway.Link, error) {
	hosted := m.Replicas.Get(to.Partition)
	if hosted == nil {
		return nil, errNoReplica
	}
	link := m.Gateway.NewLocal()
	if err := m.link(ctx, hosted, to, func() (gateway.ReplicaEnd, error) { return link, nil }); err != nil {
		return nil, err
	}
	return link, nil
}

// link is hosted.Link, once the node has been introduced.
func (m *Member) link(ctx context.Context, hosted *hosting.Hosted, to gateway.Target, accept func() (gateway.ReplicaEnd, error)) error {
	select {
	case <-m.introduced:
		return hosted.Link(ctx, to, func() (gateway.ReplicaEnd, error) {
			if why := m.Halted(); why != "" { // the replica may have yet to be stopped
				return nil, errors.New(why)
			}
			return accept()
		})
	case <-ctx.Done():
		return ctx.Err()
	}
}

// DialerAddr is the address of the node that asks for a link.
func DialerAddr(r *http.Request) string { return r.Header.Get(fromAddrHeader) }

// ServeLink answers another node's dial. It must be mounted at LinksPattern.
func (m *Member) ServeLink(w http.ResponseWriter, r *http.Request) {
	if err := m.greet(r.Context(), r.Header); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	from, purpose := parseID(r.Header.Get(fromHeader)), r.PathValue("purpose")
	dialer, ok := m.processes.admit(from, r.Header.Get(processHeader), purpose == nodeLink || purpose == peerLink)
	if !ok {
		http.Error(w, fmt.Sprintf("another process has taken the place of node %d, and answers at its address", from), http.StatusForbidden)
		return
	}
	m.reach.secrets.hear(from, r.Header.Get(secretHeader))
	hosted := m.Replicas.Get(parseID(r.PathValue("partition")))
	answered, upgrade := false, transport.Accept
	if purpose == nodeLink {
		upgrade = transport.AcceptAsEqual
	}
	accept := func() (*transport.Conn, error) {
		answered = true
		conn, err := upgrade(w, r)
		if err == nil {
			m.processes.own(from, dialer, conn)
		}
		return conn, err
	}
	var err error
	switch {
	case purpose == nodeLink:
		if conn, err := accept(); err == nil {
			m.mesh.Serve(from, conn)
		}
	case hosted == nil:
		err = errNoReplica
	case purpose == peerLink:
		err = hosted.ServePeer(from, accept)
	case purpose == laneLink:
		err = hosted.ServeLane(from, accept)
	default:
		err = m.link(r.Context(), hosted, gateway.Target{Follower: purpose == followerLink}, func() (gateway.ReplicaEnd, error) {
			if versionOf(r.Header) < m.Layout().Revoked { // judged only now, since the link may have waited
				return nil, errMissedRevocation
			}
			conn, err := accept()
			if err != nil {
				return nil, err
			}
			conn.Share(&m.Gateway.Spares)
			return gateway.Accepted(conn), nil
		})
	}
	if err != nil && !answered {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// greet checks a dialer. If one of the two has the older layout, it will soon have the newer.
func (m *Member) greet(ctx context.Context, dialer http.Header) error {
	layout, from, addr := m.Layout(), parseID(dialer.Get(fromHeader)), dialer.Get(fromAddrHeader)
	ours := dialer.Get(clusterHeader) == layout.ClusterId
	timeline, _ := strconv.ParseUint(dialer.Get(timelineHeader), 10, 64) // 0 is that of the first layout
	version := versionOf(dialer)
	if ours && version != 0 {
		m.Gossip.Heard(addr, timeline, version)
	}
	switch {
	case !ours || parseID(dialer.Get(toHeader)) != m.ID:
		return fmt.Errorf("this is node %d of cluster %s, not node %.20s of cluster %.40s",
			m.ID, layout.ClusterId, dialer.Get(toHeader), dialer.Get(clusterHeader))
	case layout.Removed(from):
		return fmt.Errorf("node %d has been removed from the cluster", from)
	case m.hasDiverged(addr, timeline, version) || !m.sharesHistory(ctx, timeline, version):
		return fmt.Errorf("the layout of node %d is not known to be of the same history as that of node %d", from, m.ID)
	}
	return nil
}

// sharesHistory tells whether a dialer's layout is an ancestor or a descendant of the node's own. Only gossip can
// show that of one from an unknown timeline, so it waits a moment for that.
func (m *Member) sharesHistory(ctx context.Context, timeline, version uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	return m.awaitLayout(ctx, func(own *api.Layout) bool { return own.Timeline == timeline || own.Includes(timeline, version) })
}

// versionOf is that of a dialer's layout, or 0 if it names none.
func versionOf(dialer http.Header) uint64 {
	version, _ := strconv.ParseUint(dialer.Get(layoutHeader), 10, 64)
	return version
}

// noID is an id that nothing has.
const noID = 1<<32 - 1

// parseID gives noID if s is not a number.
func parseID(s string) uint32 {
	id, err := strconv.ParseUint(s, 10, 32)
	if err != nil {
		return noID
	}
	return uint32(id)
}
