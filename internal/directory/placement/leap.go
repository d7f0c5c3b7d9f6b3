package placement

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// After a recovery, a vouch or a restore, versions and tokens leap to a mark that rises with the time. Two histories that know nothing
// of each other are ordered only by that, so no leap may go beyond the time. The operator's clock is the second opinion.

// clockToleranceMs is how far a clock that makes a leap may be from the operator's.
const clockToleranceMs = 1000

// ClockReading is what a clock showed between two readings of the operator's.
type ClockReading struct {
	// Name is the clock's in an error.
	Name                         string
	ShownMs, AskedMs, AnsweredMs int64
}

// ReadClock takes a reading again, a few times at most, if a stall has made it too slow to judge.
func ReadClock(read func() (ClockReading, *api.Error)) (c ClockReading, err *api.Error) {
	for range 5 {
		if c, err = read(); err != nil || !c.tookTooLong() {
			break
		}
	}
	return c, err
}

func (c ClockReading) tookTooLong() bool {
	return c.ShownMs > c.AskedMs+clockToleranceMs && c.ShownMs <= c.AnsweredMs+clockToleranceMs
}

// WaitToLeap tells how long after the reading the clock may make a leap that the operator ordered at orderedMs,
// past numbers that are known to be from no later than reachedMs. It refuses a wrong clock, and a wait of more than a moment.
func (c ClockReading) WaitToLeap(orderedMs, reachedMs int64) (time.Duration, *api.Error) {
	switch {
	case c.ShownMs < c.AskedMs-clockToleranceMs || c.ShownMs > c.AnsweredMs+clockToleranceMs:
		return 0, api.Errorf(api.Code_CODE_CONFLICT, "%s shows %s, and yours %s. Versions and tokens leap by the clock, so the two may differ by "+
			"at most %d ms: set the wrong one right, and try again. If both are right, the request was that long on its way: "+
			"send it from a machine nearer to the nodes", c.Name, showTime(c.ShownMs), showTime(c.AnsweredMs), clockToleranceMs)
	case c.tookTooLong():
		return 0, api.Errorf(api.Code_CODE_UNAVAILABLE, "reading %s took %d ms, which is too long to tell whether it is fast: try again",
			c.Name, c.AnsweredMs-c.AskedMs)
	case reachedMs > c.ShownMs+2*clockToleranceMs:
		return 0, api.Errorf(api.Code_CODE_CONFLICT, "versions and tokens of the time up to %s may have been given out, and %s shows only %s. If that is right, "+
			"clocks have been fast: wait until then, and at least for as long as they were ahead, and try again", showTime(reachedMs), c.Name, showTime(c.ShownMs))
	}
	// A history that has left no trace ended before the order, but its clock may have been fast by the tolerance.
	return time.Duration(max(max(orderedMs+clockToleranceMs, reachedMs)+1-c.ShownMs, 0)) * time.Millisecond, nil
}

// ReachedMs is the latest time whose numbers a partition may have given out, as far as the layout and one copy know.
func ReachedMs(layout *api.Layout, partition uint32, h *api.Holding) int64 {
	return max(layout.RestoredMs, layout.Partition(partition).GetLeaptMs(), h.TimeMs, h.Tail.GetTimeMs(), state.MarkReachesMs(h.Counter, h.ClockMs))
}

// MayLeap lists, by their nodes, the replicas whose clocks count in a vouch for some partitions: all of each group in which one is unproven.
func (statuses Statuses) MayLeap(layout *api.Layout, partitions []uint32) map[uint32][]uint32 {
	byNode := map[uint32][]uint32{}
	for _, id := range partitions {
		if !slices.ContainsFunc(layout.Nodes, func(n *api.Node) bool {
			r := statuses.Replica(n.Id, id)
			return r.GetRole() == "unproven" || len(r.GetHolding().GetVoters()) == 1 // A lone voter may have gone on unproven.
		}) {
			continue
		}
		for _, n := range layout.Nodes {
			if statuses.Replica(n.Id, id).GetHolding() != nil {
				byNode[n.Id] = append(byNode[n.Id], id)
			}
		}
	}
	return byNode
}

// Replica is nil if the node is silent or has none.
func (statuses Statuses) Replica(id, partition uint32) *api.ReplicaStatus {
	return (&node{status: statuses[id]}).replica(partition)
}

func showTime(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }
