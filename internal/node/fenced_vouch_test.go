package node_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// Node 3 has yet to hear that it is fenced, since only a leader would tell it.
func TestADiskThatAVouchGaveUpDoesNotCountTowardsTheNext(t *testing.T) {
	t.Parallel()
	o, ctx := newBlackout(t), t.Context()
	o.cutPower(0, 1, 2)
	o.Restart(0)
	o.Restart(1)
	status := func() *api.ClusterStatus { return sure(o.admin(0).Status(ctx, &api.Empty{})) }
	o.Await("the vouch", func() bool {
		if len(status().Standstill.GetGroups()) < 2 {
			return false
		}
		_, err := o.admin(0).VouchAll(ctx, &api.VouchAll{Without: []uint32{3}, OperatorTimeMs: nowMs()})
		return err == nil
	})
	connect(t, o.Addrs[0]).put("key", "after the vouch")
	sure(o.admin(0).Configure(ctx, &api.Configure{}))
	o.Await("node 1 to apply what followed the vouch", func() bool {
		applied := func(partition uint32) bool {
			h := o.replica(0, partition).Holding
			return h.GetTableEra() > 0 && h.Unconfirmed == 0
		}
		return applied(0) && applied(1)
	})
	o.Stop(1)
	o.Await("the leaders to go", func() bool { return o.replica(0, 0).Leader == 0 && o.replica(0, 1).Leader == 0 })
	o.Restart(2)
	o.Await("node 3 to wait for node 2 alone", func() bool { return len(o.replica(2, 0).Awaited) == 1 && len(o.replica(2, 1).Awaited) == 1 })
	if standstill := status().Standstill; standstill != nil {
		t.Fatalf("a vouch is offered: %v", standstill)
	}
	o.Await("the recovery", func() bool {
		_, err := o.admin(0).Recover(ctx, &api.Recover{GiveUp: []uint32{2}, Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})
	connect(t, o.Addrs[0]).expect(linearizable, "key", "after the vouch")
}
