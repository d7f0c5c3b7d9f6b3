package worker

import "sync/atomic"

// A run stands down so that it can be replayed, here or elsewhere: its branches finish their steps, begin no others, and it is handed back.
// A call may never end, and another branch may be all that can end it, by winning a race. So while a call is under way the run only
// wishes to stand down, and all branches that can go on do so.

// standing counts a run's calls under way, and has its wish in the lowest bit. Once the run stands down, no call begins.
type standing struct{ state atomic.Int32 }

const wished, oneCall = 1, 2

func (s *standing) wish() { s.state.Or(wished) }

func (s *standing) isDown() bool { return s.state.Load() == wished }

func (s *standing) beginCall() bool {
	for {
		if state := s.state.Load(); state == wished || s.state.CompareAndSwap(state, state+oneCall) {
			return state != wished
		}
	}
}

func (s *standing) endCall() { s.state.Add(-oneCall) }

// leaveIfStopping stands down if the worker, the run or the step is to begin no further code.
func (s *step) leaveIfStopping() {
	if s.run.mustStandDown() || s.tokenIsSpent {
		s.standDown()
	}
}

func (r *run) mustStandDown() bool {
	return r.worker.isStopping() || r.standing.isDown() || r.mustMakeRoom()
}

// standDown is for a branch that goes no further in this activation. It does not return.
func (s *step) standDown() {
	r := s.run
	r.standing.wish()
	if s.opening != nil && s.mustSayNotBegun() {
		// If this fails, the next holder takes the call for begun, as after a crash.
		_, _ = r.worker.Driver.Do(r.ctx, s.postponed(s.name, "its worker let the run go before the call began"))
	}
	r.markIdle(s.Branch, 0)
	<-r.ctx.Done()
	r.leave(nil)
}

// BeginStandingDown has the run stand down as soon as none of its calls is under way, and tells whether that is now.
func (b *Branch) BeginStandingDown() bool {
	b.run.standing.wish()
	return b.run.standing.isDown()
}

// StandDown is for a branch that cannot go on, and is between steps. It does not return.
func (b *Branch) StandDown() {
	b.inStep.Store(true) // It is not stuck, however long the other branches take.
	b.recordPending()
	(&step{Branch: b}).standDown()
}
