package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

var unstartedRules = []rule{
	{"workflow undelivered_signals repeated_starts", "the row of a run that has not started has only signals, and their retention", func(r *run) bool {
		bare := pb.Run{
			Input: r.Input, History: r.History, SignalKeys: r.SignalKeys, Signals: r.Signals,
			KeptSinceMs: r.KeptSinceMs, ExpiresAtMs: r.ExpiresAtMs, ScheduledMs: r.ScheduledMs,
		}
		return r.SizeVT() == bare.SizeVT() && tapeSize(r.Input)+tapeSize(r.History) == 0 &&
			r.Signals != nil && r.hasSoundLoneSignal() && r.ExpiresAtMs != 0 && r.ScheduledMs == r.ExpiresAtMs
	}},
}

// phaseRules say what a run may have while it is held, ready, waiting, blocked or paused, and at its end.
var phaseRules = []rule{
	{"incarnation created_at_ms", "a run has an incarnation and a time from its start on", func(r *run) bool {
		return len(r.Incarnation) > 0 && r.CreatedAtMs != 0
	}},
	{"begun awaits_time_under", "a run that was never claimed has nothing that takes a worker", func(r *run) bool {
		return r.Begun || len(r.Open)+len(r.Branches)+len(r.OvertakenRequests) == 0 && r.Generation == 0 && r.Losses == nil &&
			r.AwaitsTimeUnder == 0 && !r.Undoing && !r.Unsettled && !r.HolderOpensCalls && !r.HasRacedChildren && !r.StoppedWaiting
	}},

	// Held.
	{"lease epoch", "a hold has a lease and an epoch", func(r *run) bool { return (r.Lease == 0) == (r.Epoch == 0) }},
	{"lease from_backlog", "a held run has begun, is in no line, and waits neither for its family nor for its end", func(r *run) bool {
		return r.Lease == 0 || r.Begun && len(r.Ticket) == 0 && !r.FromBacklog && !r.AwaitsChildren && !r.AwaitsAdoption && r.Ending == nil
	}},
	{"revoked", "only a hold is revoked, and that of a paused run always is", func(r *run) bool {
		return r.Revoked && r.Lease != 0 || !r.Revoked && (r.Lease == 0 || !r.Paused)
	}},
	{"losses", "lost leases count against a run until its end, and only a holder has it on probation", func(r *run) bool {
		l := r.Losses
		return l == nil || r.Ending == nil && l.Leases > 0 && l.Crashes <= l.Leases && l.Late <= maxLateLosses &&
			(r.Lease != 0 || !l.OnProbation && !l.Survived && !l.LastAttempt)
	}},

	// Ready.
	{"ticket", "a run in a line has work for a worker, and nothing but a back-off stands in the way", func(r *run) bool {
		return len(r.Ticket) == 0 || r.Wanted && !r.Paused && !r.AwaitsChildren && !r.AwaitsAdoption && r.Ending == nil && !r.hasRemoteStep() &&
			(r.WakeAtMs == 0 || r.Blocks > 0) && (r.Roomless || !limit.Asking(r.Permits))
	}},
	{"ticket", "a run that has work for a worker is in a line, or waits for something that will put it there", func(r *run) bool {
		return len(r.Ticket) > 0 || !r.Wanted || r.Lease != 0 || r.Paused || r.AwaitsChildren || r.AwaitsAdoption || r.Ending != nil ||
			r.hasRemoteStep() || r.WakeAtMs != 0 || limit.Asking(r.Permits)
	}},

	// Waiting.
	{"wanted", "a run without a holder has work for one, or a step that home will end", func(r *run) bool {
		return r.Wanted || r.Lease != 0 || r.Ending != nil || slices.ContainsFunc(r.Open, pending)
	}},
	{"scheduled_ms", "a run is on an agenda by each of its times, and only if it has one", func(r *run) bool {
		some := false
		isMet := func(at int64) bool {
			some = some || at != 0
			return at == 0 || r.ScheduledMs != 0 && r.ScheduledMs <= at
		}
		return isMet(r.ExpiresAtMs) && isMet(r.WakeAtMs) && isMet(r.ProbeAtMs) && isMet(r.TellHeldAtMs) &&
			all(r.Open, func(o *pb.Open) bool {
				if o.UndecidedUntilMs != 0 {
					return isMet(o.UndecidedUntilMs)
				}
				return isHeldBack(o) || awaitsRoom(o.Step) || isMet(o.Step.WakeAtMs)
			}) && some == (r.ScheduledMs != 0)
	}},
	{"wake_at_ms due_since_ms", "a run as a whole sleeps only in a back-off, or in a delay that no cancel has ended", func(r *run) bool {
		return r.WakeAtMs == 0 || r.Ending == nil && (r.Blocks > 0 || !r.Begun && r.Cancel == nil && r.DueSinceMs != 0)
	}},
	{"wake_doubt", "a doubt about that sleep outlasts it only if it was cut short", func(r *run) bool {
		return r.WakeDoubt == nil || r.WakeAtMs != 0 || r.Cancel != nil || r.endDecided()
	}},
	{"cancel", "no step waits at home once a cancel or a winner has stopped it, but for a join that is held back", func(r *run) bool {
		return (r.Cancel == nil || r.Cancel.Kind == api.Failure_KIND_CANCELED) && all(r.Open, func(o *pb.Open) bool {
			return !pending(o) || o.Step.Remote || r.cancelOf(o.Step.Place.Branch, o.Compensating) == nil ||
				isHeldBack(o) && o.Step.Kind == api.StepKind_STEP_KIND_JOIN
		})
	}},

	// Blocked.
	{"blocks tried_by branch_moved_at_ms", "only a blocked run remembers the code that has tried it, and no block outlasts the run", func(r *run) bool {
		if r.Blocks == 0 {
			return len(r.TriedBy) == 0 && r.BranchMovedAtMs == 0
		}
		return r.Ending == nil && len(r.TriedBy) <= maxTriedBy && distinct(r.TriedBy, equal)
	}},
	{"stopped_by_bug", "only a live run of format 13 remembers a bug", func(r *run) bool { return !r.StoppedByBug || r.Ending == nil && r.tx.HasFormat(13) }},
	{"trouble", "only a run that is blocked or paused has trouble", func(r *run) bool { return r.Trouble == nil || r.Blocks > 0 || r.Paused }},

	// Paused.
	{"paused pauses", "a run is paused for as long as it has a reason to be", func(r *run) bool {
		return r.Paused == (len(r.Pauses) > 0) || r.Paused && r.Trouble != nil // That is where format 9 has the reason.
	}},
	{"pauses", "each pause has its kind and its words, and an operator's is there once", func(r *run) bool {
		return all(r.Pauses, func(p *pb.Pause) bool { return p.Kind != pb.Pause_KIND_UNSPECIFIED && p.Why != nil }) &&
			distinct(r.Pauses, func(a, b *pb.Pause) bool { return a.Kind == byOperator && b.Kind == byOperator })
	}},

	// Ending.
	{"ending", "an end has a failure unless it is a success, and only a continue-as-new drops compensations", func(r *run) bool {
		e := r.Ending
		return e == nil || (e.Failure != nil) == (e.Status > api.RunStatus_RUN_STATUS_COMPLETED) && (!e.HasCompensations || !r.endDecided()) &&
			(!e.BetweenSteps || e.Status == api.RunStatus_RUN_STATUS_TERMINATED && !r.ended())
	}},
	{"ending", "an end waits only for a step that is out, or for what its last step is sending", func(r *run) bool {
		return r.Ending == nil || r.ended() || r.hasRemoteStep() || r.isSending
	}},
	{"probe_at_ms", "only a run that is terminated, and has yet to end, looks for its steps", func(r *run) bool {
		return r.ProbeAtMs == 0 || !r.ended() && r.Ending.GetStatus() == api.RunStatus_RUN_STATUS_TERMINATED
	}},
	{"successor", "a start waits in the row only between the decision on the run's end and that end", func(r *run) bool {
		return r.Successor == nil || r.endDecided() && !r.ended() && r.Successor.Start != nil
	}},

	// Ended.
	{"ended_at_ms expires_at_ms kept_since_ms", "a run's retention begins with its end", func(r *run) bool {
		return r.ended() == (r.ExpiresAtMs != 0) && (!r.ended() || r.endDecided() && r.KeptSinceMs <= r.ExpiresAtMs)
	}},
	{"ended_at_ms", "an ended run has nothing under way", func(r *run) bool {
		return !r.ended() || len(r.Open)+len(r.Branches)+len(r.Winners)+len(r.RefusedPlaces) == 0 && !r.Wanted && !r.Paused && !r.HasFailedCompensation
	}},
	{"order_place permits", "an ended run keeps nothing from others", func(r *run) bool {
		return !r.ended() || len(r.Permits)+len(r.LentTo) == 0 && r.OrderPlace == nil && r.Membership == nil &&
			r.Signals == nil && r.SignalsWithStart == nil && r.TakenUpdates == nil
	}},
	{"owed_compensation", "a compensation is owed only after the end of a run or of a generation, or from format 14 on of a race", func(r *run) bool {
		isAfter := r.endDecided() || r.Generation > 0 || r.tx.HasFormat(14) && r.Steps > 0
		return r.OwedCompensation == 0 || r.tx.HasFormat(13) && r.OwedCompensation <= owedFailed && isAfter
	}},
}
