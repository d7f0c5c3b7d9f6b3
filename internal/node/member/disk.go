package member

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/folder"
	"keelson.dev/keelson/internal/node/peers"
)

const (
	// probeAgain separates two probes of a disk that has failed, or is suspected.
	probeAgain = time.Second
	// hungTime is how long a probe may take before the disk counts as failed.
	hungTime = 5 * peers.AskTime
)

// diskProbe finds out whether the disk can be written. The replicas cannot say: one may stop for other reasons, and
// a node whose replicas have been replaced has none. A node that has no reason for suspicion writes no probe.
type diskProbe struct {
	wanted chan struct{}
	// failure is that of the last probe, and began is nil unless one is running.
	failure atomic.Pointer[string]
	began   atomic.Pointer[time.Time]
}

// suspectDisk asks for a probe if the node's status is cause for one.
func (m *Member) suspectDisk(layout *api.Layout, status *api.NodeStatus) {
	lost := slices.ContainsFunc(layout.Nodes, func(n *api.Node) bool { return n.Id == m.ID && n.Lost })
	// The layout is saved before a replica is started, so a failed disk may leave no replica to have a problem.
	missing := slices.ContainsFunc(layout.PartitionsOn(m.ID), func(p *api.Partition) bool { return m.Replicas.Get(p.Id) == nil })
	if lost || missing || slices.ContainsFunc(status.Replicas, func(r *api.ReplicaStatus) bool { return r.Problem != "" }) {
		signal(m.disk.wanted)
	}
}

// DiskFailure gives the result of the last probe, which is empty if the disk works.
func (m *Member) DiskFailure() string {
	if began := m.disk.began.Load(); began != nil && time.Since(*began) > hungTime {
		return "its disk has failed: a small write has not ended in " + hungTime.String()
	}
	if failure := m.disk.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// probeDisk probes when it is asked to, and then again and again until the disk works.
func (m *Member) probeDisk(ctx context.Context) {
	for d := &m.disk; receive(ctx, d.wanted); {
		began := time.Now()
		d.began.Store(&began)
		switch err := m.cfg.Folder.Probe(); {
		// A process that is short of file handles or of memory has learned nothing about its disk.
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM):
		// A full disk needs room and not a replacement. Moving its replicas could fill the next one.
		case err != nil && !folder.IsFull(err):
			d.failure.Store(new("its disk has failed: " + err.Error()))
		case time.Since(began) > hungTime:
			d.failure.Store(new("its disk has failed: a small write took over " + hungTime.String()))
		default:
			d.failure.Store(nil)
		}
		d.began.Store(nil)
		if d.failure.Load() != nil {
			signal(d.wanted)
		}
		receive(ctx, time.After(probeAgain))
	}
}
