package workflow

import (
	"bytes"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// familyRules are about parents, children, forks, and the earlier runs of an id.
var familyRules = []rule{
	{"is_child followers detached", "a child's parent is its first follower, and only a child is detached", func(r *run) bool {
		return (r.IsChild && len(r.Followers) > 0 || !r.IsChild && !r.Detached) &&
			all(r.Followers, func(f *pb.Follower) bool { return f.RunId != "" && f.Ticket != 0 })
	}},
	{"membership", "a member is a child that is not detached, or a fork that was adopted", func(r *run) bool {
		return r.Membership == nil || r.IsChild && !r.Detached || r.Guardian != nil && !r.AwaitsAdoption
	}},
	{"guardian awaits_adoption", "a fork that is no child has a guardian, whose answer it awaits before its first claim", func(r *run) bool {
		return r.Guardian == nil && !r.AwaitsAdoption || r.Guardian != nil && !r.IsChild && (!r.AwaitsAdoption || !r.Begun)
	}},
	{"parents_scope", "a parent's scope is remembered by a child that has left it, and by a fork", func(r *run) bool {
		return r.ParentsScope == 0 || r.Guardian != nil || r.IsChild && r.ended()
	}},
	{"first_child_ticket height", "a run follows others only by a step of its own, or of its source", func(r *run) bool {
		return r.FirstChildTicket+r.Height == 0 || r.Begun || len(r.Predecessors) > 0
	}},
	{"scope awaits_children stopped_waiting", "a run at the barrier has a scope, and goes on when that lets it", func(r *run) bool {
		return !r.atBarrier() || r.Scope != 0 && r.Ending == nil && (!r.AwaitsChildren || r.Wanted && !r.StoppedWaiting)
	}},
	{"children_canceled_at", "only a cancel or a failure cancels a run's children", func(r *run) bool {
		return r.ChildrenCanceledAt == 0 || r.hasCanceledChildren() && (r.Scope != 0 || r.Heir != "")
	}},
	{"has_raced_children", "a race that has stopped a child is in the history, or in an earlier one", func(r *run) bool {
		return !r.HasRacedChildren || r.Steps+r.Generation > 0
	}},
	{"sent", "the row notes the messages of only a few steps", func(r *run) bool {
		return len(r.Sent) <= maxSentSteps && all(r.Sent, func(m *pb.Member) bool { return isRemnant(m) && 0 < m.FirstMessage && m.FirstMessage <= m.LastMessage })
	}},
	{"stray_calls", "a stray call has an end, and is of the run's own worker or of a run whose place it has taken", func(r *run) bool {
		return r.StrayCalls == nil || r.StrayCalls.UntilMs != 0 && (r.Begun || r.Scope != 0 || len(r.Predecessors) > 0 || r.Heir != "")
	}},
	{"stands_in_for", "only a fork that has taken over from another id stands in for that", func(r *run) bool {
		return r.StandsInFor == "" || r.StandsInFor != r.id && r.tx.HasFormat(14) && (len(r.Predecessors) > 0 || r.Generation > 0)
	}},
	{"heir stand_in_uid", "a run whose effects a fork has taken over has ended, and has given it its places", func(r *run) bool {
		if r.Heir == "" {
			return r.StandInUid == ""
		}
		return r.endDecided() && r.OrderPlace == nil && (r.StandInUid == "" || r.Membership == nil)
	}},
	{"predecessors after_sources_signal", "only a fork's first generation has its source's events", func(r *run) bool {
		isOwn := func(incarnation []byte) bool { return bytes.Equal(incarnation, r.Incarnation) }
		return len(r.Predecessors) == 0 && r.AfterSourcesSignal == 0 ||
			r.Generation == 0 && r.AfterSourcesSignal <= r.Next && len(r.Predecessors) <= api.MaxForkDepth && !slices.ContainsFunc(r.Predecessors, isOwn)
	}},
	{"call_in_doubt input_digest started_by_signal", "a fork has taken a free id, and no start or signal has begun it", func(r *run) bool {
		isFork := r.CallInDoubt || r.Guardian != nil || len(r.Predecessors) > 0 || r.AfterSourcesSignal != 0
		return !isFork || r.PreviousUid == "" && len(r.InputDigest) == 0 && r.StartedBySignal == 0
	}},
	{"started_by_signal", "a run that a signal has begun is no child", func(r *run) bool { return r.StartedBySignal == 0 || !r.IsChild }},
	{"previous_uid", "a run has another uid than the one that it has replaced", func(r *run) bool { return r.PreviousUid == "" || r.PreviousUid != r.uid() }},
}

// limitRules are about permits, and about the runs that lend them.
var limitRules = []rule{
	{"permits", "a run asks for one permit at a time", func(r *run) bool {
		return all(r.Permits[:max(len(r.Permits), 1)-1], func(p *viewpb.Permit) bool { return p.Ask == 0 })
	}},
	{"permits fairness_key", "a run's own permits are those of its workflow and of its key", func(r *run) bool {
		return all(r.Permits, func(p *viewpb.Permit) bool {
			return p.Scope.Workflow == "" || p.Scope.Workflow == r.Workflow && (p.Scope.Key == "" || p.Scope.Key == r.FairnessKey)
		})
	}},
	{"permits", "a run that has begun asks for a permit only after it has given one up", func(r *run) bool {
		return !limit.Asking(r.Permits) || !r.Begun || r.StandsAside || r.AwaitsRoomBack
	}},
	{"stands_aside roomless", "a run is held without room only if it was let try that, which takes standing aside", func(r *run) bool {
		if r.Roomless {
			return r.StandsAside && r.Begun && r.Ending == nil
		}
		return r.Lease == 0 || !r.StandsAside && !limit.Asking(r.Permits)
	}},
	{"roomless", "no call can begin in a run that is held without room", func(r *run) bool {
		return !r.Roomless || r.Lease == 0 || all(r.Open, func(o *pb.Open) bool {
			return !isCall(o) || pending(o) || o.Step.LastError == whyHeldBack // Format 12 lets those go. The fuzzer allows that of no later one.
		})
	}},
	{"news roomless_news", "a run is let try without room once for each piece of news", func(r *run) bool { return r.RoomlessNews <= r.News+1 }},
	{"open", "a step waits for room only while its run stands aside, and asks for that", func(r *run) bool {
		return !slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return awaitsRoom(o.Step) }) || r.StandsAside && (r.Wanted || r.Lease != 0)
	}},
	{"shares_limit", "a run shares a limit only with a child of its own, or of its source", func(r *run) bool {
		return !r.SharesLimit || r.Begun || len(r.Predecessors) > 0
	}},
	{"owes_room", "only a held run owes its room, since any other gives it up at once", func(r *run) bool { return !r.OwesRoom || r.Lease != 0 }},
	{"awaits_room_back", "a run that has handed its room back is in line for it", func(r *run) bool {
		return !r.AwaitsRoomBack || r.Begun && limit.Asking(r.Permits) && !r.StandsAside
	}},
	{"held_since_ms tell_held_at_ms", "a run tells that it is held only while it asks for a permit", func(r *run) bool {
		return r.HeldSinceMs == 0 && r.TellHeldAtMs == 0 || limit.Asking(r.Permits) && 0 < r.HeldSinceMs && r.HeldSinceMs < r.TellHeldAtMs
	}},
	{"lent_to passed_on", "a run remembers a few borrowers and a few rooms, each once", func(r *run) bool {
		sameRoom := func(a, b *pb.PassedOn) bool { return a.Room.Workflow == b.Room.Workflow && a.Room.Key == b.Room.Key }
		return len(r.LentTo) <= maxBorrowers && distinct(r.LentTo, equal) && len(r.PassedOn) <= maxPassedOn && distinct(r.PassedOn, sameRoom)
	}},
}
