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

// poppedJobs are the jobs of a branch's last step that popped, but for those that a later step has acked or released.
//
// A replay must give the recorded jobs, whose leases may have ended. So their leases are extended before a call and while it runs,
// and a call fails if one has run out. The first also fails if one has ended in any other way, since nobody else can have had it.
type poppedJobs struct {
	// jobs is shared with other branches, and so is never changed in place.
	jobs []*api.Job
	// passedOn is set once a step may have given a lease to someone else, who may rightly have ended it.
	passedOn bool
	// called is set once a call has ended, whose code may have acked or released a job.
	called bool
	// ranOut is a job whose lease is known to have ended without an ack or a release.
	ranOut *api.Job
	// lostRace is set in a race's loser, on whose jobs the code after the race does not act.
	lostRace bool
	// extended is when the last extension before a call was sent.
	extended time.Time
	// shared is set in the arms of a parallel step that came after the pop.
	shared *sharedJobs
	// joined are those of the jobs that the arms of a parallel step have popped.
	joined []*api.Job
	// left are those that an arm has made a call for, and may have left on purpose. They are only extended.
	left []*api.Job
	past branchPast
}

// branchPast is what no pop makes a branch forget, since it may concern the jobs of the branch that has forked it.
type branchPast struct{ popped, passedOn, mayHaveAcked bool }

// sharedJobs are jobs that any arm may rightly ack. So a loss counts only if it came before the first step that could do that.
type sharedJobs struct {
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
	p.past, p.joined = branchPast{}, nil
	if !p.areNeeded() || p.shared != nil {
		return p
	}
	p.shared = new(sharedJobs)
	hasActed := func(e *api.Event) bool {
		return mayEndLeases(e.Kind) && e.Failure.GetKind() != api.Failure_KIND_REFUSED
	}
	for path, t := range s.run.history.branches {
		if strings.HasPrefix(path, PlaceName(&s.place)+".") && (slices.ContainsFunc(t.events, hasActed) || t.open != nil && mayEndLeases(t.open.Kind)) {
			p.shared.inUse = true
		}
	}
	return p
}

// checkSharedJobs comes before each live step.
func (s *step) checkSharedJobs() {
	p := &s.popped
	if p.shared == nil || !mayEndLeases(s.kind) {
		return
	}
	p.shared.check.Do(func() {
		if !p.shared.inUse {
			kept, _, _ := s.run.extend(s.run.ctx, p.jobs) // A call's own extension meets the same error.
			p.shared.inUse = len(kept) == len(p.jobs)
		}
	})
}

// note takes account of a step's event.
func (p *poppedJobs) note(event *api.Event) {
	if event.Kind == api.StepKind_STEP_KIND_CALL {
		p.called, p.past.mayHaveAcked = true, true
	}
	if saysLeaseLost(event.Failure) {
		p.passOn() // After a refused ack or extension the code knows of the loss.
	}
	if event.Kind == api.StepKind_STEP_KIND_WIN && event.Failure != nil {
		p.lostRace = true
	}
	var popped *poppedJobs
	for _, effect := range event.Effects {
		switch effect.Kind {
		case "pop":
			if popped == nil {
				popped = new(poppedJobs)
			}
			popped.jobs = append(popped.jobs, effect.Jobs...)
		case "ack", "release":
			p.past.mayHaveAcked = true
			p.jobs = slices.DeleteFunc(slices.Clone(p.jobs), func(job *api.Job) bool { return job.Lease == effect.Name })
		case "extend", "add", "delete": // These carry no payload.
		default:
			p.passOn()
		}
	}
	if popped != nil {
		popped.past = p.past
		popped.past.popped = true
		*p = *popped
	}
}

func (p *poppedJobs) passOn() { p.passedOn, p.past.passedOn = true, true }

func saysLeaseLost(f *api.Failure) bool {
	var refusal api.Error
	return f.GetKind() == api.Failure_KIND_REFUSED && refusal.UnmarshalVT(f.Details) == nil && refusal.Code == api.Code_CODE_LEASE_LOST
}

