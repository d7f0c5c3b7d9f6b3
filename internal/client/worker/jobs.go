package worker

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// jobsTrust is for how long an extension of popped jobs' leases needs no other.
const jobsTrust = api.DefaultJobLease / 3

// lapsesKnownFor is for how long a queue surely tells that a lease has run out. A day is left for long calls and wrong clocks.
const lapsesKnownFor = api.LapseRetention - 24*time.Hour

// poppedJobs are the jobs that a branch holds: those that a step has popped, until a step acks or releases them.
//
// A replay must give the recorded jobs, whose leases may have ended. So their leases are extended before a call and while it runs,
// and a call fails if one has run out. It also fails if one has ended in any other way, and the run cannot have been the cause.
type poppedJobs struct {
	// jobs is shared with other branches, and so is never changed in place.
	jobs []heldJob
	// extended is when the last extension before a call was sent.
	extended time.Time
}

type heldJob struct {
	*api.Job
	// first stands for the step that has popped the job, and is the first of its jobs.
	first *api.Job
	// mayBeAcked is set by a call, whose code may ack or release the job, and by a step that may have given its lease to someone else.
	mayBeAcked bool
	// ranOut says that the lease is known to have ended without an ack or a release.
	ranOut bool
	// seenMs is the time of the pop, or of the latest call since, before which the lease had not run out.
	seenMs int64
	// reported is set once a step has told the code of the loss of this job, or has popped it again. The job then fails no call.
	reported bool
	// givenUp is set for such a job and those that were popped with it. They are held until the next pop.
	givenUp bool
	// inherited is set in an arm for a job that may still fail a call of the forking branch. No pop drops it, since the arm may lose a race.
	inherited bool
	// shared is set in the arms of a parallel step that came after the pop.
	shared *sharedJobs
}

// sharedJobs are jobs that any arm may rightly ack. So an end counts as a loss only if it came before the first step that could do that.
type sharedJobs struct {
	jobs  []*api.Job
	check sync.Once
	// inUse says that such a step has begun under live leases.
	inUse bool
}

func mayEndLeases(kind api.StepKind) bool {
	return kind != api.StepKind_STEP_KIND_WAIT && kind != api.StepKind_STEP_KIND_VALUE && kind != api.StepKind_STEP_KIND_JOIN && kind != api.StepKind_STEP_KIND_WIN
}

// jobsForArms is for a parallel step whose arms have not begun to replay.
func (s *step) jobsForArms() poppedJobs {
	p := s.popped
	if len(p.jobs) == 0 {
		return p
	}
	shared := new(sharedJobs)
	p.update(func(job *heldJob) {
		job.inherited = !job.reported
		if !job.mayBeAcked && !job.reported && job.shared == nil {
			job.shared, shared.jobs = shared, append(shared.jobs, job.Job)
		}
	})
	hasActed := func(e *api.Event) bool {
		return mayEndLeases(e.Kind) && e.Failure.GetKind() != api.Failure_KIND_REFUSED
	}
	for path, t := range s.run.history.branches {
		if strings.HasPrefix(path, PlaceName(&s.place)+".") && (slices.ContainsFunc(t.events, hasActed) || t.open != nil && mayEndLeases(t.open.Kind)) {
			shared.inUse = true
		}
	}
	return p
}

// checkSharedJobs comes before each live step.
func (s *step) checkSharedJobs() {
	for _, job := range s.popped.jobs {
		if shared := job.shared; shared != nil && mayEndLeases(s.kind) {
			shared.check.Do(func() {
				if !shared.inUse {
					kept, _, _ := s.run.extend(s.run.ctx, shared.jobs) // A call's own extension meets the same error.
					shared.inUse = len(kept) == len(shared.jobs)
				}
			})
		}
	}
}

func (p *poppedJobs) update(change func(*heldJob)) {
	p.jobs = slices.Clone(p.jobs)
	for i := range p.jobs {
		change(&p.jobs[i])
	}
}

func (p *poppedJobs) drop(which func(heldJob) bool) {
	p.jobs = slices.DeleteFunc(slices.Clone(p.jobs), which)
}

// take adds jobs that have just been popped. A job that was popped twice is held under its later lease.
func (p *poppedJobs) take(jobs []heldJob) {
	if len(jobs) == 0 {
		return
	}
	p.drop(func(job heldJob) bool { return job.givenUp && !job.inherited })
	p.jobs, p.extended = append(p.jobs, jobs...), time.Time{}
	isOutdated := func(old heldJob) bool {
		return slices.ContainsFunc(jobs, func(job heldJob) bool { return job.FencingToken > old.FencingToken && job.Id == old.Id })
	}
	for i, job := range p.jobs {
		if isOutdated(job) {
			p.jobs[i].reported, p.jobs[i].givenUp = true, true
		}
	}
}

