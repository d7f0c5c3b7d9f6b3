package simulation

import (
	"time"

	"keelson.dev/keelson/api"
)

const (
	leaseTime  = 2 * time.Second
	renewEvery = leaseTime / 4
	leaseLost  = api.Code_CODE_LEASE_LOST
)

// lease is a worker's hold on one partition. With activation it stands in for package worker, and
// keeps the same rules.
type lease struct {
	id   uint64
	slot uint32
	// good is the monotonic time until which it is sure to be live.
	good  time.Duration
	ended bool
}

func (c *cluster) startWorker(id uint32) {
	if c.Node(id).Process() != nil {
		return
	}
	worker := c.startClient(id)
	for _, p := range c.layout.DataPartitions() {
		worker.spawn(func(t *task) {
			for {
				t.holdLease(&lease{slot: p.Slot})
			}
		})
		// There are too few workers for any to be spare, so each also plays one who comes by on a tour.
		worker.spawn(func(t *task) {
			for !c.winding {
				t.sleep(renewEvery)
				t.holdLease(&lease{slot: p.Slot})
			}
		})
	}
}

func (t *task) holdLease(l *lease) {
	t.renew(l)
	t.spawn(func(t *task) {
		for t.sleep(renewEvery); !l.ended; t.sleep(renewEvery) {
			t.renew(l)
		}
	})
	for !l.ended {
		claim := &api.Claim{Lease: l.id, Limit: 1 + t.c.Rand.Uint32N(4), Sources: []*api.Claim_Source{{Workflow: workflow, Queue: runQueue}}}
		cmd := command(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}})
		cmd.Slot, cmd.WaitMs = l.slot, 1000
		reply := t.do(cmd, leaseLost)
		if reply.Error != nil {
			l.ended = true
			return
		}
		for _, claimed := range reply.Results[0].GetClaim().Runs {
			t.spawn(func(t *task) { t.activate(l, claimed) })
		}
	}
}

func (t *task) renew(l *lease) {
	sent, renew := t.Mono(), &api.Renew{Lease: l.id, LeaseMs: leaseTime.Milliseconds(), Workflows: []string{workflow}}
	renew.Spare = t.c.Rand.IntN(2) == 0 // also while it holds runs, as it may without knowing
	cmd := command(&api.Effect{Kind: &api.Effect_Renew{Renew: renew}})
	cmd.Slot = l.slot
	if reply := t.do(cmd, leaseLost); reply.Error != nil || reply.Results[0].GetRenew().Lease == 0 {
		l.ended = true
	} else {
		l.id, l.good = reply.Results[0].GetRenew().Lease, sent+leaseTime
	}
}

// checkLease returns true at a moment when the lease is sure to be live, or false once it has ended.
func (t *task) checkLease(l *lease) bool {
	for !l.ended && t.Mono() >= l.good {
		t.sleep(20 * time.Millisecond)
	}
	return !l.ended
}
