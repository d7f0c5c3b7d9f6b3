package member

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/peers"
	"keelson.dev/keelson/internal/wire/transport"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// tunnelsPath is followed by the id of the node that the tunnel should lead to.
	tunnelsPath    = "/keelson.node/tunnels/"
	TunnelsPattern = tunnelsPath + "{node}"

	// maxTunnels bounds those that lead through one node. Each holds two sockets and 64 KiB.
	maxTunnels = 1024
	// helpersOfEach is how many neighbors of each end are tried in one search for a detour.
	helpersOfEach = 3
	// namesProcessSince is the first format in which every node names its process.
	namesProcessSince = 10
)

// client reaches a node by one way. Whatever address it is then given must be that node's.
func (m *Member) client(node uint32, way detour.Way) peers.Client {
	client := m.cfg.Peers
	if way.Via == 0 {
		return client
	}
	client.Network = func(ctx context.Context, _, _ string) (net.Conn, error) {
		layout := m.Layout()
		conn, err := transport.Network(m.cfg.Peers.DialContext).
			Tunnel(ctx, way.InUse, layout.Addr(way.Via), fmt.Sprint(tunnelsPath, node), m.greeting(layout, way.Via))
		if err != nil { // It is not wrapped, since the third node's refusal must not pass for one by the target.
			return nil, fmt.Errorf("through node %d: %s", way.Via, err.Error())
		}
		return conn, nil
	}
	return client
}

// CallByAnyWay calls one node, through a third if need be. The call must be safe to repeat.
func (m *Member) CallByAnyWay(ctx context.Context, layout *api.Layout, node uint32, call func(context.Context, peers.Client) error) error {
	return m.detours.Try(ctx, node, func(ctx context.Context, way detour.Way) error {
		return call(ctx, m.client(node, way).Only(layout, node))
	})
}

// ByPresentWay is for a call that must not be repeated. Its connection ends with ctx.
func (m *Member) ByPresentWay(ctx context.Context, layout *api.Layout, node uint32) peers.Client {
	return m.client(node, detour.Way{Via: m.detours.Detours()[node], InUse: ctx}).Only(layout, node)
}

// ping is the detour table's Ping.
func (m *Member) ping(ctx context.Context, node uint32, way detour.Way) error {
	_, err := m.pingWith(ctx, m.client(node, way).HTTP(0), node, nil)
	return err
}

// whoIsAt names the process that answers at a node's address.
func (m *Member) whoIsAt(ctx context.Context, node uint32) (process string, _ error) {
	err := m.detours.Try(ctx, node, func(ctx context.Context, way detour.Way) (err error) {
		process, err = m.pingWith(ctx, m.client(node, way).HTTP(0), node, nil)
		return err
	})
	return process, err
}

// pingWith asks a question that a node answers without the help of any replica. Another server's answer is an error.
// The process has no name if it runs the build of format 9.
func (m *Member) pingWith(ctx context.Context, client *http.Client, node uint32, header http.Header) (process string, _ error) {
	answer, err := m.askLive(ctx, client, node, header)
	return answer.Get(processHeader), err
}

// askLive is pingWith, and gives all headers of the answer.
func (m *Member) askLive(ctx context.Context, client *http.Client, node uint32, header http.Header) (http.Header, error) {
	layout := m.Layout()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, trust.URL(layout.Addr(node))+"/livez", nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set(clusterHeader, layout.ClusterId)
	request.Header.Set(toHeader, fmt.Sprint(node))
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Header.Get(processHeader) == "" && layout.Format >= namesProcessSince {
		return nil, fmt.Errorf("what answers at %s is not node %d of this cluster", layout.Addr(node), node)
	}
	return response.Header, nil
}

// AnswerPing is given each request for /livez. It reports false if that is a ping for another node.
func (m *Member) AnswerPing(w http.ResponseWriter, r *http.Request) bool {
	cluster := r.Header.Get(clusterHeader)
	if cluster != "" && (cluster != m.Layout().ClusterId || parseID(r.Header.Get(toHeader)) != m.ID) {
		return false
	}
	if cluster != "" {
		w.Header().Set(processHeader, m.process)
		if m.reach.cannotDial.Load() {
			w.Header().Set(cannotDialHeader, "true")
		}
		if _, succeeded := m.processes.standing(parseID(r.Header.Get(fromHeader)), r.Header.Get(processHeader)); succeeded {
			w.Header().Set(succeededHeader, "true")
		}
	}
	m.noteCall(r)
	return true
}