// note takes account of a step's event.
func (p *poppedJobs) note(event *api.Event) {
	var popped []heldJob
	mayHaveAcked := event.Kind == api.StepKind_STEP_KIND_CALL
	for _, effect := range event.Effects {
		switch effect.Kind {
		case "pop":
			for _, job := range effect.Jobs {
				popped = append(popped, heldJob{Job: job, seenMs: event.TimeMs})
				popped[len(popped)-1].first = popped[0].Job
			}
		case "ack", "release":
			p.drop(func(job heldJob) bool { return job.Lease == effect.Name })
		case "extend", "add", "delete": // These carry no payload.
		default:
			mayHaveAcked = true
		}
	}
	if len(p.jobs) > 0 && mayHaveAcked {
		p.update(func(job *heldJob) {
			if job.mayBeAcked = true; event.Kind == api.StepKind_STEP_KIND_CALL {
				job.seenMs = event.TimeMs
			}
		})
	}
	if words := wordsOnLostLeases(event.Failure); words != "" {
		p.noteReport(words)
	}
	p.take(popped)
}

// isReportedBy tells whether a failure's message is the first to name the job. The protocol fixes how it names jobs.
func (job *heldJob) isReportedBy(message string) bool {
	lease, _, _ := strings.Cut(job.Lease, "@") // Quoting may have changed the route.
	return !job.reported && (strings.Contains(message, `the lease "`+lease+"@") || strings.Contains(message, "the job "+job.Id+","))
}

// noteReport is given the message of a step that has failed for a lost lease.
func (p *poppedJobs) noteReport(message string) {
	batches := map[*api.Job]bool{}
	p.update(func(job *heldJob) {
		if job.isReportedBy(message) {
			job.reported, batches[job.first] = true, true
		}
	})
	p.update(func(job *heldJob) { job.givenUp = job.givenUp || batches[job.first] })
}

// wordsOnLostLeases is empty for any other failure.
func wordsOnLostLeases(f *api.Failure) string {
	var refusal api.Error
	if f.GetKind() != api.Failure_KIND_REFUSED || refusal.UnmarshalVT(f.Details) != nil || refusal.Code != api.Code_CODE_LEASE_LOST {
		return ""
	}
	return f.Message + refusal.Message
}

// join takes account of the arms of a parallel step, which have ended. The branch keeps those of its jobs that every arm still holds,
// and takes over the arms' own. The code after a race does not act on a loser's, and has not heard what a loser was told.
func (p *poppedJobs) join(arms []*Branch) {
	before, own := p.byJob(), []heldJob(nil)
	for _, arm := range arms {
		theirs := arm.popped.byJob()
		p.drop(func(job heldJob) bool { return theirs[job.Job].Job == nil })
		p.update(func(job *heldJob) {
			same := theirs[job.Job]
			job.mayBeAcked, job.ranOut = job.mayBeAcked || same.mayBeAcked, job.ranOut || same.ranOut
			job.reported, job.givenUp = job.reported || same.reported && !arm.lostRace, job.givenUp || same.givenUp && !arm.lostRace
			job.seenMs = max(job.seenMs, same.seenMs)
		})
		for _, job := range arm.popped.jobs {
			if before[job.Job].Job == nil && !arm.lostRace {
				own = append(own, job)
			}
		}
	}
	p.take(own)
}

func (p *poppedJobs) byJob() map[*api.Job]heldJob {
	held := make(map[*api.Job]heldJob, len(p.jobs))
	for _, job := range p.jobs {
		held[job.Job] = job
	}
	return held
}

// live gives the jobs whose leases are not known to have run out.
func (p *poppedJobs) live() (jobs []*api.Job) {
	for _, job := range p.jobs {
		if !job.ranOut {
			jobs = append(jobs, job.Job)
		}
	}
	return jobs
}

func (p *poppedJobs) lapsed() []heldJob {
	return slices.DeleteFunc(slices.Clone(p.jobs), func(job heldJob) bool { return !job.ranOut })
}

// failureWithBatch is for a step that was refused for a lease. The queue has named only the first that it met, so this adds the
// other lost jobs of that one's batch, and they fail one step between them.
func (s *step) failureWithBatch(refusal *api.Error) *api.Failure {
	named := slices.IndexFunc(s.popped.jobs, func(job heldJob) bool { return job.isReportedBy(refusal.Message) })
	if named < 0 {
		return refusal.AsFailure()
	}
	r, lost, rest := s.run, s.popped.jobs[named], s.popped
	rest.drop(func(job heldJob) bool { return job.first != lost.first || job.Job == lost.Job || job.reported })
	kept, ranOut, _ := r.extend(r.ctx, rest.live()) // A job that is not known to be lost is not named.
	ended := rest.noteExtension(kept, ranOut, max(s.lastMs, time.Now().UnixMilli()))
	return failureWithJobs(refusal, append(ended, rest.lapsed()...))
}

