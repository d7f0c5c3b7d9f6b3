package worker

import (
	"strings"

	"keelson.dev/keelson/api"
)

// These stand for what the history takes for an event, and for the record of an effect, beside names and payloads.
// Code branches on the sums, so they must never change, and must be the same in every SDK.
const eventOverheadBytes, effectOverheadBytes = 48, 32

// usage is the part of the history that lies before a point in the code. It leaves out the branches that run
// beside that point, since how far they have come differs at a replay.
type usage struct {
	steps, bytes int
	// storedBytes is the true size of the events, of which bytes can be a small part.
	storedBytes int
	warned      bool
}

func (u *usage) add(event *api.Event) {
	u.steps++
	u.storedBytes += event.SizeVT()
	u.bytes += eventOverheadBytes + len(event.Name) + len(event.Result) + len(event.Failure.GetMessage())
	for _, cause := range event.Failure.GetCauses() {
		u.bytes += len(cause.Details)
	}
	for _, effect := range event.Effects {
		u.bytes += effectOverheadBytes + len(effect.Name)
		for _, job := range effect.Jobs {
			u.bytes += effectOverheadBytes + len(job.Payload)
		}
	}
}

func (u *usage) share() float64 {
	return max(float64(u.steps)/api.MaxHistorySteps, float64(u.bytes)/api.MaxHistoryBytes)
}

// fullness is share, unless the events are far larger than that assumes. Their true size can differ by a few bytes at a replay.
func (u *usage) fullness() float64 {
	const allowance = 1.25
	return max(u.share(), float64(u.storedBytes)/api.MaxHistoryBytes/allowance)
}

// HistoryUsed is the share of the history's limits that the steps before this point have taken.
func (b *Branch) HistoryUsed() float64 { return b.used.share() }

// count adds a step to the branch's usage, and warns as that passes one half.
func (b *Branch) count(event *api.Event) {
	const warnAt = 0.5
	if b.used.add(event); !b.used.warned && b.used.fullness() >= warnAt {
		b.used.warned = true
		b.Logger().Warn("keelson: the run's history is half full, and the run will be blocked when it is full: continue as new before that",
			"steps", b.used.steps, "bytes", max(b.used.bytes, b.used.storedBytes))
	}
}

// advice is the step that records a yes of ShouldContinueAsNew.
var advice = identity{api.StepKind_STEP_KIND_VALUE, "keelson: continue as new"}

const (
	// adviseAt comes before the warning.
	adviseAt = 0.4
	// settledSince is the first format with Activation.settled. Before that, a run which cannot be advised is blocked at awaitUpgradeAt.
	settledSince   = 9
	awaitUpgradeAt = 0.7
)

// ShouldContinueAsNew is true where the history is long and the run has not gone on from this point before. A yes is recorded,
// and a no shows in the step that follows it. So a replay gets the same answers, and new code can take over a run that older code has filled.
func (b *Branch) ShouldContinueAsNew() bool {
	if b.Misuse("ShouldContinueAsNew") != nil || b.path != "" || b.compensating {
		return false
	}
	switch r, next := b.run, b.track.next(); {
	case next != nil && advice == identity{next.GetKind(), next.GetName()}:
	case b.used.fullness() < adviseAt:
		return false
	case b.passedBefore(): // Earlier releases recorded no yes, and a cancel has turned theirs into compensations.
		return b.Canceled() && b.compensatesNext()
	case r.lease == nil: // The history is only being checked. Compensations that take no step have left nothing in it.
		return b.Canceled()
	case !b.advanced && b.pending.Load() == nil && !r.Settled:
		// A worker of an earlier release may have begun a call here, which the next generation would make again under another key.
		if !r.worker.Driver.HasFormat(settledSince) && b.used.fullness() >= awaitUpgradeAt {
			r.leave(r.awaitingUpgrade(api.Errorf(api.Code_CODE_INVALID,
				"the history of run %q is nearly full, and a cluster of this format cannot tell when it is safe to continue as new", b.RunID())))
		}
		return false
	}
	return b.Record(advice.kind, advice.name, nil).Failure == nil
}

// compensatesNext tells whether the main line's next step in the history is a compensation, or a parallel step of compensations.
func (b *Branch) compensatesNext() bool {
	if next := b.track.next(); next != nil {
		return next.GetCompensating()
	}
	for path, t := range b.run.history.branches {
		if strings.HasPrefix(path, decimal(b.next)+".") && !t.next().GetCompensating() {
			return false
		}
	}
	return true
}
