package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// A run that has lost a lease may be what killed its last worker, so its activation begins with a probation. The
// run's home decides the terms, and draws the conclusions: see probation.go in view/workflow. The worker's part is to
// keep other runs as far away as the terms ask, and to tell home when the code begins and when it has proved harmless.

// isolation makes room for the runs that are on probation.
type isolation struct {
	// few has a token for each run that is on probation beside a few others, and turn one for the run that may be alone.
	few, turn chan struct{}
	// invitations lets in runs that wait for room in few. Each of their probations that ends lets in two, so when
	// thousands were lost together and are harmless, their number doubles with each round of calls.
	invitations chan struct{}
	// alone is set while a run has the worker to itself. The worker then claims nothing, and hands other runs back.
	alone atomic.Pointer[probation]
}

func (i *isolation) init() {
	i.few, i.turn, i.invitations = make(chan struct{}, api.ProbationsAtOnce), make(chan struct{}, 1), make(chan struct{})
}

// awaitOver returns once the worker may take in other runs again, or ctx has ended.
func (i *isolation) awaitOver(ctx context.Context) {
	if p := i.alone.Load(); p != nil {
		select {
		case <-p.over:
		case <-ctx.Done():
		}
	}
}

// admitAmongFew waits until a probation may begin beside a few others, and returns what ends that.
func (i *isolation) admitAmongFew(ctx context.Context, p *probation) (end func()) {
	select {
	case i.few <- struct{}{}:
		return func() { nudge(i.invitations); <-i.few }
	case <-i.invitations:
		p.crowded = true
		return func() { nudge(i.invitations); nudge(i.invitations) }
	case <-ctx.Done():
		return func() {}
	}
}

// admitAlone is the same for a probation that needs the whole worker. Other runs then get as much time as it
// has taken, before the next begins. Otherwise a line of innocent suspects would stop all other work.
func (i *isolation) admitAlone(ctx context.Context, p *probation) (end func()) {
	select {
	case i.turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	i.awaitFew(ctx)
	i.alone.Store(p)
	began := time.Now()
	return func() {
		i.alone.Store(nil)
		time.AfterFunc(time.Since(began), func() { <-i.turn })
	}
}

// awaitFew lets the suspects that are in line for few go first. They may be thousands, and would otherwise be handed
// back for each run that is tried alone, and begin again with only a few.
func (i *isolation) awaitFew(ctx context.Context) {
	for range cap(i.few) {
		select {
		case i.few <- struct{}{}:
			defer func() { <-i.few }()
		case <-ctx.Done():
		}
	}
}

// probation is that of one activation.
type probation struct {
	// crowded is set if the run was invited in, beyond the few.
	crowded bool
	// end gives back the room that was made for the run. It may be called many times.
	end func()
	// over is closed by end.
	over chan struct{}
}

func (r *run) isOnProbation() bool { return r.probation != nil && !isClosed(r.probation.over) }

// isAlone tells whether the worker is kept free for this run.
func (r *run) isAlone() bool {
	return r.probation != nil && r.worker.isolation.alone.Load() == r.probation
}

// mustMakeRoom tells whether the run must be handed back, since another has to be alone on this worker.
func (r *run) mustMakeRoom() bool {
	alone := r.worker.isolation.alone.Load()
	return alone != nil && alone != r.probation
}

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
	go r.worker.contained(func() {
		select {
		case <-time.After(time.Duration(terms.LengthMs) * time.Millisecond):
			defer r.endProbation()
			r.tellOfProbation(&api.Probation{Stage: &api.Probation_Survived{Survived: true}})
		case <-r.probation.over:
		}
	})()
}

// makeRoom waits until the run may have as much of the worker as its probation needs.
func (r *run) makeRoom(level api.ProbationTerms_Isolation) {
	isolation, p := &r.worker.isolation, &probation{over: make(chan struct{})}
	end := func() {}
	switch level {
	case api.ProbationTerms_ISOLATION_FEW:
		end = isolation.admitAmongFew(r.ctx, p)
	case api.ProbationTerms_ISOLATION_ALONE:
		end = isolation.admitAlone(r.ctx, p)
	}
	p.end = sync.OnceFunc(func() {
		end()
		close(p.over)
	})
	r.probation = p
	r.leaveIfStopped()
	if r.worker.isStopping() {
		r.leave(r.handBack())
	}
}

// tellOfProbation returns once home has taken note. If that is not sure, it leaves the run.
//
// Home may be down for long, and runs of other partitions must not wait for it. So after a lease's time without an answer
// the room is given back. A run that still needs it is handed back, since its code would not run on the terms that home has set.
func (r *run) tellOfProbation(news *api.Probation) {
	news.Hold = r.Hold
	impatience := time.AfterFunc(leaseTime, func() {
		if !news.GetSurvived() && r.Probation.Isolation != api.ProbationTerms_ISOLATION_NONE {
			r.stop(r.handBack())
		}
		r.endProbation()
	})
	defer impatience.Stop()
	result, err := r.lease.do(r.ctx, r.lease.slot, &api.Effect{Kind: &api.Effect_Probation{Probation: news}}, 0)
	if err != nil {
		r.leave(r.handBack())
	}
	if result.GetProbation().GetCancelRequested() {
		r.canceled.Store(true)
	}
}

// showLife is for a suspect whose code has returned. If its lease has expired meanwhile, home counts that as a crash, unless
// the worker takes its begin back. The worker may be cut off, so it keeps trying until it stops.
func (l *lease) showLife(r *run) {
	if r.probation == nil || r.Probation.Isolation != api.ProbationTerms_ISOLATION_ALONE || l.Remote != nil {
		return
	}
	ctx, end := context.WithCancel(context.Background())
	news := &api.Probation{Hold: proto.CloneOf(r.Hold), Stage: &api.Probation_Begin{Begin: false}}
	go func() {
		defer end()
		_, _ = l.do(ctx, l.slot, &api.Effect{Kind: &api.Effect_Probation{Probation: news}}, 0) // An older format refuses it.
	}()
	go func() {
		defer end()
		select {
		case <-l.stopping:
		case <-ctx.Done():
		}
	}()
}

// announce tells home which step a run that is alone is about to try. If the worker then dies, home can name the
// step, and knows whether that was the last attempt which the policy allows.
func (s *step) announce(policy Policy) {
	if s.run.isAlone() {
		attempt := &api.Probation_Attempt{Step: s.name, Last: policy.isLast(s.failures)}
		s.run.tellOfProbation(&api.Probation{Stage: &api.Probation_Attempt_{Attempt: attempt}})
	}
}
