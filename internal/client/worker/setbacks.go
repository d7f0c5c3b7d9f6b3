package worker

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// A worker cannot tell whether work that goes wrong in it would go well in another. If it stayed warm, it would draw that work from
// all others, and its retries too. So it is cold while some kind of work keeps going wrong, whatever the cause. A kind is a name and
// a number of earlier failures. Otherwise the steps that succeed would hide a rare one, or one that fails only for some inputs.

const (
	// Each setback adds setbackWeight to its kind's score, and each success takes 1 off. So the score rises if over one in five go wrong.
	setbackWeight = 4
	sickScore     = 8 * setbackWeight
	// Kinds share so many scores, since names may be made up as a run goes.
	scoresKept = 1024
	// Attempts after more failures than mostFailuresApart are of one kind.
	mostFailuresApart = 2
)

var kindSeed = maphash.MakeSeed()

type setbacks struct {
	scores [scoresKept]atomic.Int32
	// sickAt is the workerTime of the last setback that left a score at sickScore, or 0.
	sickAt atomic.Int64
}

func (s *setbacks) score(name string, failures uint32) *atomic.Int32 {
	return &s.scores[(maphash.String(kindSeed, name)+uint64(min(failures, mostFailuresApart)))%scoresKept]
}

func (s *setbacks) noteSuccess(name string, failures uint32) {
	score := s.score(name, failures)
	if n := score.Load(); n > 0 {
		score.CompareAndSwap(n, n-1)
	}
}

func (s *setbacks) noteSetback(name string, failures uint32, now time.Duration) {
	if score := s.score(name, failures); score.Add(setbackWeight) >= sickScore {
		score.Store(sickScore)
		s.sickAt.Store(int64(now))
	}
}

// noteStep is for the command of an attempt, after which the step has had so many failures.
func (s *setbacks) noteStep(step *api.Step, failures uint32) {
	switch retry := step.Retry; {
	case retry == nil && step.Failure == nil:
		s.noteSuccess(step.Name, failures)
	case retry != nil && !retry.Postponed:
		s.noteSetback(step.Name, failures-1, workerTime())
	case retry == nil || retry.Error != "": // Any other only opens the step.
		s.noteSetback(step.Name, failures, workerTime())
	}
}

// noteExit is for the end of a worker's hold on a run. A run that is canceled, or goes on later, shows nothing.
func (s *setbacks) noteExit(workflow string, exit *api.Effect) {
	finish := exit.GetFinish()
	switch failure := finish.GetFailure(); {
	case finish != nil && failure == nil:
		s.noteSuccess(workflow, 0)
	case exit.GetYield().GetBlocked() != nil, failure != nil && failure.Kind != api.Failure_KIND_CANCELED:
		s.noteSetback(workflow, 0, workerTime())
	}
}
