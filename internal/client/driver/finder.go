package driver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// idleFinder is how long a jobFinder is kept for new callers after the last one has left, and maxIdleFinders how many are.
	idleFinder     = time.Minute
	maxIdleFinders = 64
	// A count waits as long as the pop that began it, since nothing calls it back from its leader. But it waits at least minCountWait.
	minCountWait = time.Second
	// declineAfter is how long jobs for which other consumers wait are kept for a caller who is just coming back.
	declineAfter = 2 * time.Millisecond
	// thinPopPatience is how long a thin client that has been told of jobs may take to pop them. It may have died, or left the node.
	thinPopPatience = 250 * time.Millisecond
)

// jobFinder knows where one queue has ready jobs, for all of a Driver's pops.
//
// Parking a pop at every partition would lease a job from each when one was wanted, and use up their
// attempts. So what is parked is a count, which takes nothing and is shared by all callers. Each
// part of the queue is in one of three states: being counted, holding jobs that no caller has
// claimed yet, or being popped from. When the last two are over it is counted again.
type jobFinder struct {
	namespace, queue string
	changed          chan struct{} // wakes one caller, who wakes the next if there is more to do
	// life is that of its counts.
	life context.Context
	end  context.CancelFunc
	// These are guarded by jobFinders.mu.
	callers int
	usedAt  time.Time

	mu       sync.Mutex
	layout   *api.Layout // that parts were cut by
	parts    []*queuePart
	nextPart int
}

// queuePart is one partition's share of the queue.
type queuePart struct {
	span      span
	counting  bool
	unclaimed uint64
	popping   int
	// expected has a timer for each thin client that is counted in popping, the oldest first.
	expected []*time.Timer
	// counts numbers those that have ended.
	counts uint64
	// took is how long the last pop from it lasted, unless its caller cut that short.
	took time.Duration
}

// pop takes jobs from any part that has some, or returns none after wait.
func (f *jobFinder) pop(ctx context.Context, d *Driver, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	defer nudge(f.changed)
	for {
		if p := f.claim(d, uint64(max(pop.Limit, 1)), wait); p != nil {
			nudge(f.changed)
			if jobs, err := f.popFrom(ctx, d, p, pop); len(jobs) > 0 || err != nil {
				return jobs, err
			}
		}
		select {
		case <-f.changed:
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
func (f *jobFinder) claim(d *Driver, jobs uint64, wait time.Duration) (picked *queuePart) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if layout := d.Layout(); layout != f.layout {
		f.layout, f.parts = layout, nil
		for _, s := range d.partsOf(spanOf(f.namespace, "")) {
			f.parts = append(f.parts, &queuePart{span: s})
		}
	}
	first := f.nextPart
	for i := range f.parts {
		at := (first + i) % len(f.parts)
		switch p := f.parts[at]; {
		case p.unclaimed > 0 && picked == nil:
			p.unclaimed -= min(p.unclaimed, jobs)
			p.popping++
			picked, f.nextPart = p, at+1
		case p.unclaimed == 0 && p.popping == 0 && !p.counting:
			p.counting = true
			// Long counts are scattered, or those of consumers that began together would all end together for ever.
			go f.count(d, p, min(max(wait, minCountWait), api.MaxWait-rand.N(api.MaxWait/2)))
		}
	}
	return picked
}

// count waits until a part has ready jobs, and offers them to the callers.
func (f *jobFinder) count(d *Driver, p *queuePart, wait time.Duration) {
	reply, err := f.ask(d, p, wait)
	if err != nil {
		_ = (&Backoff{bound: maxBackoff}).Wait(f.life) // callers notice Close for themselves
	}
	f.mu.Lock()
	p.counting, p.unclaimed, p.counts = false, reply.GetQueue().GetReady(), p.counts+1
	count, othersWait := p.counts, reply.GetBusy()
	if othersWait { // They have been told of the rest.
		p.unclaimed = min(p.unclaimed, 1)
	}
	f.mu.Unlock()
	nudge(f.changed)
	if othersWait {
		time.Sleep(declineAfter)
		f.declineUnclaimed(d, p, count)
	}
}

func (f *jobFinder) ask(d *Driver, p *queuePart, wait time.Duration) (reply *api.Reply, err error) {
	q := &api.Query{WaitMs: uint32(wait.Milliseconds()), Consistency: api.Consistency_CONSISTENCY_HINT} // the pop will tell
	q.Kind = &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: f.queue}}
	err = contained(func() (err error) {
		reply, err = d.askSpan(f.life, f.namespace, p.span, q)
		return err
	})
	return reply, err
}

