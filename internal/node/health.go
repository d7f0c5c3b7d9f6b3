package node

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/metrics"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// probeTime is how long a probe waits for the node to catch up. Kubernetes gives one a second.
	probeTime = 800 * time.Millisecond
	// lookTime is how long the node goes on looking after that, since distant leaders take longer to ask.
	lookTime = 10 * time.Second
)

var build = sync.OnceValue(func() *api.Build {
	version, commit := format.Build()
	return &api.Build{Version: version, Commit: commit, NewestFormat: format.Newest}
})

// describe is the part of its status that even an empty node has.
func (n *Node) describe() *api.NodeStatus {
	status := &api.NodeStatus{Node: &api.Node{Addr: n.Addr(), Zone: n.cfg.Zone}, Stopping: n.stopping.Load(), Build: build()}
	if n.cfg.Certs != nil {
		status.Key = trust.KeyOf(n.cfg.Certs.Own())
	}
	return status
}

func (n *Node) status(ctx context.Context) *api.NodeStatus {
	if m := n.member.Load(); m != nil {
		return m.Status(ctx)
	}
	return n.describe()
}

// readiness is whether a rolling restart may go on to the next node: this one is a member, is not
// stopping, and has caught up since it started.
//
// Having caught up is never taken back. If it were, a partition that loses its majority would take
// its last node out of a load balancer, though that still serves all the other partitions.
// But a node is not ready while it leaves a group short, since readiness is all that a disruption budget counts.
type readiness struct {
	caughtUp atomic.Bool
	// looking has all probes share the questions to other nodes, since anybody may probe.
	looking singleflight.Group
}

func (n *Node) ready() bool {
	m, r := n.member.Load(), &n.readiness
	if m == nil || n.stopping.Load() || m.Halted() != "" || m.LeavesAGroupShort() {
		return false
	}
	if r.caughtUp.Load() {
		return true
	}
	looked := r.looking.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(n.ctx, lookTime)
		defer cancel()
		err := m.AwaitCaughtUp(ctx)
		r.caughtUp.CompareAndSwap(false, err == nil)
		return nil, err
	})
	select {
	case <-looked:
	case <-time.After(probeTime):
	}
	return r.caughtUp.Load()
}

// serveReady tells strangers nothing but yes or no. `keelson cluster status` says why.
func (n *Node) serveReady(w http.ResponseWriter, r *http.Request) {
	if n.ready() {
		n.serveLive(w, r)
	} else {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
	}
}

// serveLive asks nothing of the replicas. One that fails is opened again without a restart, and
// a restart would mend neither a lost majority nor a slow disk.
func (n *Node) serveLive(w http.ResponseWriter, r *http.Request) {
	if m := n.member.Load(); m != nil {
		if !m.AnswerPing(w, r) {
			http.Error(w, "this is another node", http.StatusMisdirectedRequest)
			return
		}
		if m.Halted() != "" {
			w.Header().Set(api.HaltedHeader, "true")
		}
	}
	w.Header().Set(api.ClockHeader, strconv.FormatInt(n.cfg.Now().UnixMicro(), 10))
	_, _ = io.WriteString(w, "ok\n") // fails only if the caller has gone
}

// measure reads all replicas at once, so that one which is stuck costs no other its figures.
func (n *Node) measure(ctx context.Context) *metrics.Node {
	reading := &metrics.Node{Layout: n.Layout(), Clients: n.lobby.Usage(), Refusals: &n.refusals}
	var all sync.WaitGroup
	if m := n.member.Load(); m != nil {
		replicas := m.Replicas.All()
		reading.ID, reading.Replicas = m.ID, make([]hosting.Vitals, len(replicas))
		reading.Diverged, reading.Detours = m.Divergence() != "", m.Detours()
		reading.DiskFailed = m.DiskFailure() != ""
		reading.SharedSyncs, reading.Stores = m.Replicas.SharedSyncs(), m.Replicas.StoreCounters()
		reading.Catalogs, reading.Filters = m.Replicas.Catalogs(), m.Replicas.Filters()
		for i, hosted := range replicas {
			all.Go(func() { reading.Replicas[i] = hosted.Vitals(ctx) })
		}
	}
	reading.Ready = n.ready()
	if usage, err := n.cfg.FS.GetDiskUsage(n.cfg.Dir); err == nil {
		reading.Disk = &usage
	}
	if n.cfg.DroppedLogLines != nil {
		reading.DroppedLogLines = n.cfg.DroppedLogLines()
	}
	if n.cfg.Certs != nil {
		reading.CertificateExpiry = n.cfg.Certs.Expiry()
	}
	all.Wait()
	return reading
}
