package driver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
)

const (
	// parkedPopWait bounds how long an abandoned pop, which can take no job, goes on taking up room at the leader.
	parkedPopWait = 5 * time.Second
	// At least minAnswerTime is left between the end of a parked pop and its caller's deadline. See answerTime.
	minAnswerTime = 100 * time.Millisecond
	// partPatience is how long a pop over many partitions spends on one that does not answer. For one
	// that has been slow, it grows up to maxPartPatience.
	partPatience    = 2 * time.Second
	maxPartPatience = 16 * time.Second
	// A job that nobody wants gets its attempt back even after its lease, so the effort to give it back outlasts an outage.
	// While maxPatientCleanUps are under way, a further one ends after releaseTimeout.
	maxPatientCleanUps = 256
	releaseTimeout     = 5 * time.Second
	// releasePatience is how long a caller who has given up is kept waiting for that. It is usually enough
	// for one commit, so that a process which stops its consumer and then exits leaves no job leased.
	releasePatience = 40 * time.Millisecond
	// maxLatePops bounds how often a pop is made after its wait, if its lease is shorter than a round trip.
	maxLatePops = 2
)

// Pop leases up to pop.Limit jobs, all from one partition. It returns none if none was ready within
// wait. Partitions with ready jobs take turns, and one that is down does not hold up the others.
// It fails as LEASE_LOST if the wait is over and the leases that it gets keep running out on their way.
func (d *Driver) Pop(ctx context.Context, namespace string, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	namespace = cmp.Or(namespace, api.DefaultNamespace)
	all := spanOf(namespace, "")
	until := time.Now().Add(wait)
	for pop.Route != "" || d.inOnePartition(all) {
		jobs, err := d.popParked(ctx, namespace, all.slot, pop, wait)
		wait = time.Until(until)
		if isLate(err) && wait >= time.Millisecond {
			continue
		}
		if len(jobs) > 0 || err != nil {
			return jobs, err
		}
		if wait < time.Millisecond {
			return d.popIfSplit(ctx, namespace, all, pop)
		}
		// A job that another pop took now would come too late, and be kept from callers who have time for it.
		if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= d.answerTime() {
			select {
			case <-time.After(wait):
				return nil, nil
			case <-ctx.Done():
				return nil, giveUp(withCause(ctx, ctx.Err()), nil, false)
			case <-d.life.Done():
				return nil, giveUp(d.Err(), nil, false)
			}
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
		if jobs, err := d.finders.pop(ctx, d, namespace, pop, wait); len(jobs) > 0 || err != nil {
			return jobs, err
		}
	}
	return d.popNow(ctx, namespace, all, pop)
}

func popCommand(namespace string, slot uint32, pop *api.Pop, wait time.Duration) *api.Command {
	return &api.Command{Namespace: namespace, Slot: slot, WaitMs: uint32(max(wait.Milliseconds(), 0)),
		Effects: []*api.Effect{{Kind: &api.Effect_Pop{Pop: pop}}}}
}

// popLive returns only jobs whose leases are known to be live. There are two reasons to doubt one, and in both
// cases it is extended, or else left out. Its answer may have been so long on its way that another consumer
// has the job by now. Or the pop was sent more than once, and a node that lost its connection to us has
// given the job back. It returns no jobs and no error only if the partition had none.
func (d *Driver) popLive(ctx context.Context, namespace string, slot uint32, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	for late := 0; late < maxLatePops; wait = 0 {
		asked := time.Now() // The lease begins no earlier.
		cmd := popCommand(namespace, slot, pop, wait)
		if cmd.WaitMs > 0 {
			cmd.Zone = d.Zone()
		}
		reply, repeated, err := d.do(ctx, cmd, sending{abandonOnClose: true})
		if err != nil {
			return nil, err
		}
		popped := newLeases(pop, poppedJobs(reply), asked, repeated)
		// A repeated pop may be empty only because a node has abandoned it.
		if len(popped.jobs) == 0 && !repeated {
			return nil, nil
		}
		for err == nil && popped.doubtful() {
			err = d.extendAll(ctx, namespace, &popped)
		}
		jobs := popped.jobs
		if err = cmp.Or(ctx.Err(), err); err != nil && len(jobs) > 0 {
			d.GiveBack(namespace, jobs...)
			return nil, giveUp(err, nil, true)
		}
		if len(jobs) > 0 {
			return jobs, nil
		}
		if !repeated {
			late++
		}
	}
	lost := api.Errorf(api.Code_CODE_LEASE_LOST, "the queue %q had jobs, but their leases ran out on their way here: ask for a longer lease", pop.Queue)
	lost.OutcomeUnknown = true // The jobs may have lost attempts.
	return nil, lost
}

// isLate tells whether popLive has given up on leases that ran out. A caller who still waits pops again.
func isLate(err error) bool { return Refusal(err).GetCode() == api.Code_CODE_LEASE_LOST }

// leases are those of one pop.
type leases struct {
	jobs   []*api.Job
	length time.Duration
	// They began or were extended no earlier than since, and are trusted for trustedFor from then.
	since      time.Time
	trustedFor time.Duration
	// mayBeSeen is set if an earlier caller may have had the same answer.
	mayBeSeen bool
}

func newLeases(pop *api.Pop, jobs []*api.Job, asked time.Time, doubtful bool) leases {
	l := leases{jobs: jobs, since: asked, length: cmp.Or(time.Duration(pop.GetLeaseMs())*time.Millisecond, api.DefaultJobLease)}
	if !doubtful {
		l.trustedFor = l.length / 2
	}
	return l
}

func (l leases) doubtful() bool { return len(l.jobs) > 0 && Since(l.since) >= l.trustedFor }

// extendAll leaves out the jobs whose leases are lost, and has their attempts given back.
func (d *Driver) extendAll(ctx context.Context, namespace string, l *leases) (err error) {
	l.since, l.trustedFor = time.Now(), l.length
	jobs := l.jobs
	l.jobs = nil
	var lost []*api.Job
	for i, failure := range d.ExtendEach(ctx, namespace, jobs, l.length.Milliseconds()) {
		if isLate(failure) {
			lost = append(lost, jobs[i])
		} else {
			l.jobs, err = append(l.jobs, jobs[i]), cmp.Or(err, failure)
		}
	}
	if len(lost) > 0 && !l.mayBeSeen {
		d.GiveBack(namespace, lost...)
	}
	return err
}

// ExtendEach extends the leases of jobs, and gives the error of each.
func (d *Driver) ExtendEach(ctx context.Context, namespace string, jobs []*api.Job, leaseMs int64) []error {
	if err := d.spread(ctx, len(jobs)); err != nil {
		return slices.Repeat([]error{err}, len(jobs))
	}
	errs := make([]error, len(jobs))
	var extending sync.WaitGroup
	for i, job := range jobs {
		extending.Go(func() {
			extend := &api.Effect{Kind: &api.Effect_Extend{Extend: &api.Extend{Lease: job.Lease, LeaseMs: leaseMs}}}
			errs[i] = contained(func() error {
				_, err := d.Do(ctx, &api.Command{Namespace: namespace, Effects: []*api.Effect{extend}})
				return err
			})
		})
	}
	extending.Wait()
	return errs
}

// popParked waits at the one leader that can have jobs, so that a push and its pop share an entry.
func (d *Driver) popParked(ctx context.Context, namespace string, slot uint32, pop *api.Pop, wait time.Duration) ([]*api.Job, error) {
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, max(time.Until(deadline)-d.answerTime(), minAnswerTime))
	}
	wait, asked := min(wait, parkedPopWait), time.Now()
	jobs, err := d.popLive(ctx, namespace, slot, pop, wait)
	if len(jobs) == 0 && err == nil {
		d.notePopLatency(time.Since(asked) - wait)
	}
	return jobs, err
}

