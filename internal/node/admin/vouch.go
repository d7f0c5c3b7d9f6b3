package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/peers"
)

// recalledHeader marks the vouches that VouchAll passes on. It has asked about later leaders once for all of them.
const recalledHeader = "Keelson-Recalled"

// vouchTime bounds the vouch for one replica. That for the directory syncs several times before it answers.
const vouchTime = 5 * peers.AskTime

// VouchAll can be repeated if it breaks off, since a group is part of the standstill until it has a leader.
func (s clusterService) VouchAll(ctx context.Context, wish *api.VouchAll) (*api.Standstill, error) {
	m, err := s.Member()
	if err != nil {
		return nil, err
	}
	if err := s.requireCurrentCaller(ctx, api.Code_CODE_DENIED); err != nil {
		return nil, err
	}
	layout, statuses, err := askUnderNewest(ctx, m, true)
	if err != nil {
		return nil, err
	}
	standstill := placement.Standstill(layout, statuses)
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
	for _, g := range standstill.Groups {
		for _, id := range g.Waiting {
			waiting = append(waiting, replica{g.Partition, id})
		}
	}
	s.Logger.Warn("an operator has vouched for every replica that waits", "replicas", len(waiting), "without", standstill.Silent)
	failures := peers.Survey(waiting, func(r replica) error {
		ctx, cancel := context.WithTimeout(ctx, vouchTime)
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(recalledHeader, "true")
		if _, err := s.Peers.Cluster(layout.Addr(r.node)).Vouch(ctx, &api.Vouch{Partition: &r.partition}); err != nil {
			return fmt.Errorf("partition %d on node %d: %w", r.partition, r.node, peers.WithoutCode(err))
		}
		return nil
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, brokeOff("not every replica was reached, so run it again: %v", err)
	}
	return standstill, nil
}
