package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/transport"
)

// Each connection between two nodes is for one partition, and has one of three purposes. So
// back-pressure, failure and the loss of leadership each touch only the traffic that they concern.
const (
	// LinksPath is followed by "PARTITION/PURPOSE".
	LinksPath = "/keelson.node/links/"

	peerLink     = "peer"
	leaderLink   = "leader"
	followerLink = "follower"
)

// A dialer says who it is, whom it expects, and the version of its layout.
const (
	clusterHeader  = "Keelson-Cluster"
	fromHeader     = "Keelson-From"
	fromAddrHeader = "Keelson-From-Addr"
	toHeader       = "Keelson-To"
	layoutHeader   = "Keelson-Layout"
)

var (
	errNoReplica        = errors.New("this node has no replica of that partition")
	errMissedRevocation = errors.New("the caller has yet to hear that a token was revoked")
)

func (m *member) dial(ctx context.Context, node, partition uint32, purpose string) (*transport.Conn, error) {
	layout := m.layout.Load()
	addr := layout.Addr(node)
	if addr == "" {
		return nil, fmt.Errorf("node %d is not in version %d of the layout", node, layout.Version)
	}
	return m.node.peers.Dial(ctx, addr, fmt.Sprintf("%s%d/%s", LinksPath, partition, purpose), http.Header{
		clusterHeader:  {layout.ClusterId},
		fromHeader:     {fmt.Sprint(m.id)},
		fromAddrHeader: {m.node.Addr()},
		toHeader:       {fmt.Sprint(node)},
		layoutHeader:   {fmt.Sprint(layout.Version)},
	})
}

func (m *member) dialLink(ctx context.Context, node uint32, to gateway.Target) (link *transport.Conn, err error) {
	switch {
	case node == m.id:
		hosted := m.replicas.get(to.Partition)
		if hosted == nil {
			return nil, errNoReplica
		}
		err = m.link(ctx, hosted, to.Follower, func() (far *transport.Conn, _ error) {
			link, far = transport.Pipe()
			return far, nil
		})
		return link, err
	case to.Follower:
		return m.dial(ctx, node, to.Partition, followerLink)
	}
	return m.dial(ctx, node, to.Partition, leaderLink)
}

func (n *Node) serveLink(w http.ResponseWriter, r *http.Request) {
	m := n.member.Load()
	if m == nil {
		n.calledBy(r.Header.Get(fromAddrHeader))
		http.Error(w, errEmpty.Message, http.StatusServiceUnavailable)
		return
	}
	if err := m.greet(r.Header); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	hosted := m.replicas.get(parseID(r.PathValue("partition")))
	answered := false
	accept := func() (*transport.Conn, error) {
		answered = true
		return transport.Accept(w, r)
	}
	var err error
	switch purpose := r.PathValue("purpose"); {
	case hosted == nil:
		err = errNoReplica
	case purpose == peerLink:
		err = hosted.ServePeer(parseID(r.Header.Get(fromHeader)), accept)
	case versionOf(r.Header) < m.layout.Load().Revoked:
		err = errMissedRevocation
	default:
		err = m.link(r.Context(), hosted, purpose == followerLink, accept)
	}
	if err != nil && !answered {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// greet checks a dialer. If one of the two has the older layout, it will soon have the newer.
func (m *member) greet(dialer http.Header) error {
	layout, from := m.layout.Load(), parseID(dialer.Get(fromHeader))
	ours := dialer.Get(clusterHeader) == layout.ClusterId
	if version := versionOf(dialer); ours && version != 0 {
		m.gossip.Heard(dialer.Get(fromAddrHeader), version)
	}
	switch {
	case !ours || parseID(dialer.Get(toHeader)) != m.id:
		return fmt.Errorf("this is node %d of cluster %s, not node %.20s of cluster %.40s",
			m.id, layout.ClusterId, dialer.Get(toHeader), dialer.Get(clusterHeader))
	case layout.Removed(from):
		return fmt.Errorf("node %d has been removed from the cluster", from)
	}
	return nil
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