// answerTime is how long before its caller's deadline a pop should stop waiting, so that a job which
// it takes at the last moment still arrives in time.
func (d *Driver) answerTime() time.Duration {
	return min(max(2*time.Duration(d.popLatency.Load()), minAnswerTime), partPatience)
}

// notePopLatency follows a rise at once, and a fall by and by.
func (d *Driver) notePopLatency(took time.Duration) {
	d.popLatency.Store(max(int64(took), d.popLatency.Load()*3/4))
}

// popNow asks every partition, and pops from a random one of those that have jobs.
func (d *Driver) popNow(ctx context.Context, namespace string, all span, pop *api.Pop) ([]*api.Job, error) {
	type count struct {
		span span
		info *api.QueueInfo
		err  error
	}
	looking, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	counts, failure := eachPart(looking, d, all, func(ctx context.Context, s span) (count, error) {
		info, err := d.countJobs(ctx, namespace, pop.Queue, s)
		if isMoved(err) {
			return count{span: s}, err // to be asked again in parts
		}
		return count{s, info, err}, nil
	})
	if isMoved(failure) { // There was no time left to ask its parts.
		failure = giveUp(cmp.Or(looking.Err(), failure), nil, false)
	}
	for _, i := range rand.Perm(len(counts)) {
		failure = cmp.Or(failure, counts[i].err)
		if counts[i].info.GetReady() > 0 {
			jobs, err := d.popLive(ctx, namespace, counts[i].span.slot, pop, 0)
			if len(jobs) == 0 && err == nil {
				jobs, err = d.popIfSplit(ctx, namespace, counts[i].span, pop)
			}
			if len(jobs) > 0 || err != nil {
				return jobs, err
			}
		}
	}
	return nil, failure
}