// failureWithJobs names more lost jobs. The failure's details have the names if its message has no room.
func failureWithJobs(refusal *api.Error, jobs []heldJob) *api.Failure {
	var names strings.Builder
	for _, job := range jobs {
		names.WriteString("; the job " + job.Id + ", too, is lost")
	}
	failure := api.Errorf(refusal.Code, "%s%s", refusal.Message, &names).AsFailure()
	if len(refusal.Message)+names.Len() > api.MaxTextBytes {
		failure.Details = api.Encode(&api.Error{Code: refusal.Code, Message: names.String()[:min(names.Len(), api.MaxValueBytes/2)]})
	}
	return failure
}

// confirmJobs returns once a call could begin at once, and most of each lease is left. It gives the failure of a call that must not.
func (s *step) confirmJobs() *api.Failure {
	p, r := &s.popped, s.run
	var lost []heldJob
	for len(p.jobs) > 0 && s.awaitClearance() == cleared && (p.extended.IsZero() || driver.Since(p.extended) > jobsTrust) {
		p.extended = time.Now()
		kept, ranOut, err := r.extend(r.ctx, p.live())
		if err != nil {
			r.leave(r.handBack())
		}
		lost = append(lost, p.noteExtension(kept, ranOut, max(s.lastMs, time.Now().UnixMilli()))...)
	}
	if lost = slices.DeleteFunc(append(lost, p.lapsed()...), func(job heldJob) bool { return !s.mustDoWithout(job) }); len(lost) > 0 {
		return s.notMadeFor(lost)
	}
	return nil
}

// noteExtension drops the jobs whose leases have ended without running out. It gives those of them that the run cannot have acked,
// and those of which the queue may have forgotten that they ran out.
func (p *poppedJobs) noteExtension(kept, ranOut []*api.Job, nowMs int64) (lost []heldJob) {
	p.update(func(job *heldJob) { job.ranOut = job.ranOut || slices.Contains(ranOut, job.Job) })
	p.drop(func(job heldJob) bool {
		ended := !job.ranOut && !slices.Contains(kept, job.Job)
		mayBeOwn := job.mayBeAcked || job.shared != nil && job.shared.inUse
		if ended && (!mayBeOwn || nowMs-job.seenMs > lapsesKnownFor.Milliseconds()) {
			lost = append(lost, job)
		}
		return ended
	})
	return lost
}

// mustDoWithout tells whether the loss of a job keeps the call from being made. One that may have begun is made again.
func (s *step) mustDoWithout(job heldJob) bool {
	return !job.reported && !s.compensating && !s.hasBegun() && !s.run.lostHistoryHad(job.Job)
}

// notMadeFor names all that are lost, so that they fail one call between them.
func (s *step) notMadeFor(lost []heldJob) *api.Failure {
	return failureWithJobs(api.Errorf(api.Code_CODE_LEASE_LOST,
		"the call %q was not made, since the lease of the job %s, which the run has popped, has ended: another consumer may have that job",
		s.name, lost[0].Id), lost[1:])
}

// lostHistoryHad tells whether a history that was lost may have made calls for a job.
func (r *run) lostHistoryHad(job *api.Job) bool {
	popped := func(effect *api.EffectRecord) bool { return slices.Contains(effect.Jobs, job) }
	return r.CallsInDoubt || slices.ContainsFunc(r.History[:min(int(r.EventsInDoubt), len(r.History))], func(e *api.Event) bool {
		return slices.ContainsFunc(e.Effects, popped)
	})
}

// keepJobs extends the leases until stop is called, or the run stops.
func (s *step) keepJobs() (stop func()) {
	r, jobs := s.run, s.popped.live()
	if len(jobs) == 0 {
		return func() {}
	}
	ctx, stop := context.WithCancel(r.ctx)
	go r.worker.contained(func() { r.keepExtending(ctx, jobs) })()
	return stop
}

func (r *run) keepExtending(ctx context.Context, jobs []*api.Job) {
	for len(jobs) > 0 {
		select {
		case <-time.After(jobsTrust):
			jobs, _, _ = r.extend(ctx, jobs) // If this fails, the next may not.
		case <-ctx.Done():
			return
		}
	}
}

// extend gives the jobs whose leases are not known to have ended, and those whose leases have run out.
func (r *run) extend(ctx context.Context, jobs []*api.Job) (kept, ranOut []*api.Job, err error) {
	for i, failure := range r.worker.Driver.ExtendEach(ctx, r.worker.Namespace, jobs, api.DefaultJobLease.Milliseconds()) {
		if refusal := driver.Refusal(failure); refusal.GetCode() != api.Code_CODE_LEASE_LOST {
			kept, err = append(kept, jobs[i]), cmp.Or(err, failure)
		} else if strings.HasSuffix(refusal.Message, "it has run out") { // The protocol fixes these words.
			ranOut = append(ranOut, jobs[i])
		}
	}
	return kept, ranOut, err
}
