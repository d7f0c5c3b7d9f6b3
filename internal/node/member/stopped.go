package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
)

const (
	// stoppedFor is how long a replica may be out before its node says so. Most are open again within seconds.
	stoppedFor = 30 * time.Second
	// lookForStopsEvery separates the node's own looks, so that its answer does not depend on how often it is asked.
	lookForStopsEvery = 2 * time.Second
)

// stops belongs to watchStops, but for leavesShort.
type stops struct {
	// since has, by partition, when each replica was first seen stopped, of those that have not taken part since.
	since       map[uint32]time.Time
	leavesShort atomic.Bool
}

// note gives the partitions whose replicas have been out for stoppedFor.
func (s *stops) note(own *api.NodeStatus, now time.Time) (lasting []uint32) {
	before := s.since
	s.since = map[uint32]time.Time{}
	for _, r := range own.Replicas {
		if since, known := before[r.Partition]; known && !r.TakesPart() {
			if s.since[r.Partition] = since; now.Sub(since) >= stoppedFor {
				lasting = append(lasting, r.Partition)
			}
		} else if isStopped(r) {
			s.since[r.Partition] = now
		}
	}
	return lasting
}

func isStopped(r *api.ReplicaStatus) bool { return r.Role == string(replica.RoleStopped) }

// LeavesAGroupShort tells whether a replica here has been out for long, so that its group can spare no other node. It is false unless
// that group has a leader, and a node on which nothing is stopped. So it is never true of all nodes, or of the last ones of a group.
func (m *Member) LeavesAGroupShort() bool { return m.stops.leavesShort.Load() }

func (m *Member) watchStops(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, lookForStopsEvery) {
		m.stops.leavesShort.Store(m.findsAGroupShort(ctx))
	}
}

func (m *Member) findsAGroupShort(ctx context.Context) bool {
	layout := m.Layout()
	lasting := m.stops.note(m.Status(ctx), m.cfg.Now())
	var hosts []uint32
	for _, id := range lasting {
		hosts = append(hosts, layout.Partition(id).Hosts()...)
	}
	statuses := m.AskSome(ctx, layout, hosts)
	return slices.ContainsFunc(lasting, func(partition uint32) bool {
		leads := func(r *api.ReplicaStatus) bool { return r.Partition == partition && r.Leads() }
		var led, relieved bool
		for _, id := range layout.Partition(partition).Hosts() {
			if other := statuses[id]; id != m.ID && other != nil && other.Error == "" {
				led = led || slices.ContainsFunc(other.Replicas, leads)
				relieved = relieved || !slices.ContainsFunc(other.Replicas, isStopped)
			}
		}
		return led && relieved
	})
}
