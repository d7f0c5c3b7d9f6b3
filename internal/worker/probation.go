package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// A run that has lost a lease may be what killed its last worker, so its activation begins with a probation. The
// run's home decides the terms, and draws the conclusions: see probation.go in view/workflow. The worker's part is to
// keep other runs as far away as the terms ask, and to tell home when the code begins and when it has proved harmless.

// isolation makes room for the runs that are on probation.
type isolation struct {
	// few has a token for each run that is on probation beside a few others, and alone one for the run that is alone.
	few, alone chan struct{}
	// invitations lets in runs that wait for room in few. Each of their probations that ends lets in two, so when thousands
	// were lost together and are harmless, their number doubles with each round of calls.
	invitations chan struct{}
	// wanted counts the runs that are alone, or wait to be. While there are any, the worker claims nothing, and hands other runs back.
	wanted atomic.Int32

	mu sync.Mutex
	// over is closed when wanted falls to 0.
	over chan struct{}
}

func (i *isolation) init() {
	i.few, i.alone, i.invitations = make(chan struct{}, api.ProbationsAtOnce), make(chan struct{}, 1), make(chan struct{})
}

func (i *isolation) want(change int32) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if n := i.wanted.Add(change); n == 0 {
		close(i.over)
	} else if n == change {
		i.over = make(chan struct{})
	}
}

// awaitOver returns once the worker may take in other runs again, or ctx has ended.
func (i *isolation) awaitOver(ctx context.Context) {
	if i.wanted.Load() == 0 {
		return
	}
	i.mu.Lock()
	over := i.over
	i.mu.Unlock()
	select {
	case <-over:
	case <-ctx.Done():
	}
}

// probation is that of one activation.
type probation struct {
	// alone is true until the probation of a run that must be alone has ended.
	alone atomic.Bool
	// crowded is set if the run was invited in, beyond the few.
	crowded bool
	// end gives back the room that was made for the run. It may be called many times.
	end func()
	// over is closed by end.
	over chan struct{}
}

// isAlone tells whether the worker is kept free for this run.
func (r *run) isAlone() bool { return r.probation != nil && r.probation.alone.Load() }

// mustMakeRoom tells whether the run must be handed back, since another has to be alone on this worker.
func (r *run) mustMakeRoom() bool { return r.worker.isolation.wanted.Load() > 0 && !r.isAlone() }

// endProbation is for when home has ended the run's probation, if it had one.
func (r *run) endProbation() {
	if r.probation != nil {
		r.probation.end()
	}
}

// awaitProbation returns once the run's code may begin.
func (r *run) awaitProbation() {
	terms := r.Probation
	if terms != nil {
		r.makeRoom(terms.Isolation)
	}
	if r.mustMakeRoom() {
		r.leave(r.handBack())
	}
	if terms == nil {
		return
	}
	if r.isAlone() {
		r.worker.Logger.Warn("keelson: workers have died with a run, so this one sets all else aside to try it alone",
			"workflow", r.Workflow, "run", r.Hold.RunId)
		r.worker.executions.clear(r.ctx)
	}
	r.tellOfProbation(&api.Probation{Stage: &api.Probation_Begin{Begin: true}, Crowded: r.probation.crowded})
	go func() {
		select {
		case <-time.After(time.Duration(terms.LengthMs) * time.Millisecond):
			defer r.endProbation()
			r.tellOfProbation(&api.Probation{Stage: &api.Probation_Survived{Survived: true}})
		case <-r.probation.over:
		}
	}()
}

// makeRoom waits until the run may have as much of the worker as its probation needs.
func (r *run) makeRoom(level api.ProbationTerms_Isolation) {
	isolation, p := &r.worker.isolation, &probation{over: make(chan struct{})}
	var room, invitations chan struct{}
	switch level {
	case api.ProbationTerms_ISOLATION_FEW:
		room, invitations = isolation.few, isolation.invitations
	case api.ProbationTerms_ISOLATION_ALONE:
		room = isolation.alone
		p.alone.Store(true)
		isolation.want(1)
	}
	var entered bool
	if room != nil {
		select {
		case room <- struct{}{}:
			entered = true
		case <-invitations:
			p.crowded = true
		case <-r.ctx.Done():
		}
	}
	p.end = sync.OnceFunc(func() {
		if p.alone.Swap(false) {
			isolation.want(-1)
		}
		if entered {
			<-room
		} else {
			nudge(invitations)
		}
		nudge(invitations)
		close(p.over)
	})
	r.probation = p
	r.leaveIfStopped()
	if r.worker.isStopping() {
		r.leave(r.handBack())
	}
}

// tellOfProbation returns once home has taken note. If that is not sure, it leaves the run.
func (r *run) tellOfProbation(news *api.Probation) {
	news.Hold = r.Hold
	result, err := r.lease.do(r.ctx, r.lease.slot, &api.Effect{Kind: &api.Effect_Probation{Probation: news}}, 0)
	if err != nil {
		r.leave(r.handBack())
	}
	if result.GetProbation().GetCancelRequested() {
		r.canceled.Store(true)
	}
}

// announce tells home which step a run that is alone is about to try. If the worker then dies, home can name the
// step, and knows whether that was the last attempt which the policy allows.
func (s *step) announce(policy Policy) {
	if s.run.isAlone() {
		attempt := &api.Probation_Attempt{Step: s.name, Last: policy.isLast(s.failures)}
		s.run.tellOfProbation(&api.Probation{Stage: &api.Probation_Attempt_{Attempt: attempt}})
	}
}