// declineUnclaimed has the leader tell another consumer of a job for which no caller has come. Any new count does that.
func (f *jobFinder) declineUnclaimed(d *Driver, p *queuePart, count uint64) {
	f.mu.Lock()
	declines := p.counts == count && p.unclaimed > 0
	if declines {
		p.unclaimed = 0
	}
	f.mu.Unlock()
	if declines {
		nudge(f.changed)
		_, _ = f.ask(d, p, 0) // The leader does without it after a while.
	}
}

// popFrom allows a part twice the time that its last pop took. With a fixed limit, a slow partition's jobs would be
// taken and given back for ever, however long their callers were willing to wait.
func (f *jobFinder) popFrom(ctx context.Context, d *Driver, p *queuePart, pop *api.Pop) ([]*api.Job, error) {
	f.mu.Lock()
	patience := min(max(2*p.took, partPatience), maxPartPatience)
	f.mu.Unlock()
	asked := time.Now()
	trying, cancel := d.withPatience(ctx, d.lane(p.span.slot), patience)
	defer cancel()
	jobs, err := d.popLive(trying, f.namespace, p.span.slot, pop, 0)
	if isLate(err) || trying.Err() != nil && ctx.Err() == nil {
		err = nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil {
		p.took = time.Since(asked)
	}
	f.endPopLocked(p, len(jobs) > 0)
	return jobs, err
}

func (f *jobFinder) endPopLocked(p *queuePart, gotJobs bool) {
	if p.popping--; !gotJobs {
		p.unclaimed = 0
	}
	nudge(f.changed)
}

// expectPop is for a part that has been claimed for a thin client, whose pop is another request.
func (f *jobFinder) expectPop(p *queuePart) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var late *time.Timer
	late = time.AfterFunc(thinPopPatience, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if i := slices.Index(p.expected, late); i >= 0 {
			p.expected = slices.Delete(p.expected, i, i+1)
			f.endPopLocked(p, false)
		}
	})
	p.expected = append(p.expected, late)
}

type queueName struct{ namespace, queue string }

// jobFinders are those of the queues that were popped lately.
type jobFinders struct {
	mu  sync.Mutex
	all map[queueName]*jobFinder
	// idle are those without callers, the longest idle first.
	idle []*jobFinder
}

// pop is that of the queue's finder.
func (fs *jobFinders) pop(ctx context.Context, d *Driver, namespace string, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	if err := d.spread(ctx, len(d.partsOf(spanOf(namespace, "")))); err != nil {
		return nil, err
	}
	f := fs.enter(d.life, queueName{namespace, pop.Queue})
	defer fs.leave(f)
	return f.pop(ctx, d, pop, wait)
}

// notePop is for a thin client's pop without a route, which has ended.
func (fs *jobFinders) notePop(cmd *api.Command, reply *api.Reply) {
	fs.mu.Lock()
	f := fs.all[queueName{cmd.Namespace, cmd.Effects[0].GetPop().Queue}]
	fs.mu.Unlock()
	if f == nil {
		return
	}
	gotJobs := slices.ContainsFunc(reply.GetResults(), func(r *api.Result) bool { return len(r.GetPop().GetJobs()) > 0 })
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.parts {
		if p.span.slot == cmd.Slot && len(p.expected) > 0 {
			p.expected[0].Stop()
			p.expected = p.expected[1:]
			f.endPopLocked(p, gotJobs)
		}
	}
}

func (fs *jobFinders) enter(life context.Context, name queueName) *jobFinder {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.all[name]
	if f == nil {
		f = &jobFinder{namespace: name.namespace, queue: name.queue, changed: make(chan struct{}, 1), nextPart: rand.N(api.Slots)}
		f.life, f.end = context.WithCancel(life)
		fs.all[name] = f
	} else if f.callers == 0 {
		fs.idle = slices.DeleteFunc(fs.idle, func(idle *jobFinder) bool { return idle == f })
	}
	f.callers++
	return f
}

func (fs *jobFinders) leave(f *jobFinder) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f.callers--; f.callers == 0 {
		f.usedAt, fs.idle = time.Now(), append(fs.idle, f)
		fs.endIdle()
	}
}

func (fs *jobFinders) sweep() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.endIdle()
}

// endIdle ends the finders that are past the bounds, and their counts. The caller holds mu.
func (fs *jobFinders) endIdle() {
	for len(fs.idle) > maxIdleFinders || len(fs.idle) > 0 && time.Since(fs.idle[0].usedAt) > idleFinder {
		f := fs.idle[0]
		f.end()
		delete(fs.all, queueName{f.namespace, f.queue})
		fs.idle = slices.Delete(fs.idle, 0, 1)
	}
}
