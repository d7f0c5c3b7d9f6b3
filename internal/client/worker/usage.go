package worker

import "keelson.dev/keelson/api"

// These stand for what the history takes for an event, and for the record of an effect, beside names and payloads.
// Code branches on the sums, so they must never change, and must be the same in every SDK.
const eventOverheadBytes, effectOverheadBytes = 48, 32

// usage is the part of the history that lies before a point in the code. It leaves out the branches that run
// beside that point, since how far they have come differs at a replay.
type usage struct {
	steps, bytes int
	warned       bool
}

func (u *usage) add(event *api.Event) {
	u.steps++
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

// HistoryUsed is the share of the history's limits that the steps before this point have taken.
func (b *Branch) HistoryUsed() float64 { return b.used.share() }

// count adds a step to the branch's usage, and warns as that passes one half.
func (b *Branch) count(event *api.Event) {
	const warnAt = 0.5
	if b.used.add(event); !b.used.warned && b.used.share() >= warnAt {
		b.used.warned = true
		b.Logger().Warn("keelson: the run's history is half full, and the run will be blocked when it is full: continue as new before that",
			"steps", b.used.steps, "bytes", b.used.bytes)
	}
}

// ShouldContinueAsNew is true where the history is long and the run has not gone on from this point before. So it is false all
// through a replay, as it was for the code that went on, and new code can take over a run that older code has filled.
func (b *Branch) ShouldContinueAsNew() bool {
	const adviseAt = 0.4 // That comes before the warning.
	if b.Misuse("ShouldContinueAsNew") != nil || b.path != "" || b.compensating || b.used.share() < adviseAt {
		return false
	}
	if b.passedBefore() { // A cancel turns a continue-as-new into compensations, whose replay needs the same answer.
		next, ok := b.track.next().(interface{ GetCompensating() bool })
		return ok && next.GetCompensating() && b.Canceled()
	}
	// A former holder may have begun a call here, which the next generation would make again under another key.
	return b.advanced || b.pending.Load() != nil || b.run.Settled
}
