package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

const jobQueue = "jobs"

// jobs is the record of the queue, by payload.
type jobs struct {
	all map[string]*job
}

type job struct {
	id     string // empty until an answer has named it
	route  string
	leases []*jobLease
}

// jobLease is in true time.
type jobLease struct {
	token uint64
	// Its holder may count on it from when it heard of it, until its count ran out or it let go.
	from, until time.Duration
	acked       bool
}

func newJobs() jobs { return jobs{all: map[string]*job{}} }

func (t *task) pushJob() {
	if t.c.crowded() {
		return
	}
	c, payload := t.c, t.c.token("job")
	j := &job{route: pick(c, c.routes)}
	c.jobs.all[payload] = j
	push := &api.Push{
		Queue: jobQueue, Payload: []byte(payload), Route: j.route, MaxAttempts: 1 << 20,
		DelayMs: pick(c, []int64{0, 0, 0, 300}), Priority: c.Rand.Uint32N(2), FairnessKey: pick(c, fairnessKeys),
	}
	if c.Chance(0.2) {
		push.OrderKey = within(j.route, "order")
	}
	if reply := t.try(command(&api.Effect{Kind: &api.Effect_Push{Push: push}}), t.someCopies()); reply != nil {
		c.sawJob(payload, reply.Results[0].GetPush().JobId)
	}
}

func (c *cluster) sawJob(payload, id string) *job {
	j := c.jobs.all[payload]
	c.require(j != nil, oneHolder, "nobody pushed %q", payload)
	c.require(j.id == "" || j.id == id, requestsOnce, "%s is both job %s and job %s", payload, j.id, id)
	if j.id == "" {
		j.id = id
	}
	return j
}

func (t *task) popJobs(p *api.Partition) {
	c, sent := t.c, t.c.Now()
	length := pick(c, []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second})
	pop := &api.Pop{Queue: jobQueue, Limit: 1 + c.Rand.Uint32N(4), LeaseMs: length.Milliseconds()}
	cmd := command(&api.Effect{Kind: &api.Effect_Pop{Pop: pop}})
	cmd.Slot, cmd.WaitMs = p.Slot, pick(c, []uint32{0, 100, 1000})
	cmd.Zone = zoneOf(t.id)
	reply := t.try(cmd, t.someCopies())
	if reply == nil {
		return
	}
	for _, popped := range reply.Results[0].GetPop().Jobs {
		j, lease := c.sawJob(string(popped.Payload), popped.Id), &jobLease{token: popped.FencingToken, from: c.Now(), until: sent + length}
		j.leases = append(j.leases, lease)
		c.limits.stints = append(c.limits.stints, &stint{queue: jobQueue, key: popped.FairnessKey, asked: sent, from: lease.from, until: &lease.until})
		t.work(func(t *task) { t.holdJob(j, lease, popped.Lease, length) })
	}
}

func (t *task) holdJob(j *job, lease *jobLease, proof string, length time.Duration) {
	const lost = api.Code_CODE_LEASE_LOST
	c := t.c
	t.sleep(c.upTo(length))
	if c.Chance(0.3) {
		sent, extend := c.Now(), &api.Extend{Lease: proof, LeaseMs: length.Milliseconds()}
		if t.do(command(&api.Effect{Kind: &api.Effect_Extend{Extend: extend}}), lost).Error == nil {
			lease.until = max(lease.until, sent+length)
		}
	}
	if c.Chance(0.1) {
		t.sleep(length) // and so too long
	}
	lease.until = min(lease.until, c.Now())
	if c.Chance(0.1) {
		t.do(command(&api.Effect{Kind: &api.Effect_Release{Release: &api.Release{Lease: proof, DelayMs: new(c.Rand.Int64N(100))}}}), lost)
		return
	}
	mark, fate := c.mark(j.route, c.token("ack"), oneHolder)
	if t.do(command(mark, &api.Effect{Kind: &api.Effect_Ack{Ack: &api.Ack{Lease: proof}}}), lost).Error != nil {
		fate.refused()
		return
	}
	fate.applied()
	lease.acked = true
}

// jobsLeft counts the jobs that a partition has, in any state.
func (t *task) jobsLeft(p *api.Partition, queue string) uint64 {
	describe := &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: queue}}
	for {
		if info := t.ask(&api.Query{Slot: p.Slot, SlotEnd: p.SlotEnd, Kind: describe}).GetQueue(); !info.Overcounted {
			return info.Ready + info.Waiting + info.Held + info.Leased + info.Dead
		}
		t.sleep(10 * time.Millisecond)
	}
}

// drainJobs pops from all partitions at once, since one's ready jobs may have all of a limit's permits.
func (t *task) drainJobs() {
	for _, p := range t.c.layout.DataPartitions() {
		t.work(func(t *task) {
			for t.jobsLeft(p, jobQueue) > 0 {
				t.c.awaited = fmt.Sprint("the last jobs of partition ", p.Id)
				t.popJobs(p)
				t.sleep(10 * time.Millisecond)
			}
			t.c.awaited = ""
		})
	}
}

func (c *cluster) auditJobs() {
	for _, payload := range sortedKeys(c.jobs.all) {
		j := c.jobs.all[payload]
		slices.SortFunc(j.leases, func(a, b *jobLease) int { return cmp.Compare(a.token, b.token) })
		for i, later := range j.leases {
			for _, earlier := range j.leases[:i] {
				c.require(!earlier.acked, oneHolder, "%s was leased again after its ack", payload)
				c.require(earlier.token != later.token && later.from >= earlier.until, oneHolder,
					"%s had two holders: %+v and %+v", payload, *earlier, *later)
			}
			c.counts["job leases"]++
		}
		c.require(j.id == "" || len(j.leases) > 0 && j.leases[len(j.leases)-1].acked, durability, "%s was pushed, and is gone without an ack", payload)
	}
}
