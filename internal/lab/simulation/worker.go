package simulation

import (
	"time"

	"keelson.dev/keelson/api"
)

const (
	leaseTime  = 2 * time.Second
	renewEvery = leaseTime / 4
	dozeTime   = 2 * leaseTime
	leaseLost  = api.Code_CODE_LEASE_LOST
)

// lease is a worker's hold on one partition, and on both halves if that is split. With activation
// it stands in for package worker, and keeps the same rules.
type lease struct {
	id uint64
	// The partition's slots when the lease was opened. split is set once it is known to have fewer.
	slot, slotEnd uint32
	split         bool
	// good is the monotonic time until which it is sure to be live.
	good  time.Duration
	ended bool
	// users counts its activations, and the task that claims.
	users int
	// dozing is set from when a doze is asked for until a claim brings runs.
	dozing bool
	// For a lease that dozes by itself, lead is what the last renewal made good, less its end on the partition's clock.
	lead *time.Duration
}

func (c *cluster) startWorker(id uint32) {
	if c.Node(id).Process() != nil {
		return
	}
	worker := c.startClient(id)
	worker.forEachPartition(func(p *api.Partition) {
		worker.spawn(func(t *task) {
			for {
				t.holdLease(&lease{slot: p.Slot, users: 1})
			}
		})
		// There are too few workers for any to be spare, so each also plays one who is just passing through.
		worker.spawn(func(t *task) {
			for !c.winding {
				t.sleep(renewEvery)
				t.holdLease(&lease{slot: p.Slot, users: 1})
			}
		})
	})
}

// holdLease opens a lease, and leaves tasks behind that claim runs and renew it. It returns when
// another lease is needed.
func (t *task) holdLease(l *lease) {
	t.renew(l)
	if l.ended {
		return
	}
	t.spawn(func(t *task) { t.claim(l) })
	t.spawn(func(t *task) {
		t.awaitRenewal(l)
		for !l.ended && l.users > 0 {
			t.renew(l)
			t.awaitRenewal(l)
		}
		l.ended = true
		t.sendRenew(l, &api.Renew{Lease: l.id, GiveUp: true})
	})
	for !l.ended && !l.split {
		t.sleep(20 * time.Millisecond)
	}
}

func (t *task) awaitRenewal(l *lease) {
	if !l.dozing {
		t.sleep(renewEvery)
		return
	}
	for until := t.Mono() + dozeTime; l.dozing && !l.ended && t.Mono() < until; {
		t.sleep(20 * time.Millisecond)
	}
	if !l.dozing && t.Mono() >= l.good {
		t.c.counts["leases roused past their end"]++
	}
}

func (t *task) claim(l *lease) {
	for !l.ended && !l.split {
		claim := &api.Claim{Lease: l.id, Limit: 1 + t.c.Rand.Uint32N(4), Sources: []*api.Claim_Source{{Workflow: workflow, Queue: runQueue}, {Workflow: cartWorkflow}, {Workflow: tenderWorkflow}}}
		claim.OpensCalls = t.c.layout.Format >= 12
		for _, first := range []bool{true, false} {
			claim.Prefetch = append(claim.Prefetch, &api.Prefetch{Workflow: workflow, First: first, Before: "{", After: "}/counter", Swaps: first})
		}
		cmd := command(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}})
		cmd.Slot, cmd.WaitMs, cmd.Zone = l.slot, 1000, zoneOf(t.id)
		claim.Busy = claim.Limit == 1
		asked := t.c.Now()
		reply := t.do(cmd, leaseLost)
		if reply.Error != nil {
			l.ended = true
			return
		}
		if renewal := reply.Results[0].GetClaim().Renewal; renewal != nil && l.lead != nil && renewal.SlotEnd >= l.slotEnd {
			l.good = max(l.good, *l.lead+time.Duration(renewal.EndsMs)*time.Millisecond)
			t.c.counts["leases renewed by a claim"]++
		}
		for _, claimed := range reply.Results[0].GetClaim().Runs {
			l.users++
			l.dozing = false
			activate := func(t *task) { t.activate(l, claimed, claim.OpensCalls) }
			if claimed.Workflow == cartWorkflow {
				activate = func(t *task) { t.activateCart(claimed) }
			} else if claimed.Workflow == tenderWorkflow {
				activate = func(t *task) { t.activateTender(claimed) }
			} else if claimed.First {
				t.c.sawBegin(t.c.runs.byID[claimed.Hold.RunId], asked)
			}
			t.spawn(func(t *task) {
				activate(t)
				l.users--
			})
		}
	}
	l.users--
}

// sendRenew sends a Renew to each partition that has some of the lease's slots. It gives nil if one refuses.
func (t *task) sendRenew(l *lease, renew *api.Renew) *api.RenewResult {
	for slot := l.slot; ; {
		cmd := command(&api.Effect{Kind: &api.Effect_Renew{Renew: renew}})
		cmd.Slot = slot
		reply := t.do(cmd, leaseLost)
		if reply.Error != nil {
			return nil
		}
		result := reply.Results[0].GetRenew()
		slot = result.GetSlotEnd()
		if slot >= l.slotEnd || renew.Spare && result.Lease == 0 {
			return result
		}
		if l.users > 1 {
			t.c.counts["leases held across a split"]++
		}
		l.split, renew.Spare = true, false
	}
}

func (t *task) renew(l *lease) {
	sent := t.Mono()
	renew := &api.Renew{Lease: l.id, LeaseMs: leaseTime.Milliseconds(), Workflows: []string{workflow}}
	renew.Spare = !l.split && t.c.Chance(0.5) // also while it holds runs, as it may without knowing
	l.dozing = l.users == 1 && !l.split && t.c.Chance(0.5)
	if l.dozing {
		renew.DozeMs = dozeTime.Milliseconds()
		if t.c.hasFormat9() && t.c.Chance(0.5) {
			renew.RouseMs = leaseTime.Milliseconds() * 5 / 6
		}
	}
	result := t.sendRenew(l, renew)
	if result.GetLease() == 0 {
		l.ended = true
		return
	}
	if l.good = sent + leaseTime; result.EndsMs != 0 {
		l.lead = new(l.good - time.Duration(result.EndsMs)*time.Millisecond)
	}
	if l.id == 0 {
		l.id, l.slot, l.slotEnd = result.Lease, result.Slot, result.SlotEnd
	}
}

// checkLease returns true at a moment when the lease is sure to be live, or false once it has ended.
func (t *task) checkLease(l *lease) bool {
	for !l.ended && t.Mono() >= l.good {
		t.sleep(20 * time.Millisecond)
	}
	return !l.ended
}
