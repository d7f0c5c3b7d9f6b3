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

// A dialer says who it is, and whom it expects.
const (
	clusterHeader  = "Keelson-Cluster"
	fromHeader     = "Keelson-From"
	fromAddrHeader = "Keelson-From-Addr"
	toHeader       = "Keelson-To"
)

func (m *member) dial(ctx context.Context, node, partition uint32, purpose string) (*transport.Conn, error) {
	layout := m.layout.Load()
	return m.node.cfg.Dial.Dial(ctx, layout.Addr(node), fmt.Sprintf("%s%d/%s", LinksPath, partition, purpose), http.Header{
		clusterHeader:  {layout.ClusterId},
		fromHeader:     {fmt.Sprint(m.id)},
		fromAddrHeader: {m.node.Addr()},
		toHeader:       {fmt.Sprint(node)},
	})
}

func (m *member) dialLink(ctx context.Context, node uint32, to gateway.Target) (link *transport.Conn, err error) {
	switch {
	case node == m.id:
		<-m.started
		err = m.replicas[to.Partition].Link(ctx, to.Follower, func() (far *transport.Conn, _ error) {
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
		n.mu.Lock()
		n.empty.caller = r.Header.Get(fromAddrHeader)
		n.mu.Unlock()
		http.Error(w, errEmpty.Message, http.StatusServiceUnavailable)
		return
	}
	if own := m.layout.Load().ClusterId; r.Header.Get(clusterHeader) != own || parseID(r.Header.Get(toHeader)) != m.id {
		http.Error(w, fmt.Sprintf("this is node %d of cluster %s, not node %.20s of cluster %.40s",
			m.id, own, r.Header.Get(toHeader), r.Header.Get(clusterHeader)), http.StatusForbidden)
		return
	}
	hosted := m.replicas[parseID(r.PathValue("partition"))]
	answered := false
	accept := func() (*transport.Conn, error) {
		answered = true
		return transport.Accept(w, r)
	}
	var err error
	switch purpose := r.PathValue("purpose"); {
	case hosted == nil:
		err = errors.New("this node has no replica of that partition")
	case purpose == peerLink:
		err = hosted.ServePeer(parseID(r.Header.Get(fromHeader)), accept)
	default:
		err = hosted.Link(r.Context(), purpose == followerLink, accept)
	}
	if err != nil && !answered {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// parseID gives an id that nothing has, if s is not a number.
func parseID(s string) uint32 {
	id, err := strconv.ParseUint(s, 10, 32)
	if err != nil {
		return 1<<32 - 1
	}
	return uint32(id)
}