// helpers draws nodes that share a group with either end. If those are few, as with one replica, it adds any others.
func (m *Member) helpers(node uint32) (helpers []uint32) {
	layout, detours := m.Layout(), m.detours.Detours()
	draw := func(ids []uint32) {
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		most := len(helpers) + helpersOfEach
		for _, id := range ids {
			if len(helpers) < most && id != m.ID && id != node && detours[id] == 0 && !slices.Contains(helpers, id) {
				helpers = append(helpers, id)
			}
		}
	}
	for _, end := range []uint32{node, m.ID} {
		var neighbors []uint32
		for _, p := range layout.PartitionsOn(end) {
			neighbors = append(neighbors, p.Hosts()...)
		}
		draw(neighbors)
	}
	draw(slices.Collect(maps.Values(detours))) // One that helps with another node may well help with this one.
	if len(helpers) < helpersOfEach {
		var others []uint32
		for _, n := range layout.Nodes {
			others = append(others, n.Id)
		}
		draw(others)
	}
	return helpers
}

type linkCheck struct{}

// WithLinkCheck has the statuses that are taken under a context do as api.CheckLinksHeader says.
func WithLinkCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, linkCheck{}, true)
}

func checksLinks(ctx context.Context) bool { return ctx.Value(linkCheck{}) != nil }

// unlinked pings the nodes that share a group with this one, and gives those that do not answer.
// Nothing else would show a cut between the followers of an idle group, since they do not call each other.
func (m *Member) unlinked(ctx context.Context) []uint32 {
	var nodes []uint32
	for _, p := range m.Layout().PartitionsOn(m.ID) {
		nodes = append(nodes, p.Hosts()...)
	}
	slices.Sort(nodes)
	return slices.Concat(peers.Survey(slices.Compact(nodes), func(node uint32) []uint32 {
		if node == m.ID || m.ping(ctx, node, detour.Way{}) == nil {
			return nil
		}
		return []uint32{node}
	})...)
}

// listDetours is for the node's status.
func (m *Member) listDetours(ctx context.Context) (list []*api.Detour) {
	detours := map[uint32]uint32{}
	if checksLinks(ctx) {
		for _, node := range m.unlinked(ctx) {
			detours[node] = 0
		}
	}
	maps.Copy(detours, m.detours.Detours())
	for _, node := range slices.Sorted(maps.Keys(detours)) {
		list = append(list, &api.Detour{To: node, Via: detours[node]})
	}
	return list
}

// Detours gives the third node for each node that this one cannot reach directly.
func (m *Member) Detours() map[uint32]uint32 { return m.detours.Detours() }

// ServeTunnel connects the node that asks to another node of the cluster. It must be mounted at TunnelsPattern.
func (m *Member) ServeTunnel(w http.ResponseWriter, r *http.Request) {
	if err := m.greet(r.Context(), r.Header); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	to := parseID(r.PathValue("node"))
	if to == parseID(r.Header.Get(fromHeader)) { // A node with lone voters may never dial a link.
		m.processes.meet(to, r.Header.Get(processHeader))
	}
	addr := m.Layout().Addr(to)
	if addr == "" {
		http.Error(w, "there is no such node", http.StatusNotFound)
		return
	}
	if m.tunnels.Add(1) > maxTunnels {
		m.tunnels.Add(-1)
		http.Error(w, "too many tunnels lead through this node", http.StatusServiceUnavailable)
		return
	}
	near, far := m.openTunnel(w, r, addr)
	go func() {
		defer m.tunnels.Add(-1)
		if near != nil {
			transport.Splice(m.life, near, far)
		}
	}()
}

// openTunnel answers the request, and gives nil if it fails. It dials without TLS, since the two ends do their own handshake.
func (m *Member) openTunnel(w http.ResponseWriter, r *http.Request, addr string) (near, far net.Conn) {
	ctx, cancel := context.WithTimeout(r.Context(), peers.AskTime)
	defer cancel()
	far, err := trust.Client{Network: m.cfg.Peers.Network}.DialContext(ctx, "tcp", addr)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return nil, nil
	}
	if near, err = transport.AcceptTunnel(w, r); err != nil {
		_ = far.Close()
		return nil, nil
	}
	return near, far
}