// popIfSplit follows a pop that found nothing in s. A command names only one slot, so after a split
// that we have not heard of, it looked only in the lower half. A query names all of s, and is told.
func (d *Driver) popIfSplit(ctx context.Context, namespace string, s span, pop *api.Pop) ([]*api.Job, error) {
	if pop.Route != "" || s.end == s.slot+1 {
		return nil, nil
	}
	if _, err := d.countJobs(ctx, namespace, pop.Queue, s); !isMoved(err) || ctx.Err() != nil {
		return nil, err
	}
	return d.popNow(ctx, namespace, s, pop)
}

func poppedJobs(reply *api.Reply) []*api.Job {
	if len(reply.GetResults()) == 0 {
		return nil
	}
	return reply.Results[0].GetPop().GetJobs()
}

func isLonePop(cmd *api.Command) bool {
	return len(cmd.Effects) == 1 && cmd.Effects[0].GetPop() != nil && len(cmd.Conditions) == 0 && cmd.Step == nil && cmd.IdempotencyKey == ""
}

// abandon is for a pop whose caller has given up, while a copy of it may be parked or may have leased jobs.
// It sends the pop once more as abandoned, and only then frees its number, so that the partition still has its reply.
func (d *Driver) abandon(lane *lane, pop *api.Command, s *session) {
	cmd := &api.Command{Id: proto.CloneOf(pop.Id), Namespace: pop.Namespace, Slot: pop.Slot, WaitMs: pop.WaitMs, Effects: pop.Effects, Abandoned: true}
	c := d.newCall(cmd.Slot, 0)
	c.wire.Command = c.encode(cmd)
	d.cleanUp(func(ctx context.Context) {
		began := time.Now()
		if _, err := d.settle(ctx, lane, c); err == nil { // If it fails, the leases run out.
			d.notePopLatency(time.Since(began))
		}
		d.recycle(c)
		lane.markDone(cmd, s)
	})
}

// GiveBack makes leased jobs that nobody has seen ready again. Their leases do not count as attempts.
func (d *Driver) GiveBack(namespace string, jobs ...*api.Job) {
	d.cleanUp(func(ctx context.Context) {
		var releasing sync.WaitGroup
		for _, job := range jobs {
			releasing.Go(func() {
				_ = contained(func() error { return d.GiveBackAndWait(ctx, namespace, job.Lease) }) // If this fails, the lease runs out.
			})
		}
		releasing.Wait()
	})
}

// GiveBackAndWait is GiveBack for one job, and a caller who has time for the answer.
func (d *Driver) GiveBackAndWait(ctx context.Context, namespace, lease string) error {
	release := &api.Effect{Kind: &api.Effect_Release{Release: &api.Release{Lease: lease, Unseen: true}}}
	_, err := d.Do(ctx, &api.Command{Namespace: namespace, Effects: []*api.Effect{release}})
	return err
}

// cleanUp does work for a caller who has given up. It waits a little for that, and leaves the rest to the background.
func (d *Driver) cleanUp(work func(context.Context)) {
	timeout := api.RetryWindow
	if d.cleanUps.Add(1) > maxPatientCleanUps {
		timeout = releaseTimeout
	}
	ctx, done := context.WithTimeout(d.life, timeout)
	go func() {
		defer d.cleanUps.Add(-1)
		defer done()
		defer contain.Panic(done)
		work(ctx)
	}()
	select {
	case <-ctx.Done():
	case <-time.After(releasePatience):
	}
}
