package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/peers"
)

// recalledHeader marks the vouches that VouchAll passes on. It has asked about later leaders, and checked the clocks, once for all of them.
const recalledHeader = "Keelson-Recalled"

// vouchTime bounds the vouch for one replica. That for the directory syncs several times before it answers.
const vouchTime = 5 * peers.AskTime

func (s clusterService) Vouch(ctx context.Context, vouch *api.Vouch) (*api.Empty, error) {
	operator, noClock := member.NewOperatorClock(vouch.OperatorTimeMs)
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	if err := s.requireCurrentCaller(ctx, api.Code_CODE_DENIED); err != nil {
		return nil, err
	}
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && call.RequestHeader().Get(recalledHeader) != "" && vouch.Partition != nil {
		return &api.Empty{}, m.VouchUnchecked(ctx, *vouch.Partition)
	}
	if noClock != nil {
		return nil, noClock
	}
	return &api.Empty{}, m.Vouch(ctx, vouch.Partition, vouch.Salvage, operator)
}

// VouchAll can be repeated if it breaks off, since a group is part of the standstill until it has a leader.
// It leaves out the groups that have silent homes, and fails if there are no others.
func (s clusterService) VouchAll(ctx context.Context, wish *api.VouchAll) (*api.Standstill, error) {
	operator, noClock := member.NewOperatorClock(wish.OperatorTimeMs)
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.requireCurrentCaller(ctx, api.Code_CODE_DENIED), noClock); err != nil {
		return nil, err
	}
	layout, findings, err := askUnderNewest(ctx, m, true)
	if err != nil {
		return nil, err
	}
	standstill := findings.Standstill(layout)
	if standstill == nil {
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "no group waits only for silent nodes: see `keelson cluster status`")
	}
	for _, id := range standstill.Silent {
		if !slices.Contains(wish.Without, id) {
			return nil, api.Errorf(api.Code_CODE_CONFLICT, "groups also wait for node %d: bring it back, or name it too", id)
		}
	}
	type replica struct{ partition, node uint32 }
	var waiting []replica
	var partitions []uint32
	for _, g := range standstill.Groups {
		if len(g.SilentHomes) > 0 {
			continue
		}
		partitions = append(partitions, g.Partition)
		for _, id := range g.Waiting {
			waiting = append(waiting, replica{g.Partition, id})
		}
	}
	if g := standstill.Groups[0]; len(partitions) == 0 {
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "no group can go on yet: %s", placement.AwaitsHomes(g.Partition, g.SilentHomes))
	}
	if _, err := m.AwaitLeaps(ctx, operator, layout, findings.Statuses.MayLeap(layout, partitions)); err != nil {
		return nil, err
	}
	s.Logger.Warn("an operator has vouched for every replica that waits", "replicas", len(waiting), "without", standstill.Silent)
	failures := peers.Survey(waiting, func(r replica) error {
		ctx, cancel := context.WithTimeout(ctx, vouchTime)
		defer cancel()
		err := m.CallByAnyWay(ctx, layout, r.node, func(ctx context.Context, client peers.Client) error {
			ctx, call := connect.NewClientContext(ctx)
			call.RequestHeader().Set(recalledHeader, "true")
			_, err := client.Cluster(layout.Addr(r.node)).Vouch(ctx, &api.Vouch{Partition: &r.partition})
			return err
		})
		if err != nil {
			return fmt.Errorf("partition %d on node %d: %w", r.partition, r.node, peers.WithoutCode(err))
		}
		return nil
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, brokeOff("not every replica was reached, so run it again: %v", err)
	}
	return standstill, nil
}
