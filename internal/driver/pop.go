package driver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// parkedPopWait bounds how long a pop stays parked after its caller has gone.
	parkedPopWait = 5 * time.Second
	// answerTime is left between the end of a parked pop and its caller's deadline.
	answerTime = 100 * time.Millisecond
	// partPatience is how long a pop over many partitions spends on one that does not answer.
	partPatience = 2 * time.Second
	// idleLookout is how long a lookout is kept for new callers after the last one came.
	idleLookout = time.Minute
)

// Pop leases up to pop.Limit jobs, all from one partition. It returns none if none was ready within
// wait. Partitions with ready jobs take turns, and one that is down does not hold up the others.
func (d *Driver) Pop(ctx context.Context, namespace string, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	namespace = cmp.Or(namespace, api.DefaultNamespace)
	all := spanOf(namespace, "")
	until := time.Now().Add(wait)
	for pop.Route != "" || d.whole(all) {
		jobs, err := d.popParked(ctx, namespace, all.slot, pop, wait)
		wait = time.Until(until)
		if len(jobs) > 0 || err != nil || wait < time.Millisecond {
			return jobs, err
		}
	}
	// Nothing is sent until a job is ready, and a mistake should show before that.
	cmd := popCommand(namespace, all.slot, pop, 0)
	if err := cmd.Permitted(d.grant); err != nil {
		return nil, err
	}
	if _, err := prepare(cmd); err != nil {
		return nil, err
	}
	if wait > 0 {
		if jobs, err := d.lookouts.get(namespace, pop.Queue).pop(ctx, d, pop, wait); len(jobs) > 0 || err != nil {
			return jobs, err
		}
	}
	return d.popNow(ctx, namespace, all, pop)
}

func popCommand(namespace string, slot uint32, pop *api.Pop, wait time.Duration) *api.Command {
	return &api.Command{Namespace: namespace, Slot: slot, WaitMs: uint32(max(wait.Milliseconds(), 0)),
		Effects: []*api.Effect{{Kind: &api.Effect_Pop{Pop: pop}}}}
}

// popLive pops once. A lease begins no earlier than it was asked for, but its answer may be so long on
// its way that another consumer has the job by now. So late ones are extended, or else left out.
func (d *Driver) popLive(ctx context.Context, namespace string, slot uint32, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	lease := cmp.Or(time.Duration(pop.LeaseMs)*time.Millisecond, api.DefaultJobLease)
	asked := time.Now()
	reply, err := d.Do(ctx, popCommand(namespace, slot, pop, wait))
	jobs := poppedJobs(reply)
	for late := lease / 2; len(jobs) > 0 && time.Since(asked) >= late; late = lease {
		asked = time.Now()
		if jobs, err = d.extend(ctx, namespace, jobs, pop.LeaseMs); err != nil {
			go d.giveBack(namespace, jobs)
			return nil, giveUp(cmp.Or(ctx.Err(), err), nil, true)
		}
	}
	return jobs, err
}

// extend returns the jobs whose leases are not known to be lost.
func (d *Driver) extend(ctx context.Context, namespace string, jobs []*api.Job, leaseMs int64) ([]*api.Job, error) {
	errs := make([]error, len(jobs))
	var extending sync.WaitGroup
	for i, job := range jobs {
		extending.Go(func() {
			extend := &api.Effect{Kind: &api.Effect_Extend{Extend: &api.Extend{Lease: job.Lease, LeaseMs: leaseMs}}}
			_, errs[i] = d.Do(ctx, &api.Command{Namespace: namespace, Effects: []*api.Effect{extend}})
			if Refusal(errs[i]).GetCode() == api.Code_CODE_LEASE_LOST {
				jobs[i], errs[i] = nil, nil
			}
		})
	}
	extending.Wait()
	return slices.DeleteFunc(jobs, func(job *api.Job) bool { return job == nil }), cmp.Or(errs...)
}

// popParked waits at the one leader that can have jobs, so that a push and its pop share an entry.
func (d *Driver) popParked(ctx context.Context, namespace string, slot uint32, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, max(time.Until(deadline)-answerTime, answerTime))
	}
	return d.popLive(ctx, namespace, slot, pop, min(wait, parkedPopWait))
}

// popNow asks every partition, and pops from a random one of those that have jobs.
func (d *Driver) popNow(ctx context.Context, namespace string, all span, pop *api.Pop) ([]*api.Job, error) {
	type sighting struct {
		span span
		info *api.QueueInfo
		err  error
	}
	looking, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	seen, _ := each(looking, d, all, func(ctx context.Context, s span) (sighting, error) {
		info, err := d.countJobs(ctx, namespace, pop.Queue, s, 0)
		if moved(err) {
			return sighting{span: s}, err // to be asked again in parts
		}
		return sighting{s, info, err}, nil
	})
	var failure error
	for _, i := range rand.Perm(len(seen)) {
		failure = cmp.Or(failure, seen[i].err)
		if seen[i].info.GetReady() > 0 {
			if jobs, err := d.popLive(ctx, namespace, seen[i].span.slot, pop, 0); len(jobs) > 0 || err != nil {
				return jobs, err
			}
		}
	}
	return nil, failure
}

