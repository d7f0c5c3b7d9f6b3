package member

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/peers"
)

// OperatorClock carries the time in an operator's request forward on this machine's monotonic clock.
type OperatorClock struct {
	sentMs  int64
	arrived time.Time
}

// NewOperatorClock must be called as soon as the request has arrived.
func NewOperatorClock(sentMs int64) (OperatorClock, error) {
	if sentMs <= 0 {
		return OperatorClock{}, api.Errorf(api.Code_CODE_INVALID, "operatorTimeMs is required, to check the clocks by which versions and tokens leap: "+
			"send the present time in Unix milliseconds, or use a `keelson` command that is as new as this node")
	}
	return OperatorClock{sentMs, time.Now()}, nil
}

// NowMs is what the operator's clock shows.
func (c OperatorClock) NowMs() int64 { return c.sentMs + time.Since(c.arrived).Milliseconds() }

// AwaitLeaps returns once some replicas may leap, or refuses one's clock. The partitions are listed by their nodes.
func (m *Member) AwaitLeaps(ctx context.Context, operator OperatorClock, layout *api.Layout, partitions map[uint32][]uint32) (waited bool, err error) {
	type verdict struct {
		wait    time.Duration
		refusal *api.Error
	}
	var longest time.Duration
	nodes := slices.DeleteFunc(slices.Clone(layout.Nodes), func(n *api.Node) bool { return len(partitions[n.Id]) == 0 })
	for _, v := range peers.Survey(nodes, func(node *api.Node) (v verdict) {
		v.wait, v.refusal = m.waitToLeap(ctx, operator, layout, node, partitions[node.Id])
		return v
	}) {
		if v.refusal != nil {
			return false, v.refusal
		}
		longest = max(longest, v.wait)
	}
	if longest > 0 && !receive(ctx, time.After(longest)) {
		return true, errOutOfTime
	}
	return longest > 0, nil
}

func (m *Member) waitToLeap(ctx context.Context, operator OperatorClock, layout *api.Layout, node *api.Node, partitions []uint32) (time.Duration, *api.Error) {
	var reachedMs int64
	reading, err := placement.ReadClock(func() (placement.ClockReading, *api.Error) {
		reading := placement.ClockReading{AskedMs: operator.NowMs()}
		status := m.Ask(ctx, node)
		reading.AnsweredMs, reachedMs = operator.NowMs(), -1
		for _, id := range partitions {
			h := placement.Statuses{node.Id: status}.Replica(node.Id, id).GetHolding()
			if h == nil {
				return reading, api.Errorf(api.Code_CODE_UNAVAILABLE, "the replica of partition %d on node %d has ceased to answer: try again", id, node.Id)
			}
			if ms := placement.ReachedMs(layout, id, h); ms > reachedMs {
				reachedMs, reading.ShownMs = ms, h.ClockMs
				reading.Name = fmt.Sprintf("the clock of partition %d on node %d", id, node.Id)
			}
		}
		return reading, nil
	})
	if err != nil {
		return 0, err
	}
	return reading.WaitToLeap(operator.sentMs, reachedMs)
}