// join takes account of the arms of a parallel step, which have ended. Their jobs are kept beside the branch's own.
// They take the place of an earlier join's, if a call may have been made for those.
func (p *poppedJobs) join(arms []*Branch) {
	var theirs poppedJobs
	for _, arm := range arms {
		held := &arm.popped
		p.past = branchPast{p.past.popped || held.past.popped, p.past.passedOn || held.past.passedOn, p.past.mayHaveAcked || held.past.mayHaveAcked}
		lostOwn := held.ranOut != nil && held.ranOut != p.ranOut && !slices.Contains(p.jobs, held.ranOut)
		if held.past.popped = held.past.popped || lostOwn; !held.past.popped {
			hasAcked := !slices.Equal(p.jobs, held.jobs) && !slices.Contains(p.jobs, held.ranOut)
			p.passedOn, p.called, p.ranOut = p.passedOn || held.passedOn || hasAcked, p.called || held.called, cmp.Or(p.ranOut, held.ranOut)
			continue
		}
		p.passedOn, p.called = p.passedOn || held.past.passedOn, p.called || held.past.mayHaveAcked
		jobs := withoutJobs(held.jobs, p.jobs)
		if theirs.left = append(theirs.left, withoutJobs(held.left, p.left)...); held.called {
			theirs.left = append(theirs.left, jobs...)
		}
		if lostOwn {
			jobs = append(jobs, held.ranOut) // The next extension finds it out.
		}
		if !held.lostRace && len(jobs) > 0 {
			theirs.jobs, theirs.passedOn = append(theirs.jobs, jobs...), theirs.passedOn || held.passedOn
		}
	}
	if !slices.ContainsFunc(arms, func(arm *Branch) bool { return arm.popped.past.popped && !arm.popped.lostRace }) {
		return
	}
	dropped := p.joined
	if theirs.joined, theirs.past = theirs.jobs, p.past; !p.called && !p.passedOn {
		dropped, theirs.joined, theirs.left = nil, slices.Concat(theirs.jobs, p.joined), slices.Concat(theirs.left, p.joined)
	}
	if !slices.Contains(dropped, p.ranOut) {
		theirs.ranOut = p.ranOut
	}
	if own := withoutJobs(p.jobs, dropped); len(own) > 0 || theirs.ranOut != nil {
		theirs.jobs, theirs.left = slices.Concat(theirs.jobs, own), append(theirs.left, withoutJobs(p.left, p.joined)...)
		// After a call its own may have been left, and the later calls be only for the arms' jobs.
		theirs.passedOn, theirs.called = theirs.passedOn || p.passedOn || p.called, p.called || p.shared != nil
	}
	*p = theirs
}

func withoutJobs(jobs, others []*api.Job) []*api.Job {
	return slices.DeleteFunc(slices.Clone(jobs), func(job *api.Job) bool { return slices.Contains(others, job) })
}

// areNeeded tells whether a call may begin only while the leases are live.
func (p *poppedJobs) areNeeded() bool { return len(p.jobs) > 0 && !p.passedOn && !p.called }

// confirmJobs returns once a call could begin at once, and most of each lease is left. It gives the failure of a call that must not.
func (s *step) confirmJobs() *api.Failure {
	p := &s.popped
	for len(p.jobs) > 0 && s.awaitClearance() == cleared && (p.extended.IsZero() || driver.Since(p.extended) > jobsTrust) {
		if ended := s.extendJobs(); !p.called && (p.shared == nil || !p.shared.inUse) && s.mustDoWithout(ended) {
			return s.notMadeFor(ended)
		}
	}
	if s.mustDoWithout(p.ranOut) {
		return s.notMadeFor(p.ranOut)
	}
	return nil
}

// extendJobs gives one of the jobs whose leases have ended, or nil.
func (s *step) extendJobs() (ended *api.Job) {
	p, r := &s.popped, s.run
	p.extended = time.Now()
	kept, ranOut, err := r.extend(r.ctx, p.jobs)
	if err != nil {
		r.leave(r.handBack())
	}
	if i := slices.IndexFunc(p.jobs, func(job *api.Job) bool { return !slices.Contains(kept, job) && !slices.Contains(p.left, job) }); i >= 0 {
		ended = p.jobs[i]
	}
	p.noteExtension(kept, ranOut)
	return ended
}

func (p *poppedJobs) noteExtension(kept, ranOut []*api.Job) {
	p.jobs = kept
	if lost := withoutJobs(ranOut, p.left); len(lost) > 0 {
		p.ranOut = cmp.Or(p.ranOut, lost[len(lost)-1])
	}
}

// mustDoWithout tells whether the loss of a job, if there is one, keeps the call from being made. One that may have begun is made again.
func (s *step) mustDoWithout(job *api.Job) bool {
	return job != nil && !s.popped.passedOn && !s.compensating && !s.hasBegun() && !s.run.lostHistoryHad(job)
}

func (s *step) notMadeFor(job *api.Job) *api.Failure {
	return api.Errorf(api.Code_CODE_LEASE_LOST,
		"the call %q was not made, since the lease of the job %s, which the run has popped, has ended: another consumer may have that job",
		s.name, job.Id).AsFailure()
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
	r, jobs := s.run, s.popped.jobs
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