func (d *Driver) countJobs(ctx context.Context, namespace, queue string, s span, waitMs uint32) (*api.QueueInfo, error) {
	q := &api.Query{WaitMs: waitMs, Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: queue}}}
	if waitMs > 0 {
		q.Consistency = api.Consistency_CONSISTENCY_HINT // the pop will tell
	}
	reply, err := d.askSpan(ctx, namespace, s, q)
	return reply.GetQueue(), err
}

// lookout knows where one queue has ready jobs, for all of a Driver's pops.
//
// Parking a pop at every partition would lease a job from each when one was wanted, and use up their
// attempts. So what is parked is a count, which takes nothing and is shared by all callers. Each
// part of the queue is in one of three states: being counted, holding jobs that no caller has
// claimed yet, or being popped from. When the last two are over it is counted again.
type lookout struct {
	namespace, queue string
	changed          chan struct{} // wakes one caller, who wakes the next if there is more to do
	usedAt           time.Time     // guarded by lookouts.mu

	mu     sync.Mutex
	layout *api.Layout // that parts were cut by
	parts  []*part
	turn   int
}

type part struct {
	span      span
	counting  bool
	unclaimed uint64
	popping   int
}

func (l *lookout) pop(ctx context.Context, d *Driver, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	defer l.nudge()
	for {
		if p := l.claim(d, uint64(max(pop.Limit, 1))); p != nil {
			l.nudge()
			if jobs, err := l.popFrom(ctx, d, p, pop); len(jobs) > 0 || err != nil {
				return jobs, err
			}
		}
		select {
		case <-l.changed:
		case <-timeout.C:
			return nil, nil
		case <-ctx.Done():
			return nil, giveUp(ctx.Err(), nil, false)
		case <-d.life.Done():
			return nil, giveUp(d.Err(), nil, false)
		}
	}
}

// claim picks the next part in turn that has unclaimed jobs, and has all idle parts counted.
func (l *lookout) claim(d *Driver, jobs uint64) (picked *part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if layout := d.Layout(); layout != l.layout {
		l.layout, l.parts = layout, nil
		for _, s := range d.cut(spanOf(l.namespace, "")) {
			l.parts = append(l.parts, &part{span: s})
		}
	}
	first := l.turn
	for i := range l.parts {
		at := (first + i) % len(l.parts)
		switch p := l.parts[at]; {
		case p.unclaimed > 0 && picked == nil:
			p.unclaimed -= min(p.unclaimed, jobs)
			p.popping++
			picked, l.turn = p, at+1
		case p.unclaimed == 0 && p.popping == 0 && !p.counting:
			p.counting = true
			go l.count(d, p)
		}
	}
	return picked
}

func (l *lookout) count(d *Driver, p *part) {
	info, err := d.countJobs(d.life, l.namespace, l.queue, p.span, longWaitMs)
	if err != nil {
		_ = (&Backoff{bound: maxBackoff}).Wait(d.life) // callers notice Close for themselves
	}
	l.mu.Lock()
	p.counting, p.unclaimed = false, info.GetReady()
	l.mu.Unlock()
	l.nudge()
}

func (l *lookout) popFrom(ctx context.Context, d *Driver, p *part, pop *api.Pop) ([]*api.Job, error) {
	trying, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	jobs, err := d.popLive(trying, l.namespace, p.span.slot, pop, 0)
	if trying.Err() != nil && ctx.Err() == nil {
		err = nil
	}
	l.mu.Lock()
	p.popping--
	if len(jobs) == 0 {
		p.unclaimed = 0
	}
	l.mu.Unlock()
	l.nudge()
	return jobs, err
}

func (l *lookout) nudge() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// lookouts are those of the queues that were popped lately.
type lookouts struct {
	mu  sync.Mutex
	all map[[2]string]*lookout
}

func (ls *lookouts) get(namespace, queue string) *lookout {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	name := [2]string{namespace, queue}
	l := ls.all[name]
	if l == nil {
		l = &lookout{namespace: namespace, queue: queue, changed: make(chan struct{}, 1), turn: rand.N(api.Slots)}
		ls.all[name] = l
	}
	l.usedAt = time.Now()
	return l
}

func (ls *lookouts) sweep() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for name, l := range ls.all {
		if time.Since(l.usedAt) > idleLookout {
			delete(ls.all, name)
		}
	}
}
